#!/usr/bin/env python3
"""A step looks up a name from each record in a copy of the variables. With 5,000 names like t7_RATE every run is full. So is it with 100 names like B7, under a scheduler that sets BUILD_NUMBER.
The control asks for RATE_t7."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def trial(name, members, step, ask=None, define="", records=1, libraries=(), between=lambda n: write("en.txt", [n])):
    """Runs three times. Returns the modes and reasons of the last two runs, and the values."""
    costly = ask and '.costlyMap(dev.deltaforge.api.costly.CostlyMap.of("c", String.class, String.class, t -> sure(() -> %s)).version("1"), Doc::text, Doc.class, (d, a) -> d)' % ask
    job = build(name, """record Doc(long id, String text) {}
      static <T> T sure(java.util.concurrent.Callable<T> it) { try { return it.call(); } catch (Exception e) { throw new IllegalStateException(e); } }
      %s
      public void define(Pipeline p) { %s
        p.output("out", p.input(Input.of("in", Doc.class, "id"))%s
          .map(Doc.class, d -> new Doc(d.id(), sure(() -> "" + %s))), "id"); }""" % (members, define, costly or "", step), name + ".jar")
    between(0)
    df("init", name + "-store", "--pipeline", name, *[word for jar in (job, *libraries) for word in ("--jar", jar)], "--partitions", "2")
    modes = []
    for n in range(3):
        between(n)
        df("submit", name + "-store", write("a.jsonl", [dict(id=k, text=f"t{k}") for k in range(n * records, (n + 1) * records)]))
        said = df("run", name + "-store", "--mode", "incremental")
        modes.append(next(line.split(None, 1)[1] for line in said.splitlines() if line.split()[:1] == ["mode"]))
    return modes[1:], sorted({row["text"] for row in rows(name + "-store", "out")})


def rebuilds(seen):
    return any(not mode.startswith("incremental: an incremental") for mode in seen[0])


RATE = 'static String rate(String name) { return new HashMap<>(System.getenv()).getOrDefault(name, "1"); }'
build_number = lambda n: os.environ.update(BUILD_NUMBER=str(n))
if rebuilds(seen := trial("Control", RATE, 'rate("RATE_" + d.text())', records=5000, between=build_number)):
    broken("control", seen)
seen = [trial("Suffix", RATE, 'rate(d.text() + "_RATE")', records=5000), trial("Letter", RATE, 'rate("B" + d.id())', records=100, between=build_number)]
verdict(any(map(rebuilds, seen)), seen)

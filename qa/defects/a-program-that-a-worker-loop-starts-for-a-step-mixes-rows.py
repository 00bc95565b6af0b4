#!/usr/bin/env python3
"""A step leaves a request in a queue, and a loop that define has started runs a program for it. If the job also has any costly map, an edit of the program's file mixes rows.
The control has no costly map."""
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


LOOP = """static final Queue<String> ASKED = new java.util.concurrent.ConcurrentLinkedQueue<>(), SAID = new java.util.concurrent.ConcurrentLinkedQueue<>();
  static void loop() { while (true) sure(() -> { if (ASKED.poll() != null) SAID.add(cat()); Thread.sleep(5); return 0; }); }
  static String cat() throws Exception { return new String(new ProcessBuilder("cat", "%s/en.txt").start().getInputStream().readAllBytes()).strip(); }
  static synchronized String via() throws Exception { ASKED.add(""); String it; while ((it = SAID.poll()) == null) Thread.sleep(5); return it; }""" % WORK
START = "var thread = new Thread(() -> loop()); thread.setDaemon(true); thread.start();"
if (seen := trial("Control", LOOP, "via()", None, START))[1] != ["2"]:
    broken("control", seen)
seen = trial("Case", LOOP, "via()", "t", START)
verdict(seen[1] != ["2"], seen)

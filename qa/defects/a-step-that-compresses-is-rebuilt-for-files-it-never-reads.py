#!/usr/bin/env python3
"""A step calls Snappy, which define has used first. It also holds a string that is a file's name: a label with the name of the daily batch, or a map of settings with the costly map's token file. Each run rebuilds it.
The control has the label and no Snappy."""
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


snappy = sorted(glob.glob(os.path.expanduser("~/.m2/repository/org/xerial/snappy/snappy-java/*/snappy-java-*[0-9].jar")))[-1:] or broken("no Snappy")
# Puts the library on the compiler's path with any version of common.py.
run = subprocess.run
subprocess.run = lambda words, **options: run([*words[:2], words[2] + ":" + snappy[0], *words[3:]] if words[0] == "javac" else words, **options)
WARM, SIZE = 'sure(() -> org.xerial.snappy.Snappy.compress("a"));', "org.xerial.snappy.Snappy.compress(d.text()).length"
if rebuilds(seen := trial("Control", "", '"a.jsonl" + d.text().length()', define=WARM, libraries=snappy)):
    broken("control", seen)
seen = [trial("Label", "", '"a.jsonl" + ' + SIZE, define=WARM, libraries=snappy),
        trial("Token", "", 'c.get("tag") + ' + SIZE, 'java.nio.file.Files.readString(java.nio.file.Path.of(c.get("token")))',
              WARM + f'var c = Map.of("token", "{WORK}/en.txt", "tag", "x");', libraries=snappy)]
verdict(any(map(rebuilds, seen)), seen)

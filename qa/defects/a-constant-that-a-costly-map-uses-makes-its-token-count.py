#!/usr/bin/env python3
"""A costly map reads a file and calls `FEE.add(price)` on a static final BigDecimal that a step also reads. Each renewal of the file now makes a full run. The same goes for `IOUtils.copy(in, out, CHARSET)` with a static final Charset.
The control calls `price.add(FEE)`."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def trial(name, members, step, ask=None, define=""):
    """Runs twice, with an edit of the file in between. Returns the second run's mode and reason, and the values."""
    costly = ask and '.costlyMap(dev.deltaforge.api.costly.CostlyMap.of("c", String.class, String.class, t -> sure(() -> %s)).version("1"), Doc::text, Doc.class, (d, a) -> d)' % ask
    job = build(name, """record Doc(long id, String text) {}
      static <T> T sure(java.util.concurrent.Callable<T> it) { try { return it.call(); } catch (Exception e) { throw new IllegalStateException(e); } }
      static java.nio.file.Path file(String name) { return java.nio.file.Path.of("%s", name + ".txt"); }
      static String read(String name) { return sure(() -> java.nio.file.Files.readString(file(name)).strip()); }
      static String cat() { return sure(() -> new String(new ProcessBuilder("cat", file("en").toString()).start().getInputStream().readAllBytes()).strip()); }
      %s
      public void define(Pipeline p) { %s
        p.output("out", p.input(Input.of("in", Doc.class, "id"))%s
          .map(Doc.class, d -> new Doc(d.id(), sure(() -> "" + %s))), "id"); }""" % (WORK, members, define, costly or "", step), name + ".jar")
    write("en.txt", [0])
    if (done := attempt("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")).returncode:
        return done.stderr.strip(), []
    for n in range(2):
        write("en.txt", [n])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=f"t{n}")]))
        said = df("run", name + "-store", "--mode", "incremental")
    return next(line.split(None, 1)[1] for line in said.splitlines() if line.split()[:1] == ["mode"]), sorted({row["text"] for row in rows(name + "-store", "out")})


MEMBERS = """static final java.math.BigDecimal FEE = new java.math.BigDecimal("1.5");
  static String ask() {
    var price = new java.math.BigDecimal(read("en"));
    return %s.toString(); }"""
if not (seen := trial("Control", MEMBERS % "price.add(FEE)", "FEE", "ask()"))[0].startswith("incremental"):
    broken("control", seen)
seen = trial("Case", MEMBERS % "FEE.add(price)", "FEE", "ask()")
verdict(not seen[0].startswith("incremental"), seen)

#!/usr/bin/env python3
"""A costly map and a step share a helper that loads labels on first use. It keeps them through an object without fields, which calls another class that has the static field. The file is edited, and a version has rows of both.
In the control the front uses that field itself."""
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


MEMBERS = """static class Store { static String kept; static String get() { return kept; } static String keep(String it) { return kept = it; } }
  static class Front { String known() { return %s; } String remember(String it) { return %s; } } static final Front FRONT = new Front();
  static synchronized String text() { return FRONT.known() != null ? FRONT.known() : FRONT.remember(read("en")); }"""
if (seen := trial("Control", MEMBERS % ("Store.kept", "Store.kept = it"), "text()", "text()"))[1] != ["1"]:
    broken("control", seen)
seen = trial("Case", MEMBERS % ("Store.get()", "Store.keep(it)"), "text()", "text()")
verdict(seen[1] != ["1"], seen)

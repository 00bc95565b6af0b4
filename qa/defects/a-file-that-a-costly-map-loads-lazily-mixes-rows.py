#!/usr/bin/env python3
"""A method loads a file on first use, and keeps it in a static field. A costly map's function calls it first, and the ordinary function behind the map puts its text
in the rows. The file is edited, and the next run mixes rows. In the control the costly function does not call the method."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"


def trial(name, answer):
    job = build(name, """record Doc(long id, String text) {}
      static class Labels { static String TEXT; static synchronized String text() { if (TEXT == null)
        try { TEXT = java.nio.file.Files.readString(java.nio.file.Path.of("%s", "LABELS.TXT".toLowerCase(Locale.ROOT))); } catch (java.io.IOException e) { throw new IllegalStateException(e); } return TEXT; } }
      public void define(Pipeline p) {
        var classify = dev.deltaforge.api.costly.CostlyMap.of("classify", String.class, Long.class, text -> %s).version("1");
        p.output("out", p.input(Input.of("in", Doc.class, "id")).costlyMap(classify, Doc::text, Doc.class, (d, n) -> new Doc(d.id(), Labels.text().split(",")[n.intValue()])), "id"); }""" % (WORK, answer), f"{name}.jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for n, labels in enumerate(["old,old", "new,new"]):
        with open("labels.txt", "w") as out:
            out.write(labels)
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=f"t{n}")]))
        done = attempt("run", name + "-store", "--mode", "incremental")
        if done.returncode and not n:
            broken(done.stderr)
    return [row["text"] for row in rows(name + "-store", "out")]


if (got := trial("Control", "text.length() % 2L")) != ["new", "new"]:
    broken("control:", got)
got = trial("Shared", '(long) text.length() % Labels.text().split(",").length')
verdict(len(set(got)) > 1, f"one version has the rows {got}; verify exits {attempt('verify', 'Shared-store').returncode}")

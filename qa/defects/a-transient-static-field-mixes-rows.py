#!/usr/bin/env python3
"""define() reads a file into a `static transient` field, as Spark and Flink code often declares it. The file is edited, and the next run mixes old and new rows
with no warning. The control is the same job without the word `transient`."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def trial(name, modifier):
    words = f"{WORK}/{name}.txt"
    job = build(name, """record Page(long id, String text) {} private static %s String word;
      public void define(Pipeline p) {
        try { word = java.nio.file.Files.readString(java.nio.file.Path.of("%s")); } catch (java.io.IOException e) { throw new IllegalStateException(e); }
        p.output("out", p.input(Input.of("in", Page.class, "id")).map(Page.class, x -> new Page(x.id(), word)), "id"); }""" % (modifier, words), name + ".jar")
    for n, word in enumerate(["old", "new"]):
        with open(words, "w") as out:
            out.write(word)
        if n == 0 and attempt("init", name, "--pipeline", name, "--jar", job, "--partitions", "1").returncode:
            return []
        df("submit", name, write("a.jsonl", [dict(id=n, text="")]))
        attempt("run", name, "--mode", "incremental")
    return [row["text"] for row in rows(name, "out")]


if trial("Control", "") != ["new", "new"]:
    broken("the control")
got = trial("Mine", "transient")
verdict(len(set(got)) > 1, f"the file says 'new', and the rows are {got}")

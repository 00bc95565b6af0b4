#!/usr/bin/env python3
"""A step only reads a file, by a literal name, with `new RandomAccessFile(NAME, "r")`. The file is edited, and the next run mixes old and new rows with no warning.
The control reads it with a FileReader."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def trial(name, opening):
    words = f"{WORK}/{name}.txt"
    job = build(name, """record Page(long id, String text) {}
      static String word() { try (var file = %s) { return file.readLine(); } catch (java.io.IOException e) { throw new IllegalStateException(e); } }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Page.class, "id")).map(Page.class, x -> new Page(x.id(), word())), "id"); }""" % (opening % words), name + ".jar")
    for n, word in enumerate(["old", "new"]):
        with open(words, "w") as out:
            out.write(word)
        if n == 0:
            df("init", name, "--pipeline", name, "--jar", job, "--partitions", "1")
        df("submit", name, write("a.jsonl", [dict(id=n, text="")]))
        attempt("run", name, "--mode", "incremental")
    return [row["text"] for row in rows(name, "out")]


if trial("Control", 'new java.io.BufferedReader(new java.io.FileReader("%s"))') != ["new", "new"]:
    broken("the control")
got = trial("Mine", 'new java.io.RandomAccessFile("%s", "r")')
verdict(len(set(got)) > 1, f"the file says 'new', and the rows are {got}")

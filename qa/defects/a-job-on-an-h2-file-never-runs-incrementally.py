#!/usr/bin/env python3
"""A step only looks values up in a file, but opens it for writing too, and notes in it that it was closed cleanly, as H2 does by default.
Every `run` is then a full one. The control opens it read-only."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"


def is_incremental(name, mode):
    with open(f"{name}.db", "w") as out:
        out.write("x")
    job = build(name, """record Doc(long id, String text) {}
      static class Db { static final int VALUE; static { try {
        var file = new java.io.RandomAccessFile(new java.io.File("%s", "%s".trim() + ".db".trim()).getAbsolutePath(), "%s");
        VALUE = file.read();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> { try { file.writeLong(System.nanoTime()); } catch (java.io.IOException readOnly) {} }));
      } catch (java.io.IOException e) { throw new IllegalStateException(e); } } }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), "" + Db.VALUE)), "id"); }""" % (WORK, name, mode), f"{name}.jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(3):
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text="")]))
        said = df("run", name + "-store", "--mode", "incremental", "--json")
    return "incremental run was asked" in said


if not is_incremental("ReadOnly", "r"):
    broken("the control")
held = is_incremental("Plain", "rw")
verdict(not held, "the third run is " + ("incremental" if held else "a full one"))

#!/usr/bin/env python3
"""A step starts a program, which reads a file by itself. The file is edited, and the next version mixes rows. In the control the step reads the file."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def values(name, stream):
    job = build(name, """record Doc(long id, String text) {}
      static String rule(String which) { try (var in = %s) { return new String(in.readAllBytes()).strip(); } catch (java.io.IOException e) { throw new IllegalStateException(e); } }
      public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), rule(d.text()))), "id"); }""" % stream, name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        write("en.rule", [n])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text="en")]))
        df("run", name + "-store", "--mode", "incremental")
    return sorted({row["text"] for row in rows(name + "-store", "out")})


if (seen := values("Control", 'new java.io.FileInputStream(which + ".rule")')) != ["1"]:
    broken("control", seen)
seen = values("Program", 'new ProcessBuilder("sh", "-c", "cat $0.rule", which).start().getInputStream()')
verdict(len(seen) > 1, f"values in one version: {seen}")

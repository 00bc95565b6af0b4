#!/usr/bin/env python3
"""A costly map's function reads the file that a record names, and these files are removed once their batch is published. It uses a helper with which a step reads its labels.
That keeps nothing, but has a parser in a static field, and every run is a full one. In the control the helper makes its parser for each call."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
write("labels", [0])


def reasons(name, parser):
    job = build(name, """record Doc(long id, String text) {}
      static class Parser { String parse(String text) { return text.strip(); } }
      static class Disk { static final Parser PARSER = new Parser();
        static String read(String name) { try { return %s.parse(java.nio.file.Files.readString(java.nio.file.Path.of(name))); } catch (java.io.IOException e) { throw new IllegalStateException(e); } } }
      public void define(Pipeline p) {
        var transcribe = dev.deltaforge.api.costly.CostlyMap.of("transcribe", String.class, String.class, file -> Disk.read(file)).version("1");
        p.output("out", p.input(Input.of("in", Doc.class, "id")).costlyMap(transcribe, Doc::text, Doc.class, (d, text) -> new Doc(d.id(), text + Disk.read("%s/labels"))), "id"); }""" % (parser, WORK), name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    said = []
    for n in range(3):
        file = write(f"{WORK}/spool/{n}", [n])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=file)]))
        said.append(df("run", name + "-store", "--mode", "incremental", "--json"))
        os.remove(file)
    return [it.split('"reason":"')[1].split('","')[0] for it in said[1:] if "incremental run was asked" not in it]


if full := reasons("Control", "new Parser()"):
    broken("control", full)
full = reasons("Static", "PARSER")
verdict(full, f"full runs: {full}")

#!/usr/bin/env python3
"""A costly map's function reads one file for each value, through a helper that a step uses too, and that has a parser in a static field. The step reads a language's file of overrides
if there is one, and else the defaults. After five batches of 1,000 values that file is added, and the next version mixes rows. In the control the helper makes its parser for each call."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
write("defaults", [0])
for n in range(6000):
    write(f"texts/{n}", [n])


def values(name, parser):
    job = build(name, """record Doc(long id, String text) {}
      static class Parser { String parse(String text) { return text.strip(); } }
      static class Disk { static final Parser PARSER = new Parser();
        static String read(String name) { try { return %s.parse(java.nio.file.Files.readString(java.nio.file.Path.of(name))); } catch (java.io.IOException e) { throw new IllegalStateException(e); } } }
      static String label(String language) { String file = "%s/%s." + language; return Disk.read(new java.io.File(file).exists() ? file : "%s/defaults"); }
      public void define(Pipeline p) {
        var classify = dev.deltaforge.api.costly.CostlyMap.of("classify", String.class, String.class, file -> Disk.read(file).isEmpty() ? "" : "en").version("1");
        p.output("out", p.input(Input.of("in", Doc.class, "id")).costlyMap(classify, Doc::text, Doc.class, (d, language) -> new Doc(d.id(), label(language))), "id"); }""" % (parser, WORK, name, WORK), name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for batch in range(6):
        if batch == 5:
            write(name + ".en", [1])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=f"{WORK}/texts/{n}") for n in range(1000 * batch, 1000 * batch + 1000)]))
        df("run", name + "-store", "--mode", "incremental")
    return sorted({row["text"] for row in rows(name + "-store", "out")})


if (seen := values("Control", "new Parser()")) != ["1"]:
    broken("control", seen)
seen = values("Static", "PARSER")
verdict(seen != ["1"], f"values in one version: {seen}")

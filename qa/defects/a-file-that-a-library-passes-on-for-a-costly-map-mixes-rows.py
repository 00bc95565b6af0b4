#!/usr/bin/env python3
"""A costly map's function reads a file and gives it to a library, where a second method keeps it for a step. The file is edited, and the next version mixes rows.
In the control the method that the job calls keeps it."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
with open("Labels.java", "w") as out:
    out.write("""package org.library; public class Labels { static volatile String text; public static String text() { return text; }
      public static void keep(String it) { text = it; } public static void configure(String it) { keep(it); } }""")
library = compile_jar("Labels.java", "library.jar")


def values(name, setter):
    job = build(name, """record Doc(long id, String text) {}
      static String ask(String text) {
        try { org.library.Labels.%s(java.nio.file.Files.readString(java.nio.file.Path.of("%s", "en.labels")).strip()); } catch (Exception e) { throw new IllegalStateException(e); }
        return "en"; }
      public void define(Pipeline p) {
        var classify = dev.deltaforge.api.costly.CostlyMap.of("classify", String.class, String.class, text -> ask(text)).version("1");
        p.output("out", p.input(Input.of("in", Doc.class, "id")).costlyMap(classify, Doc::text, Doc.class, (d, language) -> new Doc(d.id(), language + org.library.Labels.text())), "id"); }"""
                % (setter, WORK), name + ".jar", [library])
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--jar", library, "--partitions", "2")
    for n in range(2):
        write("en.labels", [n])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=f"t{n}")]))
        df("run", name + "-store", "--mode", "incremental")
    return sorted({row["text"] for row in rows(name + "-store", "out")})


if (seen := values("Control", "keep")) != ["en1"]:
    broken("control", seen)
seen = values("Case", "configure")
verdict(seen != ["en1"], f"values in one version: {seen}")

#!/usr/bin/env python3
"""A costly map's function reads a file of labels and hands them to a setter, and a step gets them from the getter. The file is edited, and the next version mixes rows.
In the control the function assigns the field itself."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def values(name, keeps):
    job = build(name, """record Doc(long id, String text) {}
      static class Labels { static volatile String text; static void set(String it) { text = it; } static String get() { return text; } }
      static String ask(String text) {
        try { %s; } catch (java.io.IOException e) { throw new IllegalStateException(e); }
        return "en"; }
      public void define(Pipeline p) {
        var classify = dev.deltaforge.api.costly.CostlyMap.of("classify", String.class, String.class, text -> ask(text)).version("1");
        p.output("out", p.input(Input.of("in", Doc.class, "id")).costlyMap(classify, Doc::text, Doc.class, (d, language) -> new Doc(d.id(), language + Labels.get())), "id"); }"""
                % (keeps % f'java.nio.file.Files.readString(java.nio.file.Path.of("{WORK}", "en.labels")).strip()'), name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        write("en.labels", [n])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text=f"t{n}")]))
        df("run", name + "-store", "--mode", "incremental")
    return sorted({row["text"] for row in rows(name + "-store", "out")})


if (seen := values("Control", "Labels.text = %s")) != ["en1"]:
    broken("control", seen)
seen = values("Setter", "Labels.set(%s)")
verdict(seen != ["en1"], f"values in one version: {seen}")

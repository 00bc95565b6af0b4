#!/usr/bin/env python3
"""A step lists a folder of rules, and makes a folder for its cache two levels below it. A rule is added, and the next version mixes rows.
In the control the cache is elsewhere."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def values(name, cache):
    job = build(name, """record Doc(long id, String text) {}
      static class Rules { static final String NAMES = load();
        static String load() {
          new java.io.File("%s/%s/cache/v1").mkdirs();
          return new TreeSet<>(List.of(new java.io.File("%s/%s").list((folder, it) -> it.endsWith(".rule")))).toString(); } }
      public void define(Pipeline p) {
        p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), Rules.NAMES)), "id"); }""" % (WORK, cache, WORK, name), name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        write(f"{name}/{n}.rule", [n])
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text="t")]))
        df("run", name + "-store", "--mode", "incremental")
    return sorted({row["text"] for row in rows(name + "-store", "out")})


if (seen := values("Control", "elsewhere")) != ["[0.rule, 1.rule]"]:
    broken("control", seen)
seen = values("Below", "Below")
verdict(len(seen) > 1, f"values in one version: {seen}")

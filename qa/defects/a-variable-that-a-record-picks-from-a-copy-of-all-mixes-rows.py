#!/usr/bin/env python3
"""A step keeps a copy of all environment variables, and picks a rate from it by the currency that a record names. The variable changes, and the next version mixes rows.
In the control the step calls System.getenv(name)."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def values(name, pick):
    job = build(name, """record Doc(long id, String text) {}
      static class Rates { static final Map<String, String> ALL = new HashMap<>(System.getenv()); }
      public void define(Pipeline p) {
        p.output("out", p.input(Input.of("in", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), %s(d.text()))), "id"); }""" % pick, name + ".jar")
    for n in range(2):
        os.environ["EUR"] = str(n)
        if n == 0:
            df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text="EUR")]))
        df("run", name + "-store", "--mode", "incremental")
    return sorted({row["text"] for row in rows(name + "-store", "out")})


if (seen := values("Control", "System.getenv")) != ["1"]:
    broken("control", seen)
seen = values("Copied", "Rates.ALL.get")
verdict(seen != ["1"], f"values in one version: {seen}")

#!/usr/bin/env python3
"""A step reads the variable "RATE_" + currency. Its define() also logs the names of all variables. The rate changes, and the next version mixes both.
The control does not log them. A second job collects all variables that begin with RATE_."""
from common import *
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=3 -XX:TieredStopAtLevel=1"


def values(name, log, rate):
    job = build(name, """record Sale(long id, String text) {}
      static class Rates { static final Map<String, String> ALL = new HashMap<>(); static { System.getenv().forEach((k, v) -> { if (k.startsWith("RATE_")) ALL.put(k.substring(5), v); }); } }
      public void define(Pipeline p) { %s p.output("out", p.input(Input.of("in", Sale.class, "id")).map(Sale.class, s -> new Sale(s.id(), %s)), "id"); }""" % (log, rate), name + ".jar")
    store = name + "-store"
    os.environ["RATE_EUR"] = "1.0"
    df("init", store, "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(2):
        os.environ["RATE_EUR"] = f"1.{n}"
        df("submit", store, write("a.jsonl", [dict(id=n, text="EUR")]))
        if attempt("run", store, "--mode", "incremental").returncode and n == 0:
            broken("the first run fails")
    return sorted({row["text"] for row in rows(store, "out")})


READ = 'System.getenv("RATE_" + s.text())'
if (seen := values("Control", "", READ)) != ["1.1"]:
    broken("control", seen)
found = {"after a log of all names": values("Logs", 'System.err.println("Variables: " + System.getenv().keySet());', READ),
         "collected by prefix": values("Prefix", "", "Rates.ALL.get(s.text())")}
verdict(any(len(it) > 1 for it in found.values()), f"values in one version: {found}")

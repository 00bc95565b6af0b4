#!/usr/bin/env python3
"""One record throws, and `run --on-poison quarantine` quarantines it. The list names the batch that did so, but no batch has that id.
In the control an operator quarantines the record."""
from common import *
import re

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
jar = build("Items", """record Item(long id, long value) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")).map(Item.class, it -> new Item(it.id(), 60 / it.value())), "id"); }""")
write("a.jsonl", [dict(id=n, value=n) for n in range(5)])


def ids(store):
    df("init", store, "--pipeline", "Items", "--jar", jar, "--partitions", "1")
    df("submit", store, "a.jsonl")
    if store == "manual":
        df("quarantine", store, "0")
    df("run", store, "--on-poison", "quarantine")
    listed = json.loads(df("quarantined", store, "--json"))["records"][0]["batch"]
    return listed, df("batches", store, "--json")


listed, log = ids("manual")
if listed not in log:
    broken("the control", listed, log)
listed, log = ids("automatic")
verdict(listed not in log, f"the list names {listed}, and the log has {re.findall('quarantine-[-0-9a-f]+', log)}")

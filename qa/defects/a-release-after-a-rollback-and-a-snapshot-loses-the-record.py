#!/usr/bin/env python3
"""A record was in quarantine in version 2, and is live now. The operator rolls back to 2, the crawler sends its usual snapshot, and the operator releases the
quarantine again, all before the next run. The snapshot's record is then gone: not in the table, not in quarantine, not in the kept input, and `verify` passes.
The same happens to a new revision of that record, with `release --all`. In the control a run follows the rollback."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
JAR = build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")
records = lambda n: [dict(id=key, n=n) for key in "abc"]

df("init", "base", "--pipeline", "Items", "--jar", JAR, "--partitions", "2")
for command in (["submit", "base", write("first.jsonl", records(1))], ["quarantine", "base", "a"], ["release", "base", "a"]):
    df(*command)
    df("run", "base")

def missing(store, runs_between, n, release):
    df("backup", "base", store)
    df("rollback", store, "--to", "2")
    if runs_between:
        df("run", store)
    df("submit", store, write("snapshot.jsonl", records(n)), "--snapshot")
    df("release", store, release)
    df("run", store)
    table = rows(store, "items")
    return [record for record in records(n) if record not in table]

if missing("control", True, 1, "a"):
    broken("the control lost a record")
lost = missing("same", False, 1, "a") + missing("changed", False, 2, "--all")
verdict(bool(lost), f"accepted records that the table lacks: {lost}. {df('quarantined', 'same').strip()} verify exits with {attempt('verify', 'same').returncode}")

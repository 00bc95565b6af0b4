#!/usr/bin/env python3
"""A large batch with few changes starts a Spark application and waits for it, yet runs no task there.

Promise: the workers take incremental runs, and Spark only those whose changes are very large
(docs/internals/workers.md). Trigger: three workers of which two are in pairs, as 500 of 1,000 are, and a recrawl
of 150 MB in which ten records have changed. The control sends only ten changed records. Cause: Parallelism.first
asks Runner.shards for all pending bytes before any is compared. ClusterRunner.shards passes that to
OnDemandRunner, which answers only once an application has its executors.
"""

import os

from common import broken, df, until, verdict
from resident_lib import Residents
from servers_lib import init

COUNT = 600_000


def crawl(changed, count=COUNT):
    return "".join(f'{{"id":{n},"text":"{changed if n < 10 else "a":x<250}"}}\n' for n in range(count)).encode()


init("store", partitions=8)
with open("first.jsonl", "wb") as out:
    out.write(crawl("a"))
df("submit", "store", "first.jsonl")
df("run", "store")
os.remove("first.jsonl")
cluster = Residents("store", 3, "preferredWorkers=2")


def tick(name, body):
    cluster.leader.ok("PUT", f"/v1/inputs/items/batches/{name}", body, timeout=120)
    report = cluster.leader.ok("POST", "/v1/runs", timeout=200)
    before = report["wall_s"] - sum(it["wall_s"] for it in report["stages"])
    widths = {it["tasks"] for it in report["stages"]}
    print(
        name,
        report["mode"],
        report["changed_records"],
        f"wall {report['wall_s']} s, outside stages {before:.1f} s",
        "tasks of a stage",
        widths,
        "Spark:",
        cluster.has_spark(),
        flush=True,
    )
    if report["changed_records"] != 10 or max(widths) > 2:
        broken("the run was not one of ten records on the pair", report)
    return before


tick("warm", crawl("b", 10))
until(lambda: not cluster.has_spark(), 150, 1) or broken("the first application did not end")
control = tick("control", crawl("c", 10))
if cluster.has_spark():
    broken("the control started Spark")
case = tick("recrawl", crawl("d"))
verdict(
    cluster.has_spark(),
    f"after ten changes on two resident workers, Spark runs: {cluster.has_spark()}. "
    f"The run spent {case:.1f} s outside its stages, and the control {control:.1f} s",
)

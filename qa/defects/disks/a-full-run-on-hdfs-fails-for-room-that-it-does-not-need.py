#!/usr/bin/env python3
"""On HDFS without room for a second copy of the kept input, `run --mode full` fills the DataNodes and fails. On a
local disk that is as full, it publishes, and says `NOT erased`.

Promise: `run --mode full` rebuilds damaged state and gets past a failed audit (docs/operations/backups.md,
runbook.md), and erasing steps that cannot erase say `NOT erased` (docs/operations/security.md). Trigger: 600 MB
of kept bodies, one replaced record, and room for 70 MB more. The derived state has under 2 MB. Cause: HdfsStorage
does not implement Storage.freeBytes, so NextVersion.erased tells Erasure.of that the room is unlimited.
Engine.prepare, which leaves room for batches beside a compaction, is blind in the same way.
"""

import os
import shutil
import time

from common import broken, build, df, fill, small_disk, told, until, verdict, write
from platforms_lib import start_hdfs
from servers_lib import DOCS, docs

build("Docs", DOCS)
write("all.jsonl", (record for n in range(20) for record in docs(f"{n}-", 1000, 40_000)))
write("one.jsonl", [dict(id="0-0", body="short")])
write("two.jsonl", [dict(id="0-1", body="short")])


def full_run(store, disk, unusable):
    df("init", store, "--pipeline", "Docs", "--jar", "job.jar", "--partitions", "4")
    for batch in ("all.jsonl", "one.jsonl"):
        df("submit", store, batch)
        df("run", store)
    df("clean", store, "--keep", "1")
    until(lambda: shutil.disk_usage(disk).used < 700 << 20, 60) or broken("the uploads are not freed")
    fill(disk, leave=unusable + (70 << 20))
    time.sleep(7)  # A DataNode reports its room every 3 s.
    df("submit", store, "two.jsonl")
    df("run", store)
    return told("run", store, "--mode", "full")


code, said = full_run("local/store", small_disk("local", "1600m"), 0)
os.remove("local/filler")
shutil.rmtree("local/store")
if code != 0 or "NOT erased" not in said:
    broken("the control", code, said)
os.makedirs("hdfs/dfs")
data = small_disk("hdfs/dfs/data", "2600m")
start_hdfs()
code, said = full_run("hdfs://127.0.0.1:8020/store", data, 1 << 30)  # A DataNode leaves 1 GiB unused.
verdict(code != 0, f"on HDFS the full run ended with {code}: {said[-420:]}")

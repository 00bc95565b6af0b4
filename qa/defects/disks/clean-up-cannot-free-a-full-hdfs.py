#!/usr/bin/env python3
"""Once a DataNode's disk is full, `clean` fails for good, though it could free most of the store.

Promise: if the disk is full, `clean TARGET --keep 1 --keep-for 0` makes room (docs/operations/runbook.md).
Trigger: three versions of 30 MB, and a DataNode with its default settings that has just 1 GiB left. From there on
it takes no block. The control is a local disk without a free byte. Cause: the NameNode's error ends in "1 node(s)
are excluded", and Hdfs.NO_ROOM matches only "0" or "no node(s)". So Hdfs.failure makes no DiskFullException, and
ReservedSpace is never spent. A DataNode wants 1 GiB beyond the block
(dfs.datanode.round-robin-volume-choosing-policy.additional-available-space) while the NameNode still chooses it.
But with that set to 0, and no free byte, the error is the same.
"""

import os
import shutil
import time

from common import broken, build, df, fill, small_disk, told, until, verdict, write
from platforms_lib import start_hdfs
from servers_lib import DOCS, docs

build("Docs", DOCS)


def clean_when_full(store, disk, unusable):
    df("init", store, "--pipeline", "Docs", "--jar", "job.jar", "--partitions", "4")
    for _ in range(3):
        df("submit", store, write("all.jsonl", docs("d", 1000, 40_000)))
        df("run", store)
    df("clean", store, "--keep", "10")
    time.sleep(7)  # A DataNode deletes blocks, and reports its room, every 3 s.
    fill(disk, leave=unusable)
    time.sleep(7)
    before = shutil.disk_usage(disk).free
    for _ in range(4):
        code, said = told("clean", store, "--keep", "1", "--keep-for", "0")
        if until(lambda: shutil.disk_usage(disk).free > before + (20 << 20), 8):
            return True, said
    return False, f"exit {code}: {said[said.rfind('deltaforge:') :]}"


freed, said = clean_when_full("local/store", small_disk("local", "300m"), 0)
if not freed:
    broken("the control", said)
os.makedirs("hdfs/dfs")
data = small_disk("hdfs/dfs/data", "1400m")
start_hdfs()
freed, said = clean_when_full("hdfs://127.0.0.1:8020/store", data, 1 << 30)
verdict(not freed, f"on HDFS, four clean-ups freed {'room' if freed else 'nothing'}: {said[-500:]}")

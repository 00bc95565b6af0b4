#!/usr/bin/env python3
"""The file of the batch log's newest entry is lost, as after a repair of the file system or an incomplete copy. Its
batch was confirmed, and its upload is still in the store. `run` and `verify` exit with 0, and the batch is gone. In
the control an entry before the newest is lost, and that is reported."""
import glob
import os
from common import attempt, broken, df, verdict
from documented_limits_lib import copier, items, table

JOB = copier()


def is_silent(store, place):
    df("init", store, *JOB)
    df("submit", store, items("a.jsonl", tea=1))
    df("run", store)
    for key in ("milk", "jam"):
        df("submit", store, items("a.jsonl", **{key: 1}))
    os.remove(sorted(glob.glob(f"{store}/logs/batches/0/[0-9]"))[place])
    codes = [attempt(command, store).returncode for command in ("run", "verify")]
    print(store, "run and verify exit with", codes)
    return codes == [0, 0] and len(table(store)) < 3


if is_silent("control", -2):
    broken("the control")
verdict(is_silent("newest", -1), "a confirmed batch whose log entry is lost must be published, or reported")

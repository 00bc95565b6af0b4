#!/usr/bin/env python3
"""1,000 new records shuffle 90 MB, and the scratch disk has 64 MB. As one batch they are one piece, so each "smaller"
slice is the same, and every incremental run fails. The control sends the same records as ten batches."""
import shutil

from common import broken, df, told, verdict, write
from slices_lib import scratch, wide_store


def trial(name, size):
    wide_store(name, "long id", "", [dict(id=-i) for i in range(1, 11)])
    for first in range(0, 1000, size):
        df("submit", name, write("more.jsonl", [dict(id=first + i) for i in range(size)]))
    results = [told("run", name, "--mode", "incremental", env=small) for _ in range(2)]
    shutil.rmtree(name)
    return results[-1]


small = scratch("small", "64m")
if (seen := trial("control", 100))[0]:
    broken(seen)
code, text = trial("store", 1000)
verdict("No space left" in text and code, f"run exits with {code} after {text.count('takes slices')} shrinks")

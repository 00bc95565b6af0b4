#!/usr/bin/env python3
"""A Parquet FLOAT of 2^24 or more fills a long key, so two records become one, though a DOUBLE from 2^53 on is
refused. And a TIME fills a long in its writer's unit, so one second is 1,000 in one file and 1,000,000 in the next."""
import subprocess

from common import broken, df, verdict
from leads_lib import copier, show, table

JOB = copier("long id, long n")


def read(store, *files):
    """Each file is the code for its two columns. Returns None if the batch is refused."""
    for i, columns in enumerate(files):
        subprocess.run(
            [
                "/opt/deltaforge-tools/python/bin/python",
                "-c",
                (
                    "import pyarrow as a, pyarrow.parquet as q, datetime as d\n"
                    f"q.write_table(a.table([{columns}], ['id', 'n']), '{i}.parquet')"
                ),
            ],
            check=True,
        )
    df("init", store, *JOB)
    if show("submit", store, *(f"{i}.parquet" for i in range(len(files)))).returncode == 2:
        return None
    df("run", store)
    return table(store)


KEYS = "a.array([20000000., 20000001.], a.float%d()), [1, 2]"
TIME = "[%d], a.array([d.time(0, 0, 1)], a.%s)"
if read("control", KEYS % 64) != {20000000: 1, 20000001: 2}:
    broken("the control")
keys = read("keys", KEYS % 32)
times = read("times", TIME % (1, "time32('ms')"), TIME % (2, "time64('us')"))
verdict((keys and len(keys) < 2) or (times and times[1] != times[2]), f"two keys gave {keys}; one second gave {times}")

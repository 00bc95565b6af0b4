#!/usr/bin/env python3
"""A server is stopped with SIGTERM during a source's first load of a table. Its temporary copy of the table stays
for good, so the load no longer fits the disk that it fitted before. The control loads the table on an equal disk,
without the stop. About 60 s."""
import atexit
import glob
import os
import shutil
import subprocess
import time
from common import WORK, attempt, broken, df, verdict, write
from sources_lib import copier, follow, serve

JOB = copier("String id, long n, String text")
df("init", "up", *JOB, "--partitions", "2")
df("submit", "up", write("up.jsonl", ({"id": f"k{i}", "n": i, "text": "word " * 200} for i in range(100_000)))), df(
    "run", "up"
)


def scratch(store):
    follow(store, JOB, "deltaforge:up#out")
    os.mkdir(disk := f"{WORK}/{store}-tmp")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=150m", "none", disk], check=True)
    atexit.register(subprocess.run, ["umount", "-l", disk])
    return disk


def load(store, disk):
    options = f"{os.environ['DELTAFORGE_JAVA_OPTS']} -Djava.io.tmpdir={disk}"
    done = attempt("source", "sync", store, "src", env=dict(os.environ, DELTAFORGE_JAVA_OPTS=options))
    return done.returncode and done.stderr.strip().splitlines()[-1]


load("control", scratch("control")) and broken("the control")
disk = scratch("stopped")
server = serve("stopped", 8080, java_options=f"-Djava.io.tmpdir={disk}")
end = time.monotonic() + 60
while shutil.disk_usage(disk).used < 60 << 20:
    time.monotonic() < end or verdict(False, "the load makes no large copy")
    time.sleep(0.005)
server.terminate(), server.wait(90)
failure = load("stopped", disk)
left = {os.path.basename(it): os.path.getsize(it) for it in glob.glob(f"{disk}/deltaforge-source-*")}
verdict(failure, f"the next process found {left}, and says: {failure}")

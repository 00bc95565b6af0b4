#!/usr/bin/env python3
"""A sliced run keeps its draft when it fails for a passing cause, so that the next try can go on. The files of the
failed slice stay in that draft, and each try adds as many again. So while the scratch disk is full, the store's disk
fills up too. The control has the same fault in a run of one file, which has no slices. Needs root."""
import os
import time
from common import WORK, broken, df, verdict
from cluster_stress_lib import SMALL, Server, disk, pages, say, sh
from concurrent.futures import ThreadPoolExecutor

TRIES, ROOM = 5, 3 << 20
lines, changed = (pages(12_000, seed).splitlines(keepends=True) for seed in (0, 1))


def sizes(name, port, files):
    """Returns the store's size in MiB after each failed run and a clean-up."""
    disk(f"{name}-scratch", 60)
    df("init", name, "--pipeline", "webindex", "--partitions", "8")
    os.mkdir(f"{name}-crawl")
    for part in range(6):
        open(f"{name}-crawl/{part}.jsonl", "wb").writelines(lines[part::6])
    df("submit", name, f"{name}-crawl", "--id", "crawl")
    env = dict(
        os.environ,
        SPARK_LOCAL_IP="127.0.0.1",
        SPARK_LOCAL_DIRS=f"{WORK}/{name}-scratch",
        DELTAFORGE_JAVA_OPTS=f"-Xmx1g {SMALL} -Ddeltaforge.run-bytes-per-core=1500000",
    )
    server = Server(name, port, "--spark", "local[2]", "--every", "off", env=env)
    server.http("POST", "/v1/runs")[0] == 200 or broken("no first version")
    os.mkdir(f"{name}-recrawl")
    for part in range(files):
        open(f"{name}-recrawl/{part}.jsonl", "wb").writelines(changed[part::6])
    df("submit", name, f"{name}-recrawl", "--id", "recrawl")
    found = [int(sh(f"du -sm {name}").split()[0])]
    with ThreadPoolExecutor() as pool:
        if files > 1:
            pool.submit(server.http, "POST", "/v1/runs?mode=incremental")
            end = time.time() + 100
            while "of version 2 is saved" not in open(f"{name}.log").read():
                time.time() < end or broken("no slice was saved")
                time.sleep(0.02)
        sh(f"fallocate -l $(( $(df -B1 --output=avail {name}-scratch | tail -1) - {ROOM} )) {name}-scratch/filler")
    for _ in range(TRIES):
        status, answer = server.http("POST", "/v1/runs?mode=incremental")
        status == 503 or broken("the run did not fail", name, status, str(answer)[:200])
        df("clean", name)
        found.append(int(sh(f"du -sm {name}").split()[0]))
    say(name, found, answer[:100])
    server.stop()
    return found


with ThreadPoolExecutor() as both:
    control, store = both.map(sizes, ["control", "store"], [8081, 8082], [1, 6])
control[-1] <= control[1] + 3 or broken("the control grew", control)
verdict(
    store[-1] > store[1] + 10,
    f"the store had {store[0]} MiB before the fault, and {store[1:]} after each of {TRIES} failed runs",
)

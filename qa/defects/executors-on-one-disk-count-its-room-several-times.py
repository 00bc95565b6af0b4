#!/usr/bin/env python3
"""A run is to take at most a quarter of the free scratch disk. But the room is counted once for each executor, also
where several share a worker's disk, as they do with spark.executor.cores. So a batch that slices would fit is not
sliced, and fails at every try. The control has one executor with all four cores, on the same disk.
run-bytes-per-core is lowered only so that a small disk counts at all. Needs root."""
import os
from common import WORK, broken, df, verdict
from cluster_stress_lib import Cluster, disk, pages, say, sh

DISK_MIB = 40
open("pages.jsonl", "wb").write(pages(50_000))
sh("mkdir crawl && split -n l/16 --additional-suffix=.jsonl pages.jsonl crawl/")


def publishes(name, *options):
    disk(f"{name}-shuffle", DISK_MIB)
    sh(
        f"mkdir -p {name}/scratch {name}-logs && ln -s {WORK}/{name}-shuffle {name}/scratch/worker-1 && ln -s"
        f" {WORK}/{name}-logs {name}-shuffle/executors"
    )
    c = Cluster(
        name,
        "--every",
        "off",
        "--workers",
        "1",
        "--cores",
        "4",
        "--set",
        "spark.deltaforge.cache.size=1m",
        "--serve-option=--standby=false",
        *options,
        server=f"-Ddeltaforge.run-bytes-per-core={64 << 20}",
    )
    df("submit", ",".join(c.servers), "crawl", "--id", "crawl")
    for _ in range(2):
        status, answer = c.http("POST", "/v1/runs", timeout=200)
        say(name, status, answer["reason"] if status == 200 else answer[-90:])
        if status == 200:
            break
        "No space left" in answer or broken("another failure")
    c.down()
    return status == 200


publishes("control") or broken("the control")
published = publishes("c", "--set", "spark.executor.cores=1")
verdict(
    not published,
    f"with four executors on a scratch disk of {DISK_MIB} MiB, a batch of {os.path.getsize('pages.jsonl') >> 20} MiB "
    + ("was published" if published else "fails at every try"),
)

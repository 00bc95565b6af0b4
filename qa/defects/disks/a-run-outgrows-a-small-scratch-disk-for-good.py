#!/usr/bin/env python3
"""On Spark a run is to take at most a quarter of the free scratch disk, and a larger batch is to go in slices. But a
run always takes 256 MiB for each core, whatever the disk has. So a batch that slices would fit fails at every try.
The control has the same disk, and is told a quarter of it by hand. Needs root."""
import os
from common import WORK, attempt, broken, df, verdict
from cluster_stress_lib import disk, pages, say, sh

DISK_MIB = 24
open("pages.jsonl", "wb").write(pages(60_000))
sh("mkdir crawl && split -n l/16 --additional-suffix=.jsonl pages.jsonl crawl/")


def run(name, options, tries):
    disk(f"{name}-scratch", DISK_MIB)
    df("init", name, "--pipeline", "webindex", "--partitions", "8")
    df("submit", name, "crawl", "--id", "crawl")
    java = f"-Xmx1500m -XX:ActiveProcessorCount=3 -Dspark.local.dir={WORK}/{name}-scratch {options}"
    for _ in range(tries):
        done = attempt(
            "run",
            name,
            "--spark",
            "local[2]",
            env=dict(os.environ, DELTAFORGE_JAVA_OPTS=java, SPARK_LOCAL_IP="127.0.0.1"),
        )
        say(name, "exit", done.returncode, (done.stdout.splitlines()[:2] or done.stderr.splitlines()[-1:]))
        if done.returncode == 0:
            return True
    return False


run("control", f"-Ddeltaforge.run-bytes-per-core={(DISK_MIB << 20) // 4 // 2}", 1) or broken("the control")
published = run("store", "", 2)
verdict(
    not published,
    f"a batch of {os.path.getsize('pages.jsonl') >> 20} MiB on a scratch disk of {DISK_MIB} MiB "
    + ("was published" if published else "is not sliced, and fails at every try"),
)

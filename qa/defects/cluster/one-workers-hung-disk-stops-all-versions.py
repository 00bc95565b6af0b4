#!/usr/bin/env python3
"""One worker's scratch disk hangs, while its process goes on answering. A slow task is hedged only once half of
a stage's tasks have finished, and so never in a stage of one task, such as the scan of a single batch. So the run
waits for that disk without end, beside two idle workers. strace plays the disk. In the control three batches are
pending, so that each stage has several tasks. It tries resident workers, and then Spark's executors, which take large
runs. Needs root, and strace."""
import subprocess
import time
from common import broken, verdict
from cluster_stress_lib import Cluster, pages, say

PATIENCE = 60
CALLS = "?rename,?renameat,?renameat2,pwrite64"
ON_SPARK = "--set", "spark.deltaforge.workers=executors", "--set", "spark.deltaforge.preferredWorkers.runBytes=1"


def run_ends(c, role, host, batches):
    worker = next(it["pid"] for it in c.processes(role) if it["host"] == host)
    hang = subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-p",
            str(worker),
            "-e",
            f"trace={CALLS}",
            "-e",
            f"inject={CALLS}:delay_enter=600000000",
        ]
    )
    time.sleep(2)
    hang.poll() is None or broken("strace cannot attach")
    for number in range(batches):
        c.submit(f"{host}-{batches}-{number}", pages(300, f"{host} {batches} {number}"))
    start = time.time()
    status, answer = c.http("POST", "/v1/runs", timeout=PATIENCE)
    say(
        f"{batches} pending, and the disk of {host} hangs:",
        status,
        f"after {time.time() - start:.0f} s",
        answer["tasks"] if status == 200 else c.http("GET", "/v1/activity")[1].get("running"),
    )
    hang.kill()
    hang.wait()
    time.sleep(2)
    return status == 200


def holds(role, *options):
    c = Cluster(role, "--every", "off", *options)
    c.submit("first", pages(300))
    c.http("POST", "/v1/runs")[0] == 200 or broken("no first version")
    hosts = [it["host"] for it in c.processes(role)]
    run_ends(c, role, hosts[0], 3) or broken("the control")
    held = all(run_ends(c, role, host, 1) for host in reversed(hosts))
    c.down()
    return held


held = holds("ingest") and holds("executor", *ON_SPARK)
verdict(
    not held,
    (
        "every run got past the hung disk"
        if held
        else f"the run of one batch waited {PATIENCE} s for one worker's disk, and no other worker got its task"
    ),
)

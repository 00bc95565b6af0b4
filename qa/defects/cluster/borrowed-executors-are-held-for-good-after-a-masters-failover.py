#!/usr/bin/env python3
"""On a shared cluster, Spark's master dies shortly before the borrowed executors are due to go back. The request
fails, and its repeat asks for nothing, since Spark has marked them as on their way out. So they keep their cores for
good, and get no task of any later run. The control has no failover. Needs root; runs in namespaces of its own."""
import os
import time
from common import broken, until, verdict
from cluster_stress_lib import Cluster, pages, say

SETTINGS = {"executors.max": 3, "executors.idle": "4s", "preferredWorkers": 1, "preferredWorkers.runBytes": "100k"}
c = Cluster(
    "c",
    "--every",
    "off",
    *[f"--set=spark.deltaforge.{k}={v}" for k, v in SETTINGS.items()],
)


def settles(seconds):
    """Returns how many executors are left once that is one, or the time is up."""
    end = time.time() + seconds
    while (held := len(c.processes("executor"))) != 1 and time.time() < end:
        time.sleep(1)
    return held


def held_after_a_large_run(seed, failover):
    master = next(it["pid"] for it in c.processes("master") if it["state"] == "alive")
    c.submit(f"crawl-{seed}", pages(5000, seed))
    for _ in range(8):
        c.http("POST", "/v1/runs?mode=full")[0] == 200 or broken("the run failed")
        if len(c.http("GET", "/v1/workers")[1]["workers"]) == 3:
            break
    else:
        broken("the runs borrowed no executors")
    if failover:
        os.kill(master, 9)
    held = settles(60)
    say("with a failover:" if failover else "control:", held, "executors are held")
    return held


settles(40) == 1 or broken("the surplus of the start did not go back")
held_after_a_large_run(1, False) == 1 or broken("the control")
held = held_after_a_large_run(2, True)
until(lambda: any(it["state"] == "alive" for it in c.processes("master")), 60) or broken("no master took over")
held = max(held, settles(60))
if held > 1:
    for _ in range(4):
        c.http("POST", "/v1/runs?mode=full")
    say("later large runs have", len(c.http("GET", "/v1/workers")[1]["workers"]), "of 3 workers")
verdict(
    held > 1,
    (
        f"the application holds {held} executors a minute after its last run, with executors.idle=4s and one preferred"
        " worker"
    ),
)

#!/usr/bin/env python3
"""The workers are paused for longer than 16 times spark.worker.timeout, which is 16 minutes by default and a minute
here. Spark's master has forgotten them by then, and ignores their heartbeats for good. The launcher calls them
registered, and neither `node` nor `cluster up` restarts them. So no version is published any more. The control is a
pause that is over the timeout, but shorter. Needs root; runs in namespaces of its own."""
import os
import time
from common import attempt, broken, verdict
from cluster_stress_lib import Cluster, pages, say, sh
import signal

TIMEOUT = 4
c = Cluster("c", "--every", "now", "--set", f"spark.worker.timeout={TIMEOUT}")
c.publishes(c.submit("first", pages(100)), 90) or broken("no first version")


def recovers(seconds):
    paused = [it["pid"] for it in c.status()["processes"] if it["role"] in ("worker", "executor")]
    for number, wait in ((signal.SIGSTOP, seconds), (signal.SIGCONT, 10)):
        for pid in paused:
            os.kill(pid, number)
        time.sleep(wait)
    attempt("cluster", "up", "c", "--wait", "15")  # As `node` would, this restarts a worker that has ended or is stuck.
    version = c.submit(f"after-{seconds}", pages(100, seconds))
    workers = c.status()["live_workers"]
    took = c.publishes(version, 120 if workers else 20)
    status = c.status()
    say(
        f"after a pause of {seconds} s:",
        "published" if took is not None else "nothing is published;",
        status["problems"],
        [it["state"] for it in status["processes"] if it["role"] == "worker"],
    )
    return took is not None and status["live_workers"] == 3


recovers(3 * TIMEOUT) or broken("the control")
held = recovers(18 * TIMEOUT)
ignored = sh("cat c/logs/master-*.log | grep -c 'ignoring the heartbeat'; true").strip()
verdict(
    not held,
    (
        "the workers rejoined"
        if held
        else f"no worker rejoined after the pause, and no version came. The master ignored {ignored} heartbeats"
    ),
)

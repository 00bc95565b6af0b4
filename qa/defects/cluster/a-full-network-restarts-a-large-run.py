#!/usr/bin/env python3
"""A large run on the resident workers starts again if its blocks fill the network, though no worker has failed.

Trigger: four workers share 40 Mbit/s, and all records change. The control has no limit.
Cause: a worker's sign of life queued behind the blocks that it sent, so the leader thought it silent.
"""

import base64
import os
import subprocess
import threading

from common import broken, df, until, verdict, write
from resident_lib import Residents
from servers_lib import init


def crawl():
    return write("crawl.jsonl", [{"id": n, "text": base64.b64encode(os.urandom(750)).decode()} for n in range(40_000)])


init("store", partitions=8)
df("submit", "store", crawl())
df("run", "store")
cluster = Residents("store", 4, "preferredWorkers=4")


def restarts():
    return [line for line in cluster.leader.log().splitlines() if "The run starts again" in line]


def run():
    """Returns once the run has ended or has started again."""
    request = threading.Thread(target=lambda: cluster.leader.ask("POST", "/v1/runs", timeout=400), daemon=True)
    request.start()
    until(lambda: restarts() or not request.is_alive(), 400, 1) or broken("the run did not end")


df("submit", cluster.leader.url, crawl())
run()
if restarts():
    broken("the control started again", restarts())
df("submit", cluster.leader.url, crawl())
subprocess.run("tc qdisc add dev lo root tbf rate 40mbit burst 256kb latency 2s".split(), check=True)
run()
verdict(bool(restarts()), f"on a full network, the run's restarts were {restarts()}")

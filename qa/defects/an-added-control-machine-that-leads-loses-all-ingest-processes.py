#!/usr/bin/env python3
"""A control machine is added by the runbook, and its server later comes to lead. The ingest processes report only to
the servers that they were started with, so the leader lists none of them, for as long as it leads. The control is a
change of leader among the first three servers. Needs root; runs in namespaces of its own."""
import json
import os
import subprocess
import time
from common import SCRIPT, broken, df, verdict
from machines import CONTROL, OPTIONS, WORKERS, healthy, http, nodes, say, start, status

df(
    "cluster",
    "new",
    "conf",
    "--control",
    ",".join(CONTROL),
    "--workers",
    ",".join(WORKERS),
    "--every",
    "off",
    "--serve-option=--standby=false",
    *OPTIONS,
)
start()
healthy() or broken("the cluster did not start")
ADDED = "127.0.2.4"
described = open("conf/cluster.toml").read()
open("conf/cluster.toml", "w").write(described.replace(",".join(CONTROL), ",".join([*CONTROL, ADDED])))
nodes[ADDED] = subprocess.Popen(
    [SCRIPT, "node", "conf/cluster.toml", "--dir", ADDED, "--host", ADDED], stderr=subprocess.DEVNULL
)
healthy() or broken("the machine did not join")


def leader():
    for _ in range(60):
        for url in status()["servers"]:
            code, answer = http("GET", f"{url}/healthz", timeout=3)
            if code == 200 and answer["leader"]:
                return url
        time.sleep(1)
    broken("no server leads")


def listed(url):
    """Returns how many ingest processes the leader lists, once it has forgotten the list of its predecessor."""
    time.sleep(23)
    for _ in range(15):
        if (count := len(http("GET", f"{url}/v1/ingest")[1]["urls"])) == len(WORKERS):
            break
        time.sleep(1)
    say(url, "leads, and lists", count, "ingest processes")
    return count


controlled = False
for _ in range(8):
    host = leader().split("/")[2].split(":")[0]
    own = json.loads(df("cluster", "status", host, "--json"))["processes"]
    os.kill(next(it["pid"] for it in own if it["role"] == "server" and it["host"] == host), 15)
    time.sleep(8)
    if ADDED in (url := leader()):
        if controlled:
            count = listed(url)
            verdict(
                count < len(WORKERS),
                f"while the added server leads, it lists {count} of {len(WORKERS)} ingest processes",
            )
    elif not controlled:
        controlled = listed(url) == len(WORKERS) or broken("the control")
broken("the added server never led")

#!/usr/bin/env python3
"""The three DataNodes that hold a file of saved state are frozen for two minutes, and the worker's cache is empty.
One changed record then caused a full run, which takes hours on a large store. The control freezes nothing."""
import os
import re
import shutil
import signal
import threading
import urllib.request
from common import attempt, broken, df, verdict
from cluster_stress_lib import Cluster, pages, say

c = Cluster("c", "--workers", "1", "--partitions", "2", "--every", "off")
described = open("c/cluster.toml").read()
# Its ports were chosen for five, but this script has a network of its own.
open("c/cluster.toml", "w").write(described.replace("127.0.0.1*5", "127.0.0.1*8"))
df("cluster", "up", "c")


def holders(path):
    """Returns the ports of each block's DataNodes, by its length."""
    active = next(it for it in c.processes("namenode") if it["state"] == "active")
    url = f"http://{active['host']}:{active['ports']['http']}/fsck?ugi=root&path={path}&files=1&blocks=1&locations=1"
    return [(int(re.search(r"len=(\d+)", line)[1]), set(map(int, re.findall(r"Storage\[[\d.]+:(\d+)", line))))
            for line in urllib.request.urlopen(url, timeout=30).read().decode().splitlines() if "Live_repl" in line]


def run_with(name, frozen):
    for worker in c.processes("worker") + c.processes("executor"):
        os.kill(worker["pid"], signal.SIGKILL)
    shutil.rmtree("c/scratch/worker-1/cache")
    c.submit(name, pages(20, len(name)))
    ports = frozen()
    pids = [it["pid"] for it in c.processes("datanode") if it["ports"]["data"] in ports]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    thaw = threading.Timer(120 if pids else 0, lambda: [os.kill(pid, signal.SIGCONT) for pid in pids])
    thaw.start()
    attempt("cluster", "up", "c", "--wait", "15")
    status, answer = c.http("POST", "/v1/runs", timeout=400)
    thaw.join()
    status == 200 or broken("the run failed", answer)
    say(name, answer["mode"], answer["wall_s"], answer["reason"])
    return answer


def holders_of_state_alone():
    others = [ports for top in ("input", "uploads", "jobs", "logs") for _, ports in holders("/store/" + top)]
    own = [it for it in holders("/store/state") if it[1] not in others]
    return max(own, key=lambda it: it[0])[1] if own else broken("other files share the holders of all state")


c.submit("first", pages(3000))
c.http("POST", "/v1/runs")[0] == 200 or broken("no first version")
run_with("calm", set)["mode"] == "incremental" or broken("the control")
answer = run_with("in-an-outage", holders_of_state_alone)
answer["mode"] == "full" or answer["wall_s"] > 45 or broken("the run did not need that file")
verdict(answer["mode"] == "full", f"the run was {answer['mode']}")

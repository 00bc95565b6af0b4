#!/usr/bin/env python3
"""A worker is retired by the runbook: its `node` is stopped, it is taken off the list, and the operator waits for `cluster status` to be healthy. On a node's
--dir that never happens, since the status goes by the copy of the list that `node` made when it started. The control is the status on conf/. Needs root; runs in namespaces of its own."""
from common import *
from machines import *

WORKERS.append("127.0.1.5")
df("cluster", "new", "conf", "--control", ",".join(CONTROL), "--workers", ",".join(WORKERS), "--every", "off", *OPTIONS)
start()
healthy() or broken("the cluster did not start")
stop(WORKERS[-1:])
described = open("conf/cluster.toml").read()
open("conf/cluster.toml", "w").write(described.replace("," + WORKERS[-1], ""))
healthy(120) or broken("the control")
end = time.time() + 20
while not (now := json.loads(df("cluster", "status", CONTROL[0], "--json")))["healthy"] and time.time() < end:
    time.sleep(2)
told = any("cluster.toml" in problem for problem in now["problems"])
verdict(not now["healthy"] and not told, f"conf/ is healthy, and the node's folder has the problems {now['problems']}")

#!/usr/bin/env python3
"""Every write needs three DataNodes, so a cluster of three workers accepts nothing while one is away.
So `cluster new` and `node` must refuse it, also on loopback. The control has four workers, and spares one."""
import os
import subprocess
import time
from common import SCRIPT, WORK, broken, df, verdict
from machines import CONTROL, OPTIONS, WORKERS, healthy, http, say, start, status, stop


def works_without_one(name):
    os.mkdir(f"{WORK}/{name}")
    os.chdir(f"{WORK}/{name}")
    df("cluster", "new", "conf", "--control", ",".join(CONTROL), "--workers", ",".join(WORKERS), "--every", "off",
       *OPTIONS)
    start()
    healthy() or broken("the cluster did not start")
    server = status()["servers"][0]

    def publishes(batch):
        answer = http("PUT", f"{server}/v1/inputs/crawl/batches/{batch}",
                      b'{"url":"https://a.com/%s","html":"a"}\n' % batch.encode(), 30)
        return http("POST", f"{server}/v1/runs", timeout=60) if answer[0] == 200 else answer

    publishes("first")[0] == 200 or broken("no first version")
    stop(WORKERS[-1:])
    end = time.time() + 75  # HDFS gives a DataNode up after a minute.
    while (answer := publishes("second"))[0] != 200 and time.time() < end:
        time.sleep(2)
    say(name, answer[0], "" if answer[0] == 200 else answer[1])
    stop()
    return answer[0] == 200


works_without_one("four") or broken("the control")
described = open("conf/cluster.toml").read()
open("conf/cluster.toml", "w").write(described.replace("," + WORKERS.pop(), ""))
commands = [("cluster", "new", "three", "--control", ",".join(CONTROL), "--workers", ",".join(WORKERS)),
            ("node", "conf/cluster.toml", "--dir", WORKERS[0], "--host", WORKERS[0])]
ends = [subprocess.run(["timeout", "30", SCRIPT, *command], capture_output=True, text=True) for command in commands]
verdict(not all(end.returncode == 2 and "at least 4 workers" in end.stderr for end in ends),
        f"with three workers, `cluster new` and `node` said {[end.stderr for end in ends]}")

#!/usr/bin/env python3
"""The scratch disks of a worker and its ingest process fail, and the executor lives on.
`cluster status` stays healthy. In the control the disks work. Needs root, and mkfs.ext4."""
import atexit
import subprocess
import time
from common import WORK, broken, verdict
from cluster_stress_lib import Cluster, pages, say, sh
from machines import http

DAEMONS = ["worker-3", "ingest-3"]
for it in DAEMONS:
    sh(f"truncate -s 200M {it}.img && mkfs.ext4 -q {it}.img"
       f" && mount --mkdir -o loop,errors=remount-ro {it}.img c/scratch/{it}")
    atexit.register(subprocess.run, ["umount", "-l", f"{WORK}/c/scratch/{it}"])
c = Cluster("c", "--every", "now")
c.publishes(c.submit("first", pages(100)), 90) or broken("no first version")
ingest = next(it for it in c.processes("ingest") if it["name"] == "ingest-3")


def upload(name):
    body = "".join(f'{{"url":"https://a.com/{i}","html":"{name}{"x" * 1000}"}}\n' for i in range(40000)).encode()
    answer = http("PUT", f"http://{ingest['host']}:{ingest['ports']['http']}/v1/inputs/crawl/batches/{name}", body)
    say(name, answer)
    return answer[0]


upload("control") == 200 and c.status()["healthy"] or broken("the control")
time.sleep(10)
for it in DAEMONS:
    sh(f"mount -o remount,abort c/scratch/{it}; ! mkdir c/scratch/{it}/probe")
end = time.time() + 130
unnamed = DAEMONS
while unnamed and time.time() < end:
    time.sleep(5)
    problems = c.status()["problems"]
    unnamed = [it for it in DAEMONS if it not in str(problems)]
verdict(bool(unnamed), f"after the disks failed, the status misses {unnamed}, and its problems are {problems}")

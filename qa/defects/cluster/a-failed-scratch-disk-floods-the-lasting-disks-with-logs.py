#!/usr/bin/env python3
"""One worker's scratch disk fails and turns read-only, and its executor ends. Spark's master then starts executors
there hundreds of times a second, without end. The worker and the master log each try to the disks that hold HDFS and
ZooKeeper, and no log is cut while its daemon runs. `cluster status` stays healthy. In the control the executor ends
on a sound disk. The worker must also be reported, and return once its disk works. Needs root, and mkfs.ext4."""
import atexit
import os
import subprocess
import time
from common import WORK, broken, verdict
from cluster_stress_lib import Cluster, pages, say, sh

SECONDS, MOST_KIB = 40, 2000
sh(
    "truncate -s 100M disk.img && mkfs.ext4 -q disk.img && mount --mkdir -o loop,errors=remount-ro disk.img"
    " c/scratch/worker-3"
)
atexit.register(subprocess.run, ["umount", "-l", f"{WORK}/c/scratch/worker-3"])
# Otherwise Spark's application, and so every executor, ends a minute after the first build.
c = Cluster("c", "--every", "now", "--set", "spark.deltaforge.workers=executors")
c.publishes(c.submit("first", pages(100)), 90) or broken("no first version")


def logged_after_an_executors_end():
    before = int(sh("du -sk c/logs").split()[0])
    [os.kill(it["pid"], 9) for it in c.processes("executor") if it["host"] == "127.0.1.3"] or broken(
        "the worker has no executor"
    )
    time.sleep(SECONDS)
    grown = int(sh("du -sk c/logs").split()[0]) - before
    say(
        grown,
        "KiB of logs;",
        sh("cat c/logs/master-*.log | grep -c 'Launching executor'").strip(),
        "executors so far; healthy:",
        c.status()["healthy"],
    )
    return grown


logged_after_an_executors_end() < MOST_KIB or broken("the control")
sh("cp -a c/scratch/worker-3/conf conf")
sh("mount -o remount,abort c/scratch/worker-3; ! mkdir c/scratch/worker-3/probe")
grown = logged_after_an_executors_end()
if grown > MOST_KIB:
    verdict(True, f"the logs grew by {grown} KiB in {SECONDS} s")


def comes_true(condition):
    end = time.time() + 150
    while not (holds := condition()) and time.time() < end:
        time.sleep(3)
    say(c.status()["problems"])
    return holds


if not comes_true(lambda: any("worker-3" in it for it in c.status()["problems"])):
    verdict(True, "`cluster status` does not name the worker")
sh("umount -l c/scratch/worker-3 && mv conf c/scratch/worker-3")
is_back = comes_true(lambda: c.status()["healthy"] and len(c.processes("executor")) == 3)
verdict(not is_back, f"with its disk repaired, the worker has {'an' if is_back else 'no'} executor")

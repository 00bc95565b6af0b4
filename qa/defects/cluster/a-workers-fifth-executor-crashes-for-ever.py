#!/usr/bin/env python3
"""With spark.executor.cores, a worker of the launcher's cluster runs several executors. But the launcher gives a
worker only four ports for them. So every further executor crashes at its start and is started again, without end,
and its cores are never used. The control has four executors. Needs root; runs in namespaces of its own."""
import time
from common import attempt, broken, verdict
from cluster_stress_lib import Cluster, SMALL, pages, say, sh


def crashes(name, cores):
    done = attempt(
        "cluster",
        "new",
        f"{name}-described",
        "--control",
        "127.0.2.[1-3]",
        "--workers",
        "127.0.1.[1-5]",
        "--cores",
        str(cores),
        "--set",
        "spark.executor.cores=1",
    )
    if done.returncode and "spark.executor.cores" in done.stderr and cores > 4:
        verdict(False, f"the launcher refuses it: {done.stderr.strip()}")
    c = Cluster(
        name,
        "--every",
        "now",
        "--workers",
        "1",
        "--cores",
        str(cores),
        "--set",
        "spark.executor.cores=1",
        "--jvm",
        f"executor={SMALL}",
    )
    c.publishes(c.submit("first", pages(100)), 90) or broken("no first version")
    time.sleep(25)
    count = int(sh(f"grep -c 'finished with state EXITED' {name}/logs/worker-1.log; true"))
    say(
        name,
        count,
        "executors ended;",
        sh(f"grep -rhom1 'BindException.*retries' {name}/scratch/worker-1/executors | head -1").strip(),
        "healthy:",
        c.status()["healthy"],
        "; their folders take",
        sh(f"du -sh {name}/scratch/worker-1/executors").split()[0],
    )
    c.down()
    return count


crashes("control", 4) <= 1 or broken("the control")
count = crashes("c", 6)
verdict(count > 3, f"on a worker with six executors, {count} crashed in the first minute")

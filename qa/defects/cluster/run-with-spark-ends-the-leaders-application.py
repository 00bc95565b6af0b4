#!/usr/bin/env python3
"""`run STORE --spark URL` is given for a store that has a leading server. It ends the leader's Spark application, so
the run under way there fails. The control asks the servers for the run. A command that refuses is sound. Starts a
whole cluster: about 6 GB."""
import atexit
import json
import os
import subprocess
import sys
import time
from common import SCRIPT, WORK, attempt, broken, build, df, until, verdict
from sources_lib import http, items, start

build(
    "Ticks",
    """record Tick(String id, int n) {}
  static Tick read(Tick tick) {
    for (int i = 0; i < 1800 && !dev.deltaforge.guard.Outside.exists(FOLDER + "/go" + tick.n()); i++) {
      dev.deltaforge.guard.Outside.mkdir(FOLDER + "/mapping" + tick.n());
      java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
    }
    return tick;
  }
  public void define(Pipeline p) { p.output("ticks", p.input(Input.of("ticks", Tick.class, "id")).map(Tick.class, Ticks::read), "id"); }""".replace(  # noqa: E501
        "FOLDER", json.dumps(WORK)
    ),
)
atexit.register(attempt, "cluster", "down", "cluster")
df(
    "cluster",
    "up",
    "cluster",
    "--workers",
    "1",
    "--every",
    "off",
    "--pipeline",
    "Ticks",
    "--jar",
    f"{WORK}/job.jar",
    "--partitions",
    "2",
    "--jvm",
    "server=-Xmx512m -XX:ActiveProcessorCount=2",
    "--set",
    "spark.executor.memory=768m",
)
with open("env.sh", "w") as out:
    out.write(df("cluster", "env", "cluster"))
os.environ.update(
    json.loads(
        subprocess.check_output(
            ["bash", "-c", '. ./env.sh; "$0" -c "import json, os; print(json.dumps(dict(os.environ)))"', sys.executable]
        )
    )
)
SERVERS = os.environ["DELTAFORGE_SERVERS"]
SPARK = next((value for value in os.environ.values() if value.startswith("spark://")), None) or broken("no Spark")


def failed_runs_beside(n, *second):
    df("submit", SERVERS, items("a.jsonl", **{str(n): n}))
    runs = [start([SCRIPT, "run", SERVERS], "runs.log")]
    until(lambda: os.path.exists(f"mapping{n}"), 90) or broken("no run began")
    runs.append(start([SCRIPT, "run", *second], "runs.log"))
    until(lambda: any(run.poll() is not None for run in runs), 10 if n == 1 else 45)
    os.mkdir(f"go{n}")
    until(lambda: runs[0].poll() is not None, 60)
    time.sleep(3)
    return [
        failed
        for value in http("GET", SERVERS.split(",")[0] + "/v1/failed-runs")[1].values()
        if isinstance(value, list)
        for failed in value
    ]


if failed_runs_beside(1, SERVERS):
    broken("the control")
failed = failed_runs_beside(2, os.environ["DELTAFORGE_STORE"], "--spark", SPARK)
verdict(failed, f"the leader's failed runs: {str(failed)[:400]}")

#!/usr/bin/env python3
"""On a cluster with TLS, the workers' `node` is started again without DELTAFORGE_TLS_PASSWORD. From then on no
version is published, though uploads are accepted and all of Spark's workers are idle. A new leader does not help.
On real hosts, `cluster status` says healthy throughout.

Promise: "An ingest process may be killed at any time", and workers.md, by which small runs are Spark jobs if the
leader reaches no worker.

Trigger: an operator's mistake, such as a rolling upgrade from another shell, or a new keystore with a new
password.

Cause: IngestServer starts its ResidentWorker before its Listener, so a process that cannot start takes tasks for
some seconds, and `node` starts it again and again. Placement.refresh keeps the recorded pairs if it hears any
owner, though none is listed. Each run goes to them, loses its workers, and never turns to Spark.
HealthCheck.isAsked leaves out other machines' ingest processes, and nothing counts them. On loopback, as here,
all are asked.

The control comes last: with no ingest process at all, versions go on.
"""

import contextlib
import glob
import json
import os
import signal
import ssl
import subprocess
import time
import urllib.request

import machines
from common import WORK, broken, build, df, lines, until, verdict
from machines import CONTROL, OPTIONS, WORKERS, healthy, nodes, say, status

PATIENCE = 60
build(
    "Items",
    """record Item(long id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""",
)
df(
    "cluster",
    "new",
    "conf",
    "--control",
    ",".join(CONTROL),
    "--workers",
    ",".join(WORKERS),
    "--pipeline",
    "Items",
    "--jar",
    f"{WORK}/job.jar",
    "--every",
    "now",
    f"--serve-option=--tls-keystore={WORK}/keys/server.p12",
    "--partitions",
    "8",
    *OPTIONS[2:],
)
os.mkdir("keys")
os.environ["DELTAFORGE_TLS_PASSWORD"] = "for-tests"
subprocess.run(
    [
        "keytool",
        "-genkeypair",
        "-keyalg",
        "RSA",
        "-dname",
        "CN=test",
        "-ext",
        f"san=ip:{CONTROL[0]}",
        "-keystore",
        "keys/server.p12",
        "-storepass",
        "for-tests",
    ],
    capture_output=True,
    check=True,
)
TRUST = ssl.create_default_context(
    cadata=subprocess.check_output(
        ["keytool", "-exportcert", "-rfc", "-keystore", "keys/server.p12", "-storepass", "for-tests"], text=True
    )
)


def kill_ingest():
    """Kills the workers' `node` and ingest processes, and leaves their other daemons. All in sight are ours."""
    for host in WORKERS:
        nodes[host].kill(), nodes[host].wait()
    for it in glob.glob("/proc/[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if WORK in (words := open(it).read()) and "Main\0ingest\0" in words:
                os.kill(int(it.split("/")[2]), signal.SIGKILL)


def ask(method, path, body=None):
    try:
        request = urllib.request.Request(f"{server}/v1/{path}", body, method=method)
        return json.load(urllib.request.urlopen(request, timeout=20, context=TRUST))
    except OSError:
        return {}


def publishes(n, seconds=PATIENCE):
    until(lambda: ask("PUT", f"inputs/items/batches/b{n}", lines([dict(id=n)])), 240, 2) or broken("no upload")
    done = until(lambda: ask("GET", "status").get("input_version", 0) >= n, seconds, 1)
    say("batch", n, "is published:", done)
    return done


machines.start()
healthy(240) or broken("the cluster did not start")
server = status()["servers"][0]
publishes(1) and publishes(2) and publishes(3) or broken("no versions with the password")
time.sleep(2)

kill_ingest()
del os.environ["DELTAFORGE_TLS_PASSWORD"]
for host in WORKERS:  # One after the other, as in a rolling restart.
    machines.CONTROL, machines.WORKERS = [], [host]
    machines.start()
    time.sleep(4)
batch, stalled, end = 3, False, time.time() + 60
while not stalled and time.time() < end:
    stalled = not publishes(batch := batch + 1)
failure = str(ask("GET", "status").get("last_failure"))[:200]

# The control.
kill_ingest()
publishes(batch + 1, 150) or broken("no versions without any ingest process either")
verdict(stalled, f"a batch was not published within {PATIENCE} s: {stalled}. The last failure: {failure}")

#!/usr/bin/env python3
"""The launcher now notices a worker that another release has started, but not a server. If the workers are stopped and this release's `cluster up` starts them again,
their executors refuse the old servers. The cluster is called healthy and never publishes, and no message of a command names the releases.
The control comes second, since it needs the same cluster: it restarts all daemons. Needs root and $OLD_C24BA823; about 4 minutes."""
import os, sys
if not os.environ.get("IN_OWN_NAMESPACES"):
    os.environ["IN_OWN_NAMESPACES"] = "1"
    if os.system("unshare --net --mount --pid --fork true"):
        sys.exit(2)
    os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--fork", "--kill-child", "sh", "-c",
                          'ip link set lo up; mount --mkdir -t tmpfs none /tmp/hsperfdata_root; "$@"; exit', "sh", sys.executable, *sys.argv])
from common import *
import time

OLD = os.environ.get("OLD_C24BA823") or broken("set OLD_C24BA823")
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx700m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
SMALL = ["--set", "spark.executor.memory=700m", "--jvm", "server=-Xmx700m -XX:ActiveProcessorCount=3 -XX:TieredStopAtLevel=1", "--jvm", "namenode=-Xmx512m"]
atexit.register(attempt, "cluster", "down", "c")
status = lambda: json.loads(df("cluster", "status", "c", "--json"))

def publishes(command, n):
    subprocess.run([command, "submit", SERVERS, write("p.jsonl", [dict(url=f"http://site{n}.com/", html="hello")])], capture_output=True).returncode and broken("submit")
    try:
        return subprocess.run([command, "run", SERVERS], capture_output=True, timeout=100).returncode == 0
    except subprocess.TimeoutExpired:
        return False

subprocess.run([OLD, "cluster", "up", "c", "--wait", "240", "--partitions", "8", "--workers", "2", "--cores", "1", "--every", "off", *SMALL], capture_output=True).returncode and broken("cluster up")
SERVERS = next(line.split("=", 1)[1].strip("'") for line in df("cluster", "env", "c").splitlines() if "DELTAFORGE_SERVERS" in line)
publishes(OLD, 1) or broken("the previous build did not publish")
for daemon in status()["processes"]:
    if daemon["role"] == "worker":
        os.kill(daemon["pid"], 15)
time.sleep(10)
if attempt("cluster", "up", "c", "--wait", "120").returncode:
    verdict(False, "cluster up refuses the mixture")
works, healthy = publishes(OLD, 2), status()["healthy"]
failure = (json.loads(df("status", SERVERS, "--json")).get("last_failure") or {}).get("message")
df("cluster", "down", "c")
df("cluster", "up", "c", "--wait", "240")
publishes(SCRIPT, 3) or broken("the control did not publish")
verdict(not works and healthy, f"with the old servers: published {works}, healthy {healthy}. {failure}")

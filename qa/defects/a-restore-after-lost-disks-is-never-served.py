#!/usr/bin/env python3
"""All three workers lose their disks, so the store's files are gone, and the operator restores a backup by the runbook. Before the first server starts on the
restored store, the launcher reads the old one's batches. Blocks without a replica count as an outage, so it waits for ever, and the restore never ends.
The control is a restore with the disks intact. Needs root; runs in namespaces of its own."""
import os, sys
if "PRIVATE_NETWORK" not in os.environ:
    os.environ["PRIVATE_NETWORK"] = "1"
    if os.system("unshare --net --mount --pid --fork true"):
        sys.exit(2)
    os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--fork", "--kill-child", "sh", "-c", 'ip link set lo up; "$@"; exit', "sh", sys.executable, *sys.argv])
from common import *
import re, threading, time, urllib.request

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:-UsePerfData"
SMALL = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:-UsePerfData"
CONTROL, WORKERS = [f"127.0.2.{i}" for i in (1, 2, 3)], [f"127.0.1.{i}" for i in (1, 2, 3)]
OPTIONS = ["--partitions", "2", "--jvm", f"server=-Xmx700m {SMALL}", "--jvm", f"namenode=-Xmx400m {SMALL}", "--set", "spark.executor.memory=700m"]
nodes = {}
began = time.time()
say = lambda *what: print(f"{time.time() - began:4.0f}s", *what, flush=True)
status = lambda: json.loads(df("cluster", "status", "conf", "--json"))


def start(hosts=CONTROL + WORKERS, script=SCRIPT, env=None):
    for host in hosts:
        log = open(f"node-{host}.log", "a")
        nodes[host] = subprocess.Popen([script, "node", "conf/cluster.toml", "--dir", host, "--host", host], stdout=log, stderr=log, env=env)


def stop(hosts=None):
    ending = [nodes.pop(host) for host in hosts or list(nodes)]
    for node in ending:
        node.terminate()
    for node in ending:
        node.wait()


def healthy(seconds=150):
    end = time.time() + seconds
    while not (now := status())["healthy"] and time.time() < end:
        time.sleep(2)
    now["healthy"] or say(now["problems"])
    return now["healthy"]


def http(method, url, body=None, timeout=60):
    try:
        return 200, json.loads(urllib.request.urlopen(urllib.request.Request(url, body, method=method), timeout=timeout).read())
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode()[:400]
    except Exception as e:
        return 0, str(e)


atexit.register(stop)
df("cluster", "new", "conf", "--control", ",".join(CONTROL), "--workers", ",".join(WORKERS), "--every", "off", "--set", "dfs.namenode.safemode.threshold-pct=0", *OPTIONS)
start()
healthy() or broken("the cluster did not start")
os.environ["HADOOP_CONF_DIR"] = json.loads(df("cluster", "env", "conf", "--json"))["HADOOP_CONF_DIR"]
df("submit", ",".join(status()["servers"]), write("a.jsonl", [{"url": "http://a.com/", "html": "x"}]))
df("backup", "hdfs://deltaforge/store", "monday")


def restore(name):
    df("backup", "monday", f"hdfs://deltaforge/{name}")
    lines = [line for line in open("conf/cluster.toml") if not line.startswith("store")]
    open("conf/cluster.toml", "w").writelines([f'store = "{name}"\n'] + lines)
    stop()
    start()
    return healthy(120)


restore("first") or broken("the control")
say("the control is served")
stop()
for host in WORKERS:
    shutil.rmtree(host)
start()
end = time.time() + 90
while status()["live_datanodes"] < 3 and time.time() < end:
    time.sleep(2)
served = restore("second")
served or os.system("tail -n 2 node-127.0.2.1.log; grep -a Exception 127.0.2.1/logs/server-1.log | tail -n 3 | cut -c1-300")
verdict(not served, "the restored store is " + ("served" if served else "still not served after two minutes"))

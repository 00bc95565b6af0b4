#!/usr/bin/env python3
"""A cluster is lost, and its backup is restored onto a new one. HDFS comes only with `node`, which also makes an empty store and serves it, even under the name that
the runbook gives to the restored one. Readers get empty tables, a producer's retry is acknowledged and then left behind, and version 1 names two versions.
The control is the restored store, which must have the backup's rows. Needs root; runs in namespaces of its own."""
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
page = lambda name: {"url": f"http://{name}.com/", "html": name}
domains = lambda target: sorted(row["domain"] for row in rows(target, "domains"))
df("init", "lost", "--pipeline", "webindex", "--partitions", "2")
for name in "ab":
    df("submit", "lost", write("page.jsonl", [page(name)])), df("run", "lost")
df("backup", "lost", "monday")


def describe(name):
    lines = [line for line in open("conf/cluster.toml") if not line.startswith("store")]
    open("conf/cluster.toml", "w").writelines([f'store = "{name}"\n'] + lines)


df("cluster", "new", "conf", "--control", ",".join(CONTROL), "--workers", ",".join(WORKERS), "--every", "now", *OPTIONS)
describe("restored")
start()
end = time.time() + 120
while status()["live_datanodes"] < 3:
    time.time() < end or broken("HDFS did not start")
    time.sleep(2)
os.environ["HADOOP_CONF_DIR"] = json.loads(df("cluster", "env", "conf", "--json"))["HADOOP_CONF_DIR"]
SERVERS = status()["servers"]
TARGET = ",".join(SERVERS)
healthy(45)
accepted = http("PUT", f"{SERVERS[0]}/v1/inputs/crawl/batches/retried", json.dumps(page("c")).encode(), 20)[0] == 200
served = None
if accepted:
    df("run", TARGET)
    served = domains(TARGET)
    say("before the restore, the cluster is healthy, acknowledges a batch, and its version 1 has", served)

restore = attempt("backup", "monday", "hdfs://deltaforge/restored")
if restore.returncode:
    say(restore.stderr.strip())
    df("backup", "monday", "hdfs://deltaforge/further")
    describe("further")
    stop()
    start()
healthy(120) or broken("the restored store is not served")
df("run", TARGET)
now = domains(TARGET)
{"a.com", "b.com"} <= set(now) or broken("the control", now)
if accepted:
    follower = set(served)
    for change in map(json.loads, attempt("changes", TARGET, "domains", "--from", "1").stdout.splitlines()):
        (follower.add if change["op"] == "+" else follower.discard)(change["row"]["domain"])
    say("the restored store has", now, "and a follower of version 1 has", sorted(follower))
verdict(accepted, f"an empty store was served, and its acknowledged batch is {'there' if 'c.com' in now else 'gone'}" if accepted else "no server started before the restore")

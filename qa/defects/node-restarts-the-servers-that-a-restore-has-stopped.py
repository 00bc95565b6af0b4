#!/usr/bin/env python3
"""The runbook's restore, on a cluster that `node` runs. Step 1 stops the servers, by SIGTERM as the runbook's table says. But `node` starts them again within
seconds, and it cannot be stopped itself, since steps 2 and 3 need HDFS. So a producer that goes on trying gets 200 from the old store, and step 4 then
leaves those batches behind without a word. The control is the same restore with a producer that rests. Needs root; runs in namespaces of its own."""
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
df("cluster", "new", "conf", "--control", ",".join(CONTROL), "--workers", ",".join(WORKERS), "--every", "off", *OPTIONS)
start()
healthy() or broken("the cluster did not start")
SERVERS = status()["servers"]
os.environ["HADOOP_CONF_DIR"] = json.loads(df("cluster", "env", "conf", "--json"))["HADOOP_CONF_DIR"]
page = lambda id: {"url": f"http://{id}.com/", "html": "x"}
acknowledged = []


def send():
    """The producer's next batch. It keeps its id until it is acknowledged."""
    id = f"b{len(acknowledged)}"
    if any(http("PUT", f"{server}/v1/inputs/crawl/batches/{id}", json.dumps(page(id)).encode(), 10)[0] == 200 for server in SERVERS):
        acknowledged.append(id)


def restore(old, new, producer_works):
    """Returns the acknowledged batches that the restored store lacks."""
    send()
    df("backup", f"hdfs://deltaforge/{old}", f"backup-of-{old}")
    in_backup = len(acknowledged)
    send()
    servers = [it["pid"] for host in CONTROL for it in json.loads(df("cluster", "status", host, "--json"))["processes"] if it["role"] == "server" and it["host"] == host]
    for pid in servers:
        os.kill(pid, 15)
    while any(os.path.exists(f"/proc/{pid}") for pid in servers):
        time.sleep(.1)
    done = threading.Event()

    def produce():
        while producer_works and not done.wait(2):
            send()
    producer = threading.Thread(target=produce, daemon=True)
    producer.start()
    df("backup", f"backup-of-{old}", f"hdfs://deltaforge/{new}")
    for id in acknowledged[in_backup:]:
        df("submit", f"hdfs://deltaforge/{new}", write(f"{id}.jsonl", [page(id)]), "--id", id)
    time.sleep(15)  # The operator edits cluster.toml on every machine.
    lines = [line for line in open("conf/cluster.toml") if not line.startswith("store")]
    open("conf/cluster.toml", "w").writelines([f'store = "{new}"\n'] + lines)
    stop()
    done.set()
    producer.join()
    start()
    if not healthy(80):
        return None
    kept = {it["id"] for it in json.loads(df("batches", ",".join(SERVERS), "--limit", "1000", "--json"))["batches"]}
    return [id for id in acknowledged if id not in kept]


restore("store", "first", False) == [] or broken("the control")
lost = restore("first", "second", True)
verdict(bool(lost), "the cluster does not serve the restored store" if lost is None else f"the cluster is healthy, and lacks these acknowledged batches: {lost}")

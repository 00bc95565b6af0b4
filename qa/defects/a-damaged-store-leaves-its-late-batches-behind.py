#!/usr/bin/env python3
"""The store is restored because an entry of its log of versions is lost, which no backup has. Its servers still accept batches, and one gets in during the restore.
The runbook says that step 4 finds such batches. But that check also reads the versions, meets the damage, and then only warns and serves the restored store.
The control is the same restore without the damage, which is held back. Needs root; runs in namespaces of its own."""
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
SERVERS = ",".join(status()["servers"])
os.environ["HADOOP_CONF_DIR"] = json.loads(df("cluster", "env", "conf", "--json"))["HADOOP_CONF_DIR"]
submit = lambda target, id: attempt("submit", target, write(f"{id}.jsonl", [{"url": f"http://{id}.com/", "html": "x"}]), "--id", id).returncode == 0


def loses_a_late_batch(old, new, is_damaged):
    df("backup", f"hdfs://deltaforge/{old}", f"backup-of-{old}")
    ids = [f"{new}-{i}" for i in (1, 2)] if is_damaged else []
    for id in ids:
        submit(SERVERS, id) and df("run", SERVERS) or broken("no version")
    if is_damaged:
        namenodes = [it for host in CONTROL for it in json.loads(df("cluster", "status", host, "--json"))["processes"] if it["role"] == "namenode"]
        answers = [http("DELETE", f"http://{it['host']}:{it['ports']['http']}/webhdfs/v1/{old}/logs/versions/0/1?op=DELETE&user.name=deltaforge") for it in namenodes]
        (200, {"boolean": True}) in answers or broken("cannot damage the store", answers)
    df("backup", f"backup-of-{old}", f"hdfs://deltaforge/{new}")
    all(submit(f"hdfs://deltaforge/{new}", id) for id in ids) or broken("the replay")
    if not submit(SERVERS, f"{new}-late"):
        return False
    lines = [line for line in open("conf/cluster.toml") if not line.startswith("store")]
    open("conf/cluster.toml", "w").writelines([f'store = "{new}"\n'] + lines)
    stop()
    start()
    if healthy(60):
        return f"{new}-late" not in df("batches", SERVERS)
    submit(f"hdfs://deltaforge/{new}", f"{new}-late") and (is_damaged or healthy(90)) or broken("the servers never start")
    return False


loses_a_late_batch("store", "first", False) and broken("the control")
say("the control was held back")
lost = loses_a_late_batch("first", "second", True)
os.system("grep -ah 'cannot be compared' */logs/server-*.log | tail -n 1")
verdict(lost, "the cluster is healthy, and lacks an acknowledged batch" if lost else "no acknowledged batch was left behind")

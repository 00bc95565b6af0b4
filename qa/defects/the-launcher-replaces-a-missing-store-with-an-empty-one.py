#!/usr/bin/env python3
"""Somebody deletes the cluster's store from HDFS, or moves a damaged one aside. The launcher then makes a new, empty store under that name, although HDFS records
that the cluster has served one. The cluster is healthy, readers get empty tables and version numbers for a second time, and producers are acknowledged.
The control is the same restart of the servers with the store in its place. Needs root; runs in namespaces of its own."""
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
here = lambda role: [it for host in CONTROL for it in json.loads(df("cluster", "status", host, "--json"))["processes"] if it["role"] == role and it["host"] == host]


def publish(id):
    if attempt("submit", ",".join(SERVERS), write(f"{id}.jsonl", [{"url": f"http://{id}.com/", "html": "x"}]), "--id", id).returncode == 0:
        done = attempt("run", ",".join(SERVERS), "--json")
        return done.returncode == 0 and (json.loads(done.stdout)["version"], sorted(row["domain"] for row in rows(",".join(SERVERS), "domains")))


def restart_servers():
    for server in here("server"):
        os.kill(server["pid"], 15)
    time.sleep(3)
    return healthy(70)


publish("a") and restart_servers() or broken("the first version")
(control := publish("b")) == (2, ["a.com", "b.com"]) or broken("the control", control)
moves = [http("PUT", f"http://{it['host']}:{it['ports']['http']}/webhdfs/v1/store?op=RENAME&destination=/aside&user.name=deltaforge") for it in here("namenode")]
(200, {"boolean": True}) in moves or broken("cannot move the store", moves)
time.sleep(10)
say("before any restart:", http("GET", SERVERS[0] + "/v1/status", timeout=20))
after = restart_servers() and publish("c")
verdict(bool(after) and "a.com" not in after[1], f"after version 2 with two domains, the healthy cluster published {after}" if after else "the cluster waits for its store")

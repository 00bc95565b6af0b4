#!/usr/bin/env python3
"""Somebody deletes the cluster's store from HDFS, or moves a damaged one aside. The launcher then makes a new, empty store under that name, although HDFS records
that the cluster has served one. The cluster is healthy, readers get empty tables and version numbers for a second time, and producers are acknowledged.
The control is the same restart of the servers with the store in its place. Needs root; runs in namespaces of its own."""
from common import *
from machines import *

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

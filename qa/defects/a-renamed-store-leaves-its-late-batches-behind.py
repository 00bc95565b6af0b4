#!/usr/bin/env python3
"""The old store accepts a batch during a restore, and is then renamed, to mark it as given up. The launcher looks for it only under its old name, and serves
the restored store without that batch. In the control the old store keeps its name. Needs root; runs in namespaces of its own."""
import os, sys
if "PRIVATE_NETWORK" not in os.environ:
    os.environ["PRIVATE_NETWORK"] = "1"
    if os.system("unshare --net --mount --pid --fork true"):
        sys.exit(2)
    os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--fork", "--kill-child", "sh", "-c", 'ip link set lo up; "$@"; exit', "sh", sys.executable, *sys.argv])
from common import *
import time, urllib.request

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


atexit.register(stop)
job = lambda tag: build("Items", f"""record Item(String id) {{}} record Row(String id, String tag) {{}}
  public void define(Pipeline p) {{ p.output("items", p.input(Input.of("items", Item.class, "id")).map(Row.class, it -> new Row(it.id(), "{tag}")), "id"); }}""", f"{WORK}/{tag}.jar")
df("cluster", "new", "conf", "--control", ",".join(CONTROL), "--workers", ",".join(WORKERS), "--every", "off", "--pipeline", "Items", "--jar", job("old"), *OPTIONS)
start()
healthy() or broken("the cluster did not start")
SERVERS = ",".join(status()["servers"])
os.environ["HADOOP_CONF_DIR"] = json.loads(df("cluster", "env", "conf", "--json"))["HADOOP_CONF_DIR"]
url = lambda store: f"hdfs://deltaforge/{store}"
submit = lambda target, id: df("submit", target, write(f"{id}.jsonl", [dict(id=id)]), "--id", id)


def switch(store):
    """Step 4 of the restore."""
    lines = [line for line in open("conf/cluster.toml") if not line.startswith("store")]
    open("conf/cluster.toml", "w").writelines([f'store = "{store}"\n'] + lines)
    stop()
    start()


def rename(old, new):
    active = next(it for host in CONTROL for it in json.loads(df("cluster", "status", host, "--json"))["processes"]
                  if it["role"] == "namenode" and it["host"] == host and it["state"] == "active")
    address = f"http://{active['host']}:{active['ports']['http']}/webhdfs/v1/{old}?op=RENAME&destination=/{new}&user.name=deltaforge"
    b"true" in urllib.request.urlopen(urllib.request.Request(address, method="PUT")).read() or broken("the rename")


def is_named(id):
    return any(id in open(path, errors="replace").read() for host in CONTROL for path in glob.glob(f"{host}/logs/server*"))


def restore(old, new, renames):
    """Returns whether the cluster serves the late batch, once the operator has submitted what the logs name."""
    df("backup", url(old), url(new))
    late = f"late-in-{old}"
    submit(SERVERS, late)
    renames and rename(old, "given-up")
    switch(new)
    end = time.time() + 150
    while not status()["healthy"] and time.time() < end:
        if is_named(f"[{late}"):
            submit(url(new), late)
            break
        time.sleep(2)
    healthy() or broken("the restored store is not served")
    return late in {it["id"] for it in json.loads(df("batches", SERVERS, "--json"))["batches"]}


restore("store", "first", False) or broken("the control")
is_served = restore("first", "second", True)
verdict(not is_served, "the late batch is served" if is_served else "the cluster is healthy, and lacks a batch that was acknowledged during the restore")

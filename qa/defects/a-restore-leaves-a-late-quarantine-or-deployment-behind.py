#!/usr/bin/env python3
"""`node` keeps the servers up during a restore, and the old store acknowledges a quarantine and a deployment after the copy was begun. The launcher compares
only changes and snapshots, so it serves the restored store without a word: the record is back, and so is the old job. In the control both come before the
copy. Needs root; runs in namespaces of its own."""
import os, sys
if "PRIVATE_NETWORK" not in os.environ:
    os.environ["PRIVATE_NETWORK"] = "1"
    if os.system("unshare --net --mount --pid --fork true"):
        sys.exit(2)
    os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--fork", "--kill-child", "sh", "-c", 'ip link set lo up; "$@"; exit', "sh", sys.executable, *sys.argv])
from common import *
import time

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


def restore(old, new, is_late):
    """Returns what the restored store has undone, or nothing if it is not served."""
    def operate():
        df("quarantine", SERVERS, new, "--id", f"without-{new}")
        df("deploy", url(old), "--jar", job(new))
        end = time.time() + 90
        while df("run", SERVERS) and {row["tag"] for row in rows(SERVERS, "items")} != {new}:
            time.time() < end or broken("the job did not go live")
            time.sleep(1)

    is_late or operate()
    df("backup", url(old), f"backup-of-{old}")
    df("backup", f"backup-of-{old}", url(new))
    is_late and operate()
    say("the old store serves", rows(SERVERS, "items"))
    switch(new)
    if not healthy(80):
        return None
    df("run", SERVERS)
    now = rows(SERVERS, "items")
    say("the restored one serves", now)
    return ["the quarantine"] * any(row["id"] == new for row in now) + ["the deployment"] * any(row["tag"] != new for row in now)


for id in ("kept", "first", "second"):
    submit(SERVERS, id)
df("run", SERVERS)
restore("store", "first", False) == [] or broken("the control")
lost = restore("first", "second", True)
verdict(bool(lost), "the cluster does not serve the restored store" if lost is None else f"the cluster is healthy, and lacks {lost}")

#!/usr/bin/env python3
"""During a restore the old store accepts a bad batch, and then the rollback that undoes it. The launcher names only the batch, and starts the servers as soon
as the operator has submitted that, so the cluster serves the mistake. The operator here repeats whatever the logs name, and only that. In the control the same
two come before the restore, and are repeated in step 3. Needs root; runs in namespaces of its own."""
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


published = lambda target: json.loads(df("run", target, "--json"))["version"]


def mistake(target, id, is_undone=True):
    good = published(target)
    submit(target, id)
    if is_undone:
        df("rollback", target, "--to", str(good), "--confirm", "--id", f"undo-{id}")


def is_named(id):
    return any(id in open(path, errors="replace").read() for host in CONTROL for path in glob.glob(f"{host}/**/*", recursive=True)
               if "log" in path and "server" in path and os.path.isfile(path))


def restore(old, new, is_late):
    """Returns the ids that the cluster serves afterwards, or nothing if it does not start."""
    bad = f"mistake-in-{old}"
    df("backup", url(old), f"backup-of-{old}")
    is_late or mistake(SERVERS, bad)
    df("backup", f"backup-of-{old}", url(new))
    mistake(SERVERS if is_late else url(new), bad)
    published(SERVERS)
    [row["id"] for row in rows(SERVERS, "items")] == ["good"] or broken("the rollback did not work")
    switch(new)
    end = time.time() + 100
    while is_late and not status()["healthy"] and time.time() < end:
        if is_named(f"[{bad}"):
            is_undone = is_named(f", undo-{bad}")
            say("the logs name the batch", "and its rollback" if is_undone else "alone")
            mistake(url(new), bad, is_undone)
            break
        time.sleep(2)
    if not healthy(80):
        return None
    published(SERVERS)
    return [row["id"] for row in rows(SERVERS, "items")]


submit(SERVERS, "good")
restore("store", "first", False) == ["good"] or broken("the control")
say("the control held")
ids = restore("first", "second", True)
verdict(ids not in (None, ["good"]), "the cluster does not serve the restored store" if ids is None else f"the old store served ['good'], and the restored one serves {ids}")

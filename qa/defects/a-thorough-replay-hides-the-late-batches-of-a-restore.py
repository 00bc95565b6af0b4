#!/usr/bin/env python3
"""The launcher takes the oldest time of six folders for the beginning of a restore. Step 3 can change all six: by a deployment, a batch from the inbox, and a run,
whose clean-up archives ids. A batch that the old store accepted after step 2 then looks early, and the cluster serves without it. The control is the
same restore with that batch sent from a local file. Needs root; runs in namespaces of its own."""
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


HOME = os.path.dirname(SCRIPT)
LIB = next(lib for lib in (f"{HOME}/lib", f"{HOME}/dist/target/deltaforge/lib") if os.path.isdir(f"{lib}/hdfs"))


def from_inbox(store, id):
    path = f"{url(store)}/inbox/{id}.jsonl"
    subprocess.run(["java", "-Xmx300m", "-cp", f"{os.environ['HADOOP_CONF_DIR']}:{LIB}/hdfs/*:{LIB}/core/*:{LIB}/shaded/*:{LIB}/spark/*",
                    "org.apache.hadoop.fs.FsShell", "-put", write(f"{id}.jsonl", [dict(id=id)]), path], capture_output=True).returncode and broken("the put")
    df("submit", url(store), path, "--id", id)


def is_named(id):
    return any(id in open(path, errors="replace").read() for host in CONTROL for path in glob.glob(f"{host}/**/*", recursive=True)
               if "log" in path and "server" in path and os.path.isfile(path))


def restore(old, new, uses_inbox):
    """Returns whether the cluster serves the late batch, once the operator has submitted what the logs name."""
    for id in (f"{old}-{i}" for i in range(40)):
        urllib.request.urlopen(urllib.request.Request(f"{SERVERS.split(',')[0]}/v1/inputs/items/batches/{id}", json.dumps(dict(id=id)).encode(), method="PUT"))
    df("backup", url(old), f"backup-of-{old}")
    df("deploy", url(old), "--jar", job(new))
    from_inbox(old, f"large-{old}")

    df("backup", f"backup-of-{old}", url(new))
    late = f"late-in-{old}"
    submit(SERVERS, late)
    df("deploy", url(new), "--jar", f"{WORK}/{new}.jar")
    from_inbox(new, f"large-{old}") if uses_inbox else submit(url(new), f"large-{old}")
    df("run", url(new))
    switch(new)
    end = time.time() + 100
    while not status()["healthy"] and time.time() < end:
        if is_named(f"[{late}"):
            say("the logs name", late)
            submit(url(new), late)
            break
        time.sleep(2)
    if not healthy(80):
        return None
    return late in {it["id"] for it in json.loads(df("batches", SERVERS, "--limit", "1000", "--json"))["batches"]}


restore("store", "first", False) or broken("the control")
say("the control held")
is_served = restore("first", "second", True)
verdict(is_served is False, {None: "the cluster does not serve the restored store", True: "the late batch is served",
                             False: "the cluster is healthy, and lacks a batch that was acknowledged after step 2"}[is_served])

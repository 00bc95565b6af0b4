#!/usr/bin/env python3
"""After the backup, job GOOD and then job BAD were deployed. The restore replays both. Meanwhile the old store accepts a deploy of GOOD again, the way back from BAD.
The servers should wait and name it. They start, and serve BAD's tables. In the control the late job is a third one. Needs root; runs in namespaces of its own."""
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
job = lambda tag, poison="": build("Items", f"""record Item(String id) {{}} record Row(String id, String tag) {{}}
  public void define(Pipeline p) {{ p.output("items", p.input(Input.of("items", Item.class, "id")).map(Row.class, it -> {{
    if (it.id().equals("{poison}")) throw new IllegalStateException("poison"); return new Row(it.id(), "{tag}"); }}), "id"); }}""", f"{WORK}/{tag}.jar")
df("cluster", "new", "conf", "--control", ",".join(CONTROL), "--workers", ",".join(WORKERS), "--every", "off", "--pipeline", "Items", "--jar", job("first", "bad"), *OPTIONS)
start()
healthy(240) or broken("the cluster did not start")
SERVERS = ",".join(status()["servers"])
os.environ["HADOOP_CONF_DIR"] = json.loads(df("cluster", "env", "conf", "--json"))["HADOOP_CONF_DIR"]
url = lambda store: f"hdfs://deltaforge/{store}"
submit = lambda target, id: df("submit", target, write(f"{id}.jsonl", [dict(id=id)]), "--id", id)
deploy = lambda target, jar: df("deploy", target, "--pipeline", "Items", "--jar", jar)


def serves(store):
    """Step 4 of the restore."""
    lines = [line for line in open("conf/cluster.toml") if not line.startswith("store")]
    open("conf/cluster.toml", "w").writelines([f'store = "{store}"\n'] + lines)
    stop()
    start()
    end = time.time() + 200
    while not status()["healthy"]:
        time.time() < end or broken("neither served nor refused")
        named = [line.strip() for host in CONTROL for path in glob.glob(f"{host}/logs/server*") for line in open(path, errors="replace") if f"/{store} lacks" in line]
        if named:
            say(named[0])
            return healthy(3)
        time.sleep(2)
    return True


def trial(old, new, goes_back):
    """Returns whether the servers started without the late deployment."""
    df("backup", url(old), f"{WORK}/backup-{new}")
    good, bad = job(f"good-{new}"), job(f"bad-{new}")
    for jar in (good, bad):
        deploy(url(old), jar), df("run", url(old))
    df("backup", f"{WORK}/backup-{new}", url(new))
    for jar in (good, bad):
        deploy(url(new), jar), df("run", url(new))
    late = good if goes_back else job(f"third-{new}")
    deploy(url(old), late)
    if not serves(new):
        deploy(url(new), late)
        healthy() or broken("not served after the repeat")
        df("run", url(new))
        return False
    df("run", url(new)), df("run", url(new))
    say(new, "is served with", rows(SERVERS, "items"))
    return rows(SERVERS, "items")[0]["tag"] != f"good-{new}"


submit(SERVERS, "a"), df("run", url("store"))
trial("store", "control", False) and broken("the control")
say("the control waited")
lost = trial("control", "trial", True)
if lost and os.environ.get("TWICE"):
    say("again:", trial("trial", "again", True))
verdict(lost, "the servers started without the deployment that the old store had accepted, and serve the job that it replaced" if lost else "the servers waited")

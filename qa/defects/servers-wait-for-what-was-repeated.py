#!/usr/bin/env python3
"""The operator repeats on NEW all that the old store took during a restore, and the servers still wait. Two cases, each on its own restore:
`deploy`: the late deployment is repeated and made live, and a newer job is then deployed on NEW. `release`: the late batch is a release of a record that a run had
quarantined by itself, which NEW refuses. In the control the late deployment is repeated and nothing more. CASES chooses. Needs root; runs in namespaces of its own."""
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
            return healthy(15)
        time.sleep(2)
    return True


def late_deployment(old, new, tag, newer=None):
    df("backup", url(old), url(new))
    jar = job(tag, "bad")
    deploy(url(old), jar)
    deploy(url(new), jar), df("run", url(new))
    newer and deploy(url(new), job(newer, "bad"))
    return serves(new)


def late_release(old, new):
    df("run", url(old))
    df("backup", url(old), url(new))
    submit(url(old), "bad"), df("run", url(old), "--on-poison", "quarantine")
    fixed = job("fixed")
    deploy(url(old), fixed), df("run", url(old))
    df("release", url(old), "bad", "--id", "let-it-in")
    submit(url(new), "bad"), deploy(url(new), fixed), df("run", url(new))
    again = attempt("release", url(new), "bad", "--id", "let-it-in")
    say("the repeat of the release:", again.returncode, again.stderr.strip())
    return serves(new)


submit(SERVERS, "a"), df("run", url("store"))
CASES = os.environ.get("CASES", "control,deploy,release").split(",")
current, stuck = "store", []
if "control" in CASES:
    late_deployment(current, "control", "second") or broken("the control")
    say("the control is served")
    current = "control"
if "deploy" in CASES:
    if not late_deployment(current, "deployed", "third", "fourth"):
        stuck.append("deploy")
    current = "deployed"
if "release" in CASES:
    if not late_release(current, "released"):
        stuck.append("release")
verdict(stuck, f"all was repeated, and the servers wait in these cases: {stuck}")

#!/usr/bin/env python3
"""A cluster was restored from /store to /restored, and the dead /store was deleted. The next restore goes to the free name /store. One server restarts
between the copy and the switch (a crash, or a machine with its old cluster.toml that comes up first). It puts the quota that fences replaced stores on the
new copy, since the claim is looked up by path. Nothing ever lifts it. After the switch `cluster status` is healthy, but no batch is accepted, and /restored
is fenced too. The control is the first restore, with the same restart. Needs root; runs in namespaces of its own."""
from common import *
import re, time, urllib.request

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:-UsePerfData"
SMALL = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
atexit.register(lambda: attempt("cluster", "down", "c"))
up = lambda *options: attempt("cluster", "up", "c", "--json", "--wait", "200", *options)
status = lambda: json.loads(df("cluster", "status", "c", "--json"))
first = up("--partitions", "2", "--every", "off", "--jvm", f"server=-Xmx700m {SMALL}", "--jvm", f"namenode=-Xmx400m {SMALL}", "--set", "spark.executor.memory=700m")
first.returncode and broken(first.stderr)
os.environ["HADOOP_CONF_DIR"] = json.loads(df("cluster", "env", "c", "--json"))["HADOOP_CONF_DIR"]
SERVER = status()["servers"][0]


def kill(*names):
    for process in status()["processes"]:
        if process["name"] in names:
            os.kill(process["pid"], 9)
    time.sleep(1)


def put(id):
    try:
        return urllib.request.urlopen(urllib.request.Request(f"{SERVER}/v1/inputs/crawl/batches/{id}", b'{"url": "http://a.com/", "html": "x"}', method="PUT"), timeout=60).status, ""
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode()[:400]


def restore(name, old):
    """Returns None if it was refused."""
    if attempt("restore", "monday", f"hdfs://deltaforge/{name}", "--catch-up-from", f"hdfs://deltaforge/{old}").returncode:
        return None
    kill("server-2")
    up().returncode and broken("the server did not come back")
    lines = [line for line in open("c/cluster.toml") if not line.startswith("store")]
    open("c/cluster.toml", "w").writelines([f'store = "{name}"\n'] + lines)
    df("cluster", "down", "c")
    if up().returncode:
        return None
    for _ in range(5):
        if (answer := put(f"after-{name}"))[0] == 200:
            break
        time.sleep(3)
    return answer


put("before")[0] == 200 or broken("no batch", put("before"))
df("backup", "hdfs://deltaforge/store", "monday")
(restore("restored", "store") or [0])[0] == 200 or broken("the control")
print("backup of the replaced store exits", attempt("backup", "hdfs://deltaforge/store", "old").returncode, flush=True)
deleted = False
for file in glob.glob("c/**/hdfs-site.xml", recursive=True):
    for address in re.findall(r"dfs.namenode.http-address[^<]*</name>\s*<value>([^<]+)", open(file).read()):
        try:
            deleted = deleted or b"true" in urllib.request.urlopen(urllib.request.Request(f"http://{address}/webhdfs/v1/store?op=DELETE&recursive=true&user.name=deltaforge", method="DELETE")).read()
        except OSError:
            pass
deleted or broken("cannot delete the old store")
answer = restore("store", "restored")
verdict(bool(answer) and answer[0] != 200, f"after the second restore, healthy is {status()['healthy']} and a batch gets {answer}")

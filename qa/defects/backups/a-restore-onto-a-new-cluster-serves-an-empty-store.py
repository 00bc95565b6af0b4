#!/usr/bin/env python3
"""A cluster is lost, and its backup is restored onto a new one. HDFS comes only with `node`, which also makes an empty store and serves it, even under the name that
the runbook gives to the restored one. Readers get empty tables, a producer's retry is acknowledged and then left behind, and version 1 names two versions.
The control is the restored store, which must have the backup's rows. Needs root; runs in namespaces of its own."""
from common import *
from machines import *

page = lambda name: {"url": f"http://{name}.com/", "html": name}
domains = lambda target: sorted(row["domain"] for row in rows(target, "domains"))
df("init", "lost", "--pipeline", "webindex", "--partitions", "2")
for name in "ab":
    df("submit", "lost", write("page.jsonl", [page(name)])), df("run", "lost")
df("backup", "lost", "monday")

df("cluster", "new", "conf", "--control", ",".join(CONTROL), "--workers", ",".join(WORKERS), "--every", "now", *OPTIONS)
name_store("restored")
start()
end = time.time() + 120
while status()["live_datanodes"] < 3:
    time.time() < end or broken("HDFS did not start")
    time.sleep(2)
os.environ["HADOOP_CONF_DIR"] = json.loads(df("cluster", "env", "conf", "--json"))["HADOOP_CONF_DIR"]
SERVERS = status()["servers"]
TARGET = ",".join(SERVERS)
healthy(45)
accepted = http("PUT", f"{SERVERS[0]}/v1/inputs/crawl/batches/retried", json.dumps(page("c")).encode(), 20)[0] == 200
served = None
if accepted:
    df("run", TARGET)
    served = domains(TARGET)
    say("before the restore, the cluster is healthy, acknowledges a batch, and its version 1 has", served)

restore = attempt("restore", "monday", "hdfs://deltaforge/restored", "--no-catch-up")
if restore.returncode:
    say(restore.stderr.strip())
    df("restore", "monday", "hdfs://deltaforge/further", "--no-catch-up")
    name_store("further")
    stop()
    start()
healthy(120) or broken("the restored store is not served")
df("run", TARGET)
now = domains(TARGET)
{"a.com", "b.com"} <= set(now) or broken("the control", now)
if accepted:
    follower = set(served)
    for change in map(json.loads, attempt("changes", TARGET, "domains", "--from", "1").stdout.splitlines()):
        (follower.add if change["op"] == "+" else follower.discard)(change["row"]["domain"])
    say("the restored store has", now, "and a follower of version 1 has", sorted(follower))
verdict(accepted, f"an empty store was served, and its acknowledged batch is {'there' if 'c.com' in now else 'gone'}" if accepted else "no server started before the restore")

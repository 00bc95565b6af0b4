#!/usr/bin/env python3
"""All three workers lose their disks, so the store's files are gone, and the operator restores a backup by the runbook. Before the first server starts on the
restored store, the launcher reads the old one's batches. Blocks without a replica count as an outage, so it waits for ever, and the restore never ends.
The control is a restore with the disks intact. Needs root; runs in namespaces of its own."""
from common import *
from machines import *

df("cluster", "new", "conf", "--control", ",".join(CONTROL), "--workers", ",".join(WORKERS), "--every", "off", "--set", "dfs.namenode.safemode.threshold-pct=0", *OPTIONS)
start()
healthy() or broken("the cluster did not start")
os.environ["HADOOP_CONF_DIR"] = json.loads(df("cluster", "env", "conf", "--json"))["HADOOP_CONF_DIR"]
df("submit", ",".join(status()["servers"]), write("a.jsonl", [{"url": "http://a.com/", "html": "x"}]))
df("backup", "hdfs://deltaforge/store", "monday")


def restore(name, *options):
    df("restore", "monday", f"hdfs://deltaforge/{name}", *options)
    name_store(name)
    stop()
    start()
    return healthy(120)


restore("first", "--catch-up-from", "hdfs://deltaforge/store") or broken("the control")
say("the control is served")
stop()
for host in WORKERS:
    shutil.rmtree(host)
start()
end = time.time() + 90
while status()["live_datanodes"] < 3 and time.time() < end:
    time.sleep(2)
served = restore("second", "--no-catch-up")
served or os.system("tail -n 2 node-127.0.2.1.log; grep -a Exception 127.0.2.1/logs/server-1.log | tail -n 3 | cut -c1-300")
verdict(not served, "the restored store is " + ("served" if served else "still not served after two minutes"))

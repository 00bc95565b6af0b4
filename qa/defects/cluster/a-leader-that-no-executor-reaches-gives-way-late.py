#!/usr/bin/env python3
"""The leader still reaches ZooKeeper and HDFS, but no executor reaches it: packets to its Spark ports are dropped. The other two servers are healthy.
Nothing is published for about 70 s, against the 60 s that are promised after one daemon's fault. The control freezes the leader altogether. Needs root and nft."""
from common import *
import http.client, signal, time, urllib.parse
from network_lib import call, daemons, nft, up

import re

LIMIT, PATIENCE = 60, 240
# Every run is made of Spark's jobs, and each leader starts its application at once.
ON_SPARK = "--set", "spark.deltaforge.workers=executors", "--set", "spark.deltaforge.preferredWorkers.runBytes=1"
STORE, SERVERS = up("--workers", "3", "--every", "now", "--partitions", "4", *ON_SPARK)


def publish(name, servers):
    """Returns how long a batch took to be published, or None."""
    began = time.time()
    until(lambda: call(servers[0], "PUT", f"/v1/inputs/crawl/batches/{name}", json.dumps(dict(url=f"http://site.com/{name}", html="text")), 10)[0] == 200, 60) or broken("no batch is accepted")
    def done():
        status, text = call(servers[0], "GET", "/v1/status", timeout=5)
        return status == 200 and json.loads(text)["input_version"] == json.loads(text)["accepted"]
    return round(time.time() - began) if until(done, PATIENCE) else None


def leader():
    """Returns its process id, the ports that it listens on besides the API's, and the other servers."""
    pid = next(d["pid"] for d in daemons().values() if d["role"] == "server" and d["state"] == "leader")
    ports = set(re.findall(rf":(\d+) .*pid={pid},", subprocess.run(["ss", "-Htlnp"], capture_output=True, text=True).stdout))
    api = {server.split(":")[1] for server in SERVERS}
    return pid, ports - api, [server for server in SERVERS if server.split(":")[1] not in ports]


publish("first", SERVERS) is not None or broken("no first version")
pid, _, others = leader()
os.kill(pid, signal.SIGSTOP)
control = publish("frozen", others)
os.kill(pid, signal.SIGCONT)
print("with the leader frozen, a version took", control, "s", flush=True)
if control is None or control > LIMIT:
    broken("the control")
time.sleep(8)
publish("calm", others) is not None or broken("no version after the control")
pid, ports, others = leader()
ports = ", ".join(ports) or broken("the leader has no Spark ports")
nft(f"table inet cut {{\n chain o {{ type filter hook output priority 0; tcp dport {{ {ports} }} drop; tcp sport {{ {ports} }} drop; }}\n}}\n")
took = publish("cut", others)
nft("delete table inet cut")
verdict(took is None or took > LIMIT, f"with the leader cut off from its executors, a version took {took if took is not None else f'over {PATIENCE}'} s; with the leader frozen, {control} s")

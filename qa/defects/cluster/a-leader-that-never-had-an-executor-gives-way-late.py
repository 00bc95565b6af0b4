#!/usr/bin/env python3
"""A server is elected, but no executor ever reaches it: packets to its Spark ports are dropped as soon as it listens. A deployment is pending too.
The third server is healthy. Nothing is published for minutes, against the 60 s that are promised. Needs root and nft."""
from common import *
import http.client, signal, time, urllib.parse
from network_lib import call, daemons, nft, up

import re

LIMIT, PATIENCE = 60, 240
JOB = build("Pages", """record Page(String url, String html) {}
  public void define(Pipeline p) { p.output("bodies", p.input(Input.of("crawl", Page.class, "url")), "url"); }""")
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
old, _, others = leader()
servers = [d["pid"] for d in daemons().values() if d["role"] == "server" and d["pid"] != old]


def listening():
    lines = subprocess.run(["ss", "-Htlnp"], capture_output=True, text=True).stdout
    return {pid: set(re.findall(rf":(\d+) .*pid={pid},", lines)) for pid in servers}


before = listening()
nft("table inet cut {\n set ports { type inet_service; }\n chain o { type filter hook output priority 0; tcp dport @ports drop; tcp sport @ports drop; }\n}\n")
os.kill(old, signal.SIGSTOP)
deployed = subprocess.Popen([SCRIPT, "deploy", STORE, "--pipeline", "Pages", "--jar", JOB], stdout=subprocess.DEVNULL)
new = until(lambda: next((pid for pid, ports in listening().items() if ports - before[pid]), None), 60) or broken("no new leader")
cut_at = time.time()
while time.time() < cut_at + 4:
    if ports := listening()[new] - before[new]:
        nft("add element inet cut ports { %s }" % ", ".join(ports))
if deployed.wait():
    broken("deploy")
took = publish("cut", others) and round(time.time() - cut_at)
nft("delete table inet cut")
os.kill(old, signal.SIGCONT)
if took is not None and took < 20:
    broken("the executors came before the cut")
verdict(took is None or took > LIMIT, f"under a leader that never had an executor, a version took {took if took is not None else f'over {PATIENCE}'} s")

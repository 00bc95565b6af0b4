#!/usr/bin/env python3
"""The leading server loses its links to the two NameNodes, and keeps those to ZooKeeper and Spark. The two other servers are healthy and accept batches,
but the leader stays the leader, and no version comes: it steps down only after three failed runs, and each call to HDFS is tried 80 times before it fails.
The control cuts the same server from ZooKeeper as well. Needs root and nftables; about 4 minutes. $PATIENCE is how long to wait, in seconds."""
from common import *
import http.client, signal, time, urllib.parse
from network_lib import call, daemons, nft, up


def trial(n, roles):
    """Makes server-1 the leader under a group id of its own, drops its packets to those daemons, and returns how long a batch takes to be published."""
    os.kill(daemons()["server-1"]["pid"], signal.SIGKILL)
    time.sleep(1)
    df("cluster", "up", "c", "--wait", "240", group=4201)
    for name in ("server-2", "server-3"):
        os.kill(daemons()[name]["pid"], signal.SIGKILL)
    if not until(lambda: '"leader":true' in call(SERVERS[0], "GET", "/healthz")[1].replace(" ", ""), 60):
        broken("server-1 does not lead")
    df("cluster", "up", "c", "--wait", "240")
    df("run", "http://" + SERVERS[0])
    ports = ", ".join(str(d["ports"][roles[d["role"]]]) for d in daemons().values() if d["role"] in roles)
    nft(f"table inet cut {{ chain out {{ type filter hook output priority 0; meta skgid 4201 tcp dport {{ {ports} }} drop; }}\n}}\n")
    began = time.time()
    status, text = call(SERVERS[1], "PUT", f"/v1/inputs/crawl/batches/b{n}", json.dumps(dict(url=f"http://site{n}.com/", html="text")))
    if status != 200:
        broken("the batch", text)
    published = until(lambda: json.loads(call(SERVERS[1], "GET", "/v1/status")[1]).get("input_version", 0) >= n, PATIENCE)
    took = time.time() - began if published else None
    print(f"leader cut from {' and '.join(roles)}: {f'published after {took:.0f} s' if took else f'not published after {PATIENCE} s'};",
          "server-1 says", call(SERVERS[0], "GET", "/healthz")[1].strip(), flush=True)
    nft("delete table inet cut")
    return took


PATIENCE = int(os.environ.get("PATIENCE", 120))
STORE, SERVERS = up("--workers", "1", "--every", "now", "--partitions", "2")
if (trial(1, dict(namenode="rpc", zookeeper="client")) or 999) > 60:
    broken("the control failed")
took = trial(2, dict(namenode="rpc"))
verdict(not took or took > 90, f"with a leader that cannot reach HDFS, a batch was {f'published after {took:.0f} s' if took else f'not published within {PATIENCE} s'}")

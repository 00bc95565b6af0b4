#!/usr/bin/env python3
"""Each file of a batch on HDFS is read through a new client, and a folder outside the inbox is listed through one. A new client asks either NameNode,
and passes no barrier. A NameNode that is cut off from the other control machines still answers reads for 20 s after its first failed write, though the other
is active. So `submit` leaves out the files that were written since the failover, exits 0, and their records are lost. The script also tries an inbox
name that is used again, which by the code can go the same way, but has held so far. The controls are the same steps with that NameNode killed. Needs root and nftables; about 4 minutes."""
from common import *
import http.client, signal, time, urllib.parse
from network_lib import call, daemons, nft, up


def restart(names, group):
    """Restarts daemons under a group id, by which nftables tells their packets from those of other "machines"."""
    for name, daemon in daemons().items():
        if name in names and daemon.get("pid"):
            os.kill(daemon["pid"], signal.SIGKILL)
    time.sleep(1)
    df("cluster", "up", "c", "--wait", "240", group=group)


def is_active(name):
    return '"active"' in call(f"127.0.0.1:{D[name]['ports']['http']}", "GET", "/jmx?get=Hadoop:service=NameNode,name=NameNodeStatus::State", timeout=2)[1]


def put(name_node, path, records):
    """A producer that talks to this NameNode writes a file, and closes it."""
    ports = D[name_node]["ports"]
    url = urllib.parse.urlsplit(call(f"127.0.0.1:{ports['http']}", "PUT", f"/webhdfs/v1{path}?op=CREATE&overwrite=false&user.name=deltaforge")[1])
    query = url.query.replace("namenoderpcaddress=deltaforge", f"namenoderpcaddress=127.0.0.1:{ports['rpc']}")
    answer = call(url.netloc, "PUT", f"{url.path}?{query}", "".join(json.dumps(r) + "\n" for r in records))
    if answer[0] != 201:
        broken("writing", path, answer)


def take_over(id, name):
    path = f"/v1/inputs/prices/batches/{id}/takeover?call=1&from={STORE}/inbox/{name}"
    for _ in range(20):
        status, text = call(SERVERS[0], "POST", path)
        if status and status < 429:
            break
    print(f"  {time.time() - began:4.1f} s: takeover {id}: {status} {text[:200]}", flush=True)
    return status == 200


def trial(n, cut, case):
    """Fails over from namenode-1, which is either cut off from the other control machines or killed. Returns the accepted records that are not in the table."""
    global D, began
    if cut:
        restart(["namenode-1", "failover-1"], 4201)
    restart(["namenode-2", "failover-2"], 4202)
    D = daemons()
    if not until(lambda: is_active("namenode-1"), 30):
        broken("namenode-1 is not active")
    # Each new client picks its first NameNode at random, so a batch has several folders or files.
    prices = lambda k, first, cents: [dict(id=1000 * n + 100 * k + i, cents=cents) for i in range(first, first + 10)]
    for k in range(PARTS):
        put("namenode-1", f"/crawl/{n}/{k}/part-0.jsonl" if case == "folder" else f"/store/inbox/next{n}/{k}.jsonl", prices(k, 0, 111))
    time.sleep(3)
    began = time.time()
    if cut:
        ports = lambda *pairs: ", ".join(str(d["ports"][port]) for name, d in D.items() for prefix, port in pairs if name.startswith(prefix))
        nft(f"""table inet cut {{ chain out {{ type filter hook output priority 0;
              meta skgid 4201 tcp dport {{ {ports(("journal", "rpc"), ("zookeeper", "client"))} }} drop;
              meta skgid 4202 tcp dport {{ {ports(("namenode-1", "service"), ("failover-1", "rpc"))} }} drop; }}\n}}\n""")
    else:
        os.kill(D["namenode-1"]["pid"], signal.SIGKILL)
    if not until(lambda: is_active("namenode-2"), 60):
        broken("no failover")
    print(f"{case}, namenode-1 {'cut off' if cut else 'killed'}: namenode-2 is active after {time.time() - began:.1f} s", flush=True)
    if case == "folder":
        for k in range(PARTS):
            put("namenode-2", f"/crawl/{n}/{k}/part-1.jsonl", prices(k, 10, 111))
        done = attempt("submit", STORE, *[f"hdfs://deltaforge/crawl/{n}/{k}" for k in range(PARTS)], "--id", f"b{n}")
        print(f"  {time.time() - began:4.1f} s: submit exits {done.returncode}: {(done.stdout or done.stderr).strip()[-200:]}", flush=True)
        accepted = [r for k in range(PARTS) for first in (0, 10) for r in prices(k, first, 111)] if done.returncode == 0 else None
    else:
        # The earlier files leave the inbox, as they do when a batch takes them, and new ones get their names.
        moved = call(f"127.0.0.1:{D['namenode-2']['ports']['http']}", "PUT", f"/webhdfs/v1/store/inbox/next{n}?op=RENAME&destination=/old{n}&user.name=deltaforge")
        if "true" not in moved[1]:
            broken(moved)
        for k in range(PARTS):
            put("namenode-2", f"/store/inbox/next{n}/{k}.jsonl", prices(k, 0, 222))
        accepted = [r for k in range(PARTS) for r in prices(k, 0, 222)] if take_over(f"b{n}", f"next{n}") else None
    if cut:
        nft("delete table inet cut")
    time.sleep(3)
    df("cluster", "up", "c", "--wait", "240")
    if accepted is None:
        broken("a sound batch was not accepted")
    for _ in range(3):
        status, text = call(SERVERS[0], "POST", "/v1/runs", timeout=120)
        if status == 200:
            break
    table = rows(STORE, "prices")
    missing = [record for record in accepted if record not in table]
    print(f"  run: {status} {'' if status == 200 else text[:400]}; {len(missing)} of {len(accepted)} accepted records are not in the table", flush=True)
    return missing


PARTS = 8
jar = build("Prices", """public record Price(long id, long cents) {}
  public void define(Pipeline p) { p.output("prices", p.input(Input.of("prices", Price.class, "id")), "id"); }""")
STORE, SERVERS = up("--workers", "1", "--every", "off", "--partitions", "2", "--pipeline", "Prices", "--jar", os.path.abspath(jar))
if trial(1, False, "folder") or trial(2, False, "inbox"):
    broken("a control failed")
lost = {"a folder on HDFS, by `submit STORE`": trial(3, True, "folder"), "a reused inbox name, through a server": trial(4, True, "inbox")}
verdict(any(lost.values()), "; ".join(f"{case}: accepted, and {len(missing)} records are lost" for case, missing in lost.items()))

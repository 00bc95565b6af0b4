#!/usr/bin/env python3
"""A load with faults for resident workers, and its checker. SEED, SECONDS_OF_LOAD, WORKERS, THREADS, HEAP, FAULTS
and SERVER_JAVA vary it, and OWN_SPARK=1 puts the workers in a standalone Spark's executors (without the fault
`term`).

Three writers change sales, shops (a change of which fans out) and a graph. Workers and leaders are killed, paused
and cut off, and disks hang and fill. A reader takes whole versions, and each is compared with a model of the
batches up to its input version.
"""

import collections
import json
import os
import random
import signal
import subprocess
import threading
import time
from pathlib import Path

from common import build, df, lines, small_disk, until, verdict
from pairs_lib import OwnSpark, Pairs, ask, say

E = os.environ.get
SEED, SECONDS, WORKERS = int(E("SEED", 1)), int(E("SECONDS_OF_LOAD", 240)), int(E("WORKERS", 7))
FAULTS = E(
    "FAULTS", "kill,kill,pause,pause,both,reset,drop,leader-kill,leader-pause,cache,term,hang,hang,full,full"
).split(",")
JAR = build(
    "Mix",
    """
  record Sale(long id, long shop, long cents, String pad) {}
  record Shop(long shop, long country, long rate) {}
  record Node(long node, long next, long weight) {}
  record Stats(long shop, long n, long sum, long least, long most) {}
  record Priced(long id, long country, long value, String pad) {}
  record Total(long country, long n, long value) {}
  record Best(@dev.deltaforge.api.codec.Descending long value, long id) {}
  record Ranked(long country, int rank, long id) {}
  record Middle(long country, long value) {}
  record Reach(long node, long least) {}
  public void define(Pipeline p) {
    var sales = p.input(Input.of("sales", Sale.class, "id")).groupBy(Long.class, Sale::shop);
    var shops = p.input(Input.of("shops", Shop.class, "shop")).groupBy(Long.class, Shop::shop);
    p.output("stats", sales.aggregate("stats", Stats.class, Reducers.count(), Reducers.sum(Sale::cents),
        Reducers.min(Long.class, Sale::cents), Reducers.max(Long.class, Sale::cents)), "shop");
    var priced = sales.join("price", shops, Priced.class,
        (s, h) -> new Priced(s.id(), h.country(), s.cents() * h.rate(), s.pad()));
    var by = priced.groupBy(Long.class, Priced::country);
    p.output("priced", priced.filter(it -> it.id() % 7 == 0), "id");
    p.output("totals", by.totals("totals", Total.class, Priced::value), "country");
    p.output("ranked", by.top("top", 3, Best.class, s -> new Best(s.value(), s.id()),
        Ranked.class, (c, r, b) -> new Ranked(c, r, b.id())), "country");
    p.output("middle", by.reduceWhole("middle", Middle.class, (c, all, out) -> {
      var values = new ArrayList<Long>();
      for (Priced it : all) values.add(it.value() + it.pad().length());
      Collections.sort(values);
      out.accept(new Middle(c, values.get(values.size() / 2)));
    }), "country");
    var nodes = p.input(Input.of("nodes", Node.class, "node"));
    p.output("reach", nodes.groupBy(Long.class, Node::node).reduce("weights", Reducers.min(Long.class, Node::weight))
        .iterate("spread", Long.class).start((n, w) -> w)
        .send(nodes.groupBy(Long.class, Node::node), Node::next, (v, e) -> v)
        .gather(Reducers.min(Long.class, v -> v)).update((n, w, got) -> Math.min(w, got.orElse(w))).rounds(3)
        .map(Reach.class, Reach::new), "node");
  }""",
)
KEYS = dict(sales="id", shops="shop", nodes="node")


def model(kept):
    groups, priced = collections.defaultdict(list), collections.defaultdict(list)
    for s in kept["sales"].values():
        groups[s["shop"]].append(s["cents"])
        if h := kept["shops"].get(s["shop"]):
            priced[h["country"]].append((s["id"], h["country"], s["cents"] * h["rate"], s["pad"]))
    weights = {n: it["weight"] for n, it in kept["nodes"].items()}
    values = dict(weights)
    for _ in range(3):
        after = dict(weights)
        for n, it in kept["nodes"].items():
            if it["next"] in after:
                after[it["next"]] = min(after[it["next"]], values[n])
        values = after
    return dict(
        stats=[(k, len(v), sum(v), min(v), max(v)) for k, v in groups.items()],
        priced=[it for v in priced.values() for it in v if it[0] % 7 == 0],
        totals=[(k, len(v), sum(it[2] for it in v)) for k, v in priced.items()],
        ranked=[
            (k, r + 1, it[0])
            for k, v in priced.items()
            for r, it in enumerate(sorted(v, key=lambda it: (-it[2], it[0]))[:3])
        ],
        middle=[(k, sorted(it[2] + len(it[3]) for it in v)[len(v) // 2]) for k, v in priced.items()],
        reach=list(values.items()),
    )


SALES, SHOPS, NODES, PAD = int(E("SALES", 40_000)), 300, 3000, int(E("PAD", 100))


def record(r, input, key):
    if input == "sales":
        return dict(
            id=key,
            shop=0 if r.random() < 0.3 else r.randrange(SHOPS),
            cents=r.randrange(10**6),
            pad=r.randbytes(r.randrange(PAD)).hex(),
        )
    if input == "shops":
        return dict(shop=key, country=r.randrange(12), rate=r.randrange(1, 100))
    return dict(node=key, next=r.randrange(NODES), weight=r.randrange(10**6))


df("init", "store", "--pipeline", "Mix", "--jar", JAR, "--partitions", "32")
for number in range(1, WORKERS + 1):
    small_disk(f"c-scratch{number}", "300m")
c = (OwnSpark if E("OWN_SPARK") else Pairs)(
    "c",
    "store",
    WORKERS,
    "--every",
    "now",
    "--keep",
    "30",
    "--keep-for",
    "30s",
    servers=2,
    threads=int(E("THREADS", 1)),
    heap=E("HEAP", "256m"),
    server_java=E("SERVER_JAVA", "-Dspark.deltaforge.shuffle.gridAbove=2 -Dspark.deltaforge.faults.fail=0.03"),
)
batches, versions, problems, stop = {}, {}, [], threading.Event()


def send(r, input, records):
    path, body = f"/v1/inputs/{input}/batches/{r.randbytes(8).hex()}", lines(records)
    while True:
        status, answer = ask(
            r.choice(c.addresses + [f"127.0.1.{r.randrange(WORKERS) + 1}:8101"] * 2 * (not E("OWN_SPARK"))),
            "PUT",
            path,
            body,
            timeout=10,
        )
        if status == 200:
            if batches.setdefault(answer["input_version"], (input, records)) != (input, records):
                problems.append(f"two batches have the number {answer['input_version']}")
            return
        if 400 <= status < 500 and status != 429:
            return problems.append(f"refused: {answer}")
        time.sleep(0.3)


def writer(seed):
    r = random.Random(seed)
    while not stop.is_set():
        input = r.choice(["sales"] * 4 + ["shops", "nodes"])
        most = dict(sales=SALES, shops=SHOPS, nodes=NODES)[input]
        count = (
            r.choice([1, 3, 10])
            if input == "shops"
            else r.choice([1, 5, 50, 50, 500])
            if r.random() < 0.99
            else most // 2
        )
        keys = r.sample(range(most), count) + [0] * (input == "shops" and r.random() < 0.3)
        send(r, input, [{KEYS[input]: k, "deleted": True} if r.random() < 0.1 else record(r, input, k) for k in keys])
        time.sleep(r.random())


def read_version(address):
    status, head = ask(address, "GET", "/v1/status", timeout=5)
    if status != 200 or not head.get("version") or head["version"] in versions:
        return
    tables = {}
    for table in "stats priced totals ranked middle reach".split():
        status, text = ask(address, "GET", f"/v1/tables/{table}/splits/0?of=1&version={head['version']}", timeout=20)
        if status != 200:
            return
        tables[table] = hash(tuple(sorted(tuple(json.loads(it).values()) for it in (text or "").splitlines())))
    versions[head["version"]] = head["input_version"], tables, time.time()


def reader():
    while not stop.is_set():
        read_version(random.choice(c.addresses))
        time.sleep(0.5)


def nft(rule):
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table inet cut {{ chain o {{ type filter hook output priority 0; {rule}; }}; }}",
    )


def leader():
    for address in c.addresses:
        status, answer = ask(address, "GET", "/v1/activity", timeout=3)
        for it in answer["servers"] if status == 200 else []:
            if it["leader"]:
                return c.servers[c.addresses.index(it["url"][7:])]
    return c.servers[0]


def fault(r):
    kind, n = r.choice(FAULTS), r.randrange(WORKERS)
    seconds = r.choice([0.1, 0.5, 1, 2, 3, 6, 12] + [35] * (r.random() < 0.3))
    victims = (
        [leader()]
        if "leader" in kind
        else r.sample(c.workers, r.choice([2, 3, 4]))
        if kind == "both"
        else [c.workers[n]]
    )
    say(kind, [it.name for it in victims], seconds)
    if kind in ("reset", "drop"):
        how = "numgen random mod 100 < 3 reject with tcp reset" if kind == "reset" else "drop"
        nft(
            f"ip daddr 127.0.1.{n + 1} tcp dport 8102 {how}"
            if kind == "drop" or r.random() < 0.5
            else f"tcp dport 8102 {how}"
        )
        time.sleep(seconds)
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    elif kind == "hang":
        calls = "?rename,?renameat,?renameat2,pwrite64"
        pids = victims[0].pids() if E("OWN_SPARK") else [victims[0].process.pid]
        hang = subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                *(f"-p{it}" for it in pids),
                "-e",
                f"trace={calls}",
                "-e",
                f"inject={calls}:delay_enter=900000000",
            ]
        )
        time.sleep(2 + seconds)
        hang.kill()
        hang.wait()
    elif kind == "full":
        disks = [f"c-scratch{it + 1}" for it in r.sample(range(WORKERS), r.choice([1, 2, WORKERS]))]
        [subprocess.run(["dd", "if=/dev/zero", f"of={it}/filler", "bs=1M"], capture_output=True) for it in disks]
        time.sleep(seconds)
        [Path(it, "filler").unlink(missing_ok=True) for it in disks]
    elif kind == "cache":
        subprocess.run(f"rm -rf c-scratch{n + 1}/*cache*", shell=True)
    elif "pause" in kind or (kind == "both" and r.random() < 0.5):
        [it.signal(signal.SIGSTOP) for it in victims]
        time.sleep(seconds)
        [it.signal(signal.SIGCONT) for it in victims]
    else:
        if kind == "term":
            victims[0].process.terminate()
            if not until(lambda: victims[0].process.poll() is not None, 60):
                problems.append("a worker did not end")
        [it.kill() for it in victims]
        time.sleep(min(seconds, 3))
    for it in c.workers + c.servers:
        if it.process.poll() is not None:
            it in victims or say("it ended by itself:", it.name, it.process.returncode, it.log()[-300:])
            it.start()


r = random.Random(SEED)
for input, most in (("shops", SHOPS), ("nodes", NODES), ("sales", SALES)):
    send(r, input, [record(r, input, k) for k in range(most)])
threads = [threading.Thread(target=writer, args=(SEED * 100 + n,), daemon=True) for n in range(3)] + [
    threading.Thread(target=reader, daemon=True)
]
[it.start() for it in threads]
end, faults = time.time() + SECONDS, 0
while time.time() < end:
    time.sleep(r.random() * 6)
    if FAULTS != [""]:
        fault(r)
        faults += 1
stop.set()
[it.join(120) for it in threads]
if not until(
    lambda: (it := c.ask("GET", "/v1/status", timeout=5))[0] == 200 and it[1]["input_version"] == max(batches), 150
):
    problems.append(f"versions have stopped: {c.ask('GET', '/v1/activity')} {c.ask('GET', '/v1/status')}")
read_version(c.address)
kept, applied, last = dict(sales={}, shops={}, nodes={}), 0, None
for number, (upto, tables, at) in sorted(versions.items()):
    for applied in range(applied + 1, upto + 1):
        input, records = batches[applied]
        for it in records:
            kept[input].pop(it[KEYS[input]], None) if "deleted" in it else kept[input].__setitem__(it[KEYS[input]], it)
    problems += [
        f"version {number}: {table} is wrong"
        for table, found in model(kept).items()
        if hash(tuple(sorted(found))) != tables[table]
    ]
times = sorted(it[2] for it in versions.values())
say(
    f"{faults} faults, {len(batches)} batches, {max(versions)} versions, {len(versions)} checked, "
    f"longest gap {max(b - a for a, b in zip(times, times[1:])):.0f} s"
)
if E("KEEP_LOGS"):
    subprocess.run(f"mkdir -p {E('KEEP_LOGS')}; cp *.log {E('KEEP_LOGS')}; du -sm store c-scratch*", shell=True)
verdict(problems, str(problems[:10]))

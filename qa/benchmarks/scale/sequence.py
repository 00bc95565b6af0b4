#!/usr/bin/env python3
"""Plays a list of loads against a cluster that runs with `--every now`, and prints a JSON line for each batch.

Start it with the same options on one control machine, and with --shard on each worker; the script `machine` does
that. Nothing passes between them: the loads follow a timetable, which begins when the build is published. So a lost
machine costs only its share of each load, and a load that is late runs into the next.

With --settle, a load starts sooner if the one before is published, so the periods are only limits.

A tick or a day is a burst of uploads, one for each file. So is `giant`, which deletes the largest site. Any other
load is one batch: the workers put its files in the store's inbox, and the control machine submits them.

The steps, in order:
  generate  on the workers: write the loads, so that nothing is measured beside the generator. See --ahead
  play      on all: play the loads, and then have the last version verified
  strike    on all, meanwhile: kill or freeze this machine's daemons, if --faults chooses it
  verify    on the control machine: only have the last version verified
  full      on the control machine: ask for a full run, and compare its tables with those of the version before
  keys      anywhere: print the domains of some pages, for read.py, once the build is published
  final     on all: put the crawl, as the loads leave it, in --folder for the rerun
"""

import argparse
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed, wait
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from urllib.parse import urlsplit

from deltaforge import Client
from hdfs import Hdfs
from meter import processes
from servers import Servers

UPLOADED = ("tick", "noisy", "realistic", "day", "giant")
# The generator knows no giant, so it gets a load that changes nothing in its place.
NO_CHANGE = "day:0"
TIMEOUT_S = 12
VERIFY_TIMEOUT_S = 3600
SAMPLED_PAGES = 5000
# So long before a load, when nobody can have begun it, all machines see the same count of batches.
LAST_LOOK_S = 2
# A load counts as complete once this share of it has arrived, and then nothing more comes.
QUORUM = 0.9
VICTIMS = {"worker": ("launcher", "worker", "executor", "ingest", "datanode"), "leader": ("server",),
           "standby": ("server",)}
SIGNALS = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP}
SERVERS = os.environ.get("DELTAFORGE_SERVERS")
STORE = os.environ.get("DELTAFORGE_STORE")


@dataclass
class Load:
    number: int
    kind: str
    due_s: float
    allowed_s: float

    @property
    def name(self):
        return f"{self.number:03}-{re.sub('[:/]', '-', self.kind)}"

    @property
    def is_uploaded(self):
        return self.kind.startswith(UPLOADED)


def kinds_of(args):
    return ["build"] + [kind for kind, _, times in (word.partition("x") for word in args.loads.split(","))
                        for _ in range(int(times or 1))]


def plan(args):
    """Returns the loads from --first on, each with its place in the timetable."""
    kinds = kinds_of(args)
    allowed = {0: args.pause, **dict(args.allow)}
    loads, due_s = [], 0
    for number in range(args.first, len(kinds)):
        loads.append(Load(number, kinds[number], due_s, allowed.get(number, args.period)))
        due_s += loads[-1].allowed_s
    return loads


def timetable_start(args, servers):
    if args.start:
        return args.start
    return published_at(servers, await_published(servers, 1))


def published_at(servers, version):
    published = servers.ask("GET", f"/v1/versions/{version}")["published"]
    return datetime.fromisoformat(published[:19] + "+00:00").timestamp()


def batches_of(args, load):
    return args.shards * args.files if load.is_uploaded else 1


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def await_settled(args, enough, deadline):
    """Returns the count of batches, --settle seconds after all are published and they are enough, or at the deadline."""
    time.sleep(1 + 2 * random.random())  # The load's senders hear of its version first.
    servers = connect()
    status = servers.ask("GET", "/v1/status")
    while time.time() < deadline:
        if (accepted := status["accepted"]) < enough or status["input_version"] < accepted:
            status = servers.ask("GET", f"/v1/status?after={status['version']}")
            continue
        due = published_at(servers, status["version"]) + args.settle
        sleep_until(due - LAST_LOOK_S - random.random())
        status = servers.ask("GET", "/v1/status")
        if status["accepted"] == accepted:
            sleep_until(due)
            break
    return status["accepted"]


def in_turn(args, loads):
    """Yields each load once the one before has settled, or has used up its time."""
    accepted = connect().ask("GET", "/v1/status")["accepted"] if args.first else 0
    sleep_until(args.start or 0)
    for load in loads:
        deadline = time.time() + (load.allowed_s if load.number else VERIFY_TIMEOUT_S)
        yield load
        accepted = await_settled(args, accepted + QUORUM * batches_of(args, load), deadline)


def on_time(args, loads, early_s=0):
    """Yields each load when it is due. The build is due once the servers answer."""
    start = None
    connect().ask("GET", "/v1/status")
    if args.settle:
        yield from in_turn(args, loads)
        return
    for load in loads:
        if load.number > 0:
            start = start or timetable_start(args, connect())
            sleep_until(start + load.due_s - early_s)
        yield load


def emit(**record):
    print(json.dumps(record) + "\n", end="", flush=True)


def connect():
    return Servers(SERVERS, random.randrange(1000), TIMEOUT_S)


def await_published(servers, input_version):
    """Returns the number of the head, once that reflects the input version."""
    status = servers.ask("GET", "/v1/status")
    while status["input_version"] < input_version:
        status = servers.ask("GET", f"/v1/status?after={status['version']}")
    return status["version"]


def write_files(args, compression, loads, *options):
    """Returns what the generator says of each folder."""
    profile = ["--profile", args.profile] if args.profile else []
    command = [args.home / "deltaforge", "generate", "--pages", str(args.pages), "--seed", args.seed, *profile,
               "--shard", f"{args.shard}/{args.shards}", "--files", str(args.files), "--compression", compression,
               "--out", args.work, "--loads", loads.replace("giant", NO_CHANGE), "--json", *options]
    done = subprocess.run(command, check=True, stdout=subprocess.PIPE,
                          env={**os.environ, "DELTAFORGE_JAVA_OPTS": "-Xmx200m -XX:+UseSerialGC"})
    return json.loads(done.stdout)["batches"]


def run_tool(args, tool, *words):
    classes = f"{args.home}/bench-classes:{args.home}/lib/core/*:{args.home}/lib/jobs/*"
    subprocess.run(["java", "-Xmx400m", "-XX:+UseSerialGC", "-cp", classes, f"dev.deltaforge.{tool}", *map(str, words)],
                   check=True)


def write_loads(args, first, last):
    loads = ",".join(kinds_of(args)[1:max(1, last) + 1])
    for batch in write_files(args, "zst", loads, "--from", str(first)):
        folder = Path(batch["folder"])
        number = int(folder.name.partition("-")[0])
        if kinds_of(args)[number] == "giant":
            shutil.rmtree(folder)
            folder = folder.with_name(f"{number:03}-giant")
            run_tool(args, "corpus.GiantDeletes", args.pages, args.seed, f"{args.shard}/{args.shards}", args.files, folder)
        elif args.warc and args.warc[0] <= number <= args.warc[1]:
            run_tool(args, "benchmarks.harness.ToWarc", folder)
        emit(load=folder.name, bytes=batch["bytes"], packed=sum(file.stat().st_size for file in folder.iterdir()))


def generate(args, loads):
    write_loads(args, args.first, loads[:args.ahead][-1].number)
    if args.rerun:
        write_files(args, "zst", args.loads, "--final")


def upload(args, load, client, file):
    begun = time.time()
    accepted = client.submit(file, id=f"{load.name}-{args.shard}-{file.name}")["input_version"]
    return dict(load=load.name, begun=begun, acknowledged=time.time(), input_version=accepted)


def await_upload(client, record):
    emit(**record, version=client.wait_for(record["input_version"]), seen=time.time())


def put(args, name, folder):
    begun = time.time()
    Hdfs(args.home).put(sorted((args.work / name).iterdir()), folder)
    emit(load=name, begun=begun, put=time.time())
    shutil.rmtree(args.work / name)


def crawl(args, loads):
    """A worker's part."""
    client = Client(sorted(SERVERS.split(","), key=lambda _: random.random()), retry_seconds=VERIFY_TIMEOUT_S)
    written, waits = {}, []
    with ThreadPoolExecutor(2) as writers, ThreadPoolExecutor(8 * args.files) as waiters:
        for load in on_time(args, loads):
            if args.ahead and (later := load.number + args.ahead) <= loads[-1].number:
                written[later] = writers.submit(write_loads, args, later, later)
            if load.number in written:
                written[load.number].result()
            if load.is_uploaded:
                with ThreadPoolExecutor(args.files) as pool:
                    files = (args.work / load.name).iterdir()
                    for done in as_completed([pool.submit(upload, args, load, client, file) for file in files]):
                        waits.append(waiters.submit(await_upload, client, done.result()))
                shutil.rmtree(args.work / load.name)
                if args.settle:
                    wait(waits, load.allowed_s)
            else:
                put(args, load.name, f"{STORE}/inbox/{load.name}")
    for each in waits:
        each.result()


def record_versions():
    """Records each new version before clean-up takes it."""
    servers = connect()
    recorded = servers.ask("GET", "/v1/status")["version"]
    while True:
        if servers.ask("GET", f"/v1/status?after={recorded}")["version"] > recorded:
            for version in reversed(servers.ask("GET", "/v1/versions")["versions"]):
                if version["version"] > recorded:
                    emit(load="versions", published={**version, "batches": len(version["batches"])})
                    recorded = version["version"]


def conduct(args, loads):
    """The control machine's part."""
    threading.Thread(target=record_versions, daemon=True).start()
    servers = connect()
    for load in on_time(args, loads):
        if not load.is_uploaded:
            folder = f"{STORE}/inbox/{load.name}"
            Hdfs(args.home).await_files(folder, args.shards * args.files, QUORUM)
            begun = time.time()
            subprocess.run([args.home / "deltaforge", "submit", SERVERS, folder, "--id", load.name],
                           check=True, stdout=subprocess.DEVNULL)
            acknowledged, accepted = time.time(), servers.ask("GET", "/v1/status")["accepted"]
            version = await_published(servers, accepted)
            emit(load=load.name, begun=begun, acknowledged=acknowledged, seen=time.time(),
                 input_version=accepted, version=version)
    time.sleep(0 if args.settle else args.period)
    await_published(servers, servers.ask("GET", "/v1/status")["accepted"])


def verify(args, _):
    """Has the last version computed again from its input, and compared."""
    for _ in range(args.verify):
        servers = Servers(SERVERS, 0, VERIFY_TIMEOUT_S)
        version, begun = servers.ask("GET", "/v1/status")["version"], time.time()
        result = servers.ask("POST", f"/v1/versions/{version}/verifications", retry_for_s=VERIFY_TIMEOUT_S)
        emit(load="verify", begun=begun, verified=time.time(), retries=servers.retries, result=result)


def full(*_):
    servers = Servers(SERVERS, 0, VERIFY_TIMEOUT_S)
    before = servers.ask("GET", f"/v1/versions/{servers.ask('GET', '/v1/status')['version']}")
    begun = time.time()
    run = servers.ask("POST", "/v1/runs?mode=full", retry_for_s=VERIFY_TIMEOUT_S)
    ended, after = time.time(), servers.ask("GET", f"/v1/versions/{run['version']}")
    emit(load="full", begun=begun, verified=ended, retries=servers.retries,
         result={"ok": run["mode"] == "full" and after["tables"] == before["tables"]}, published={**after, "batches": 0})


def play(args, loads):
    if args.shard is None:
        conduct(args, loads)
        verify(args, loads)
    else:
        crawl(args, loads)


def keys(args, _):
    args.shard, args.shards, args.files = 0, max(1, args.pages // SAMPLED_PAGES), 1
    args.work = args.work / "sample"
    write_files(args, "plain", args.loads, "--final")
    with next((args.work / "final").iterdir()).open() as pages:
        domains = {urlsplit(json.loads(page)["url"]).hostname.removeprefix("www.") for page in pages}
    shutil.rmtree(args.work)
    await_published(connect(), 1)
    for domain in domains:
        emit(domain=domain)


def strike_when_accepted(args, servers, load, action, victim):
    """Signals this machine's daemons once the load is accepted, and wakes frozen ones once it is published."""
    pids = [int(pid) for role, pid, _, _ in processes() if role in VICTIMS[victim]]
    enough, accepted = servers.ask("GET", "/v1/status")["accepted"] + QUORUM * batches_of(args, load), 0
    while (status := servers.ask("GET", "/v1/status"))["accepted"] > accepted or accepted < enough:
        accepted = status["accepted"]
        time.sleep(0.2)
    if status["input_version"] >= accepted:
        raise SystemExit(f"{load.name} was published before it could be struck")
    for pid in pids:
        os.kill(pid, SIGNALS[action])
    emit(load=load.name, struck=time.time(), fault=f"{action} {victim}")
    if action == "freeze":
        others = [url for url in SERVERS.split(",") if urlsplit(url).hostname != socket.gethostname()]
        await_published(Servers(",".join(others), 0, TIMEOUT_S), accepted)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def strike(args, loads):
    """A worker that is struck is a preferred worker, since a tick would not notice the loss of any other."""
    servers, here = connect(), socket.gethostbyname(args.host)
    faults = {number: (action, victim) for number, action, victim in args.faults}
    # Every machine asks who the victim is, so they spread their questions.
    for load in on_time(args, [load for load in loads if load.number in faults], early_s=1 + 3 * random.random()):
        action, victim = faults[load.number]
        if victim == "worker":
            workers = servers.ask("GET", "/v1/workers")["preferred_workers"]
            hosts = [workers[load.number % len(workers)].rpartition(":")[0]]
        else:
            hosts = [urlsplit(server["url"]).hostname for server in servers.ask("GET", "/v1/activity")["servers"]
                     if server[victim]]
        if here in map(socket.gethostbyname, hosts):
            strike_when_accepted(args, servers, load, action, victim)


def allowance(text):
    number, seconds = text.split(":")
    return int(number), float(seconds)


def fault(text):
    number, action, victim = text.split(":")
    if action not in SIGNALS or victim not in VICTIMS:
        raise ValueError(text)
    return int(number), action, victim


def final(args, _):
    if args.shard is None:
        Hdfs(args.home).await_files(args.folder, args.shards * args.files)
    else:
        put(args, "final", args.folder)


def main():
    steps = {step.__name__: step for step in (generate, play, strike, verify, full, keys, final)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=steps)
    parser.add_argument("--pages", type=int, required=True)
    parser.add_argument("--seed", default="7")
    parser.add_argument("--profile", help="as for `deltaforge generate`")
    parser.add_argument("--loads", required=True, help="as for `deltaforge generate`, or giant; the build is load 0")
    parser.add_argument("--first", type=int, default=0, help="the load to begin at, if those before were played")
    parser.add_argument("--shards", type=int, required=True, help="how many workers play a part")
    parser.add_argument("--shard", type=int, help="this worker's part, from 0")
    parser.add_argument("--files", type=int, default=5, help="of each load, on each worker")
    parser.add_argument("--ahead", type=int, metavar="LOADS",
                        help="generate only so many loads in advance. For senders on machines of their own")
    parser.add_argument("--warc", type=int, nargs=2, metavar=("FIRST", "LAST"),
                        help="send these loads as web archives. Copy qa/benchmarks/target/classes to HOME/bench-classes")
    parser.add_argument("--start", type=float, help="with --first: the Unix time at which that load begins")
    parser.add_argument("--pause", type=float, default=10, help="seconds from the build's version to the next load")
    parser.add_argument("--period", type=float, default=25, help="seconds from the start of a load to the next")
    parser.add_argument("--settle", type=float, help="seconds from a load's last version to the next load, 8 or more")
    parser.add_argument("--allow", type=allowance, nargs="+", default=[], metavar="LOAD:SECONDS",
                        help="another period for that load")
    parser.add_argument("--faults", type=fault, nargs="+", default=[], metavar="LOAD:kill|freeze:worker|leader|standby",
                        help="what strikes once that load is acknowledged. A killed worker stays dead")
    parser.add_argument("--verify", type=int, default=1, metavar="TIMES", help="how often to verify at the end")
    parser.add_argument("--host", default=socket.gethostname(), help="this machine's name in the cluster's description")
    parser.add_argument("--rerun", action="store_true", help="also generate the final crawl, for the step `final`")
    parser.add_argument("--folder", default="hdfs://deltaforge/final", help="for the final crawl")
    parser.add_argument("--home", type=Path, default=Path(__file__).resolve().parent.parent,
                        help="the installed DeltaForge. Default: the folder above this script's")
    parser.add_argument("--work", type=Path, default=Path("crawl"), help="for generated files")
    args = parser.parse_args()
    if args.first and not args.start:
        parser.error("--first needs --start")
    if args.settle and args.faults:
        parser.error("--faults needs a timetable, which --settle gives up")
    if args.rerun and "giant" in args.loads:
        parser.error("--rerun cannot leave out the giant")
    steps[args.step](args, plan(args))


if __name__ == "__main__":
    main()

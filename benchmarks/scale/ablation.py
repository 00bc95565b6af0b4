#!/usr/bin/env python3
"""Times runs with one mechanism switched off at a time, healthy and under faults. Prints a JSON line for each step.

Start it as root with the same steps on every machine, once `machine` has played its loads. One control machine conducts,
and its server is the only one from then on. As in sequence.py, the machines keep in step by the store's input version:
a tiny batch begins each step, and another ends each fault. A step is one of:
  off=NAME    restart the server, and so all executors, without that mechanism. NAME may be `nothing`, `plugin` or `A+B`
  WORK        `tick`, `verify` or `full`
  WORK:frozen   meanwhile one worker's daemons are stopped: a home's for a whole tick, or another's from FREEZE_AT_S on
  WORK:damaged  meanwhile damage.py runs, and every minute another worker's daemons are killed and started again

The cluster's description must set deltaforge.hdfs.hedged-reads to ${hedged-reads}, and likewise for writes.
"""

import argparse
import json
import os
import random
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

from meter import processes
from sequence import SERVERS, WORKER_ROLES, await_published, emit
from servers import Servers

HERE = Path(__file__).resolve().parent
FREEZE_AT_S = 35
FIRST_KILL_S, KILL_EVERY_S = 25, 60
EXECUTORS_WITHIN_S = 60
MARK = json.dumps({"url": "https://absent.example/", "deleted": True}).encode()


def connect(timeout_s=40):
    return Servers(SERVERS.split(",")[0], 0, timeout_s)


def plan(args):
    """Yields each step's work, its fault, the input versions that begin and end it, and the folder of the next tick."""
    version, tick = args.after, args.first_tick
    for step in args.steps:
        work, _, fault = step.partition(":")
        first = version + 1
        version = first + (len(args.workers) if work == "tick" else 0) + (1 if fault else 0)
        yield work, fault, first, version, f"{tick:03}-tick"
        tick += work == "tick"


def signal_all(roles, number):
    for role, pid, _, _ in list(processes()):
        if role in roles:
            try:
                os.kill(int(pid), number)
            except ProcessLookupError:
                pass


def launch(args, description):
    with (args.data / "node.log").open("a") as log:
        subprocess.Popen([HERE.parent / "deltaforge", "node", description, "--dir", args.data / "node"], stdout=log, stderr=log)


def stop_server():
    signal_all(("launcher",), signal.SIGKILL)
    signal_all(("server",), signal.SIGTERM)
    while any(role in ("launcher", "server") for role, *_ in processes()):
        time.sleep(0.2)


def restart_without(args, names):
    text = (args.conf / "cluster.toml").read_text()
    for name in names.split("+"):
        if name.startswith("hedged"):
            text += f'jvm.server = "-D{name}=false"\njvm.executor = "-D{name}=false"\n'
        elif name != "nothing":
            setting = "spark.deltaforge.shufflePlugin" + ("" if name == "plugin" else "." + name)
            text += f'settings."{setting}" = "false"\n'
    (args.conf / "ablated.toml").write_text(text)
    stop_server()
    launch(args, args.conf / "ablated.toml")


def mark(servers, version):
    accepted = servers.ask("PUT", f"/v1/inputs/crawl/batches/mark-{version}", MARK)["input_version"]
    assert accepted == version, f"the plan is at input version {version}, but the store at {accepted}"
    return await_published(servers, version)


def await_executors(args, servers):
    deadline = time.time() + EXECUTORS_WITHIN_S
    while (count := len(servers.ask("GET", "/v1/workers")["workers"])) < len(args.workers) and time.time() < deadline:
        time.sleep(0.5)
    return count


def timed(args, path):
    """Returns the answer, or why there was none. A run that takes too long is cancelled."""
    cancel = threading.Timer(args.cap, lambda: connect().ask("POST", "/v1/cancellations"))
    cancel.start()
    try:
        return connect(args.cap + 60).ask("POST", path, patience_s=0.1)
    except SystemExit as failure:
        return {"failure": str(failure)}
    finally:
        cancel.cancel()


def conduct(args):
    servers, off = connect(), None
    for work, fault, first, last, _ in plan(args):
        if work.startswith("off="):
            mark(servers, first)
            off = work.removeprefix("off=")
            time.sleep(1)
            restart_without(args, off)
            continue
        executors = await_executors(args, servers)
        version = mark(servers, first)
        begun, result = time.time(), None
        if work == "tick":
            await_published(servers, first + len(args.workers))
        else:
            result = timed(args, f"/v1/versions/{version}/verifications" if work == "verify" else "/v1/runs?mode=full")
        ended = time.time()
        versions = [{**each, "batches": len(each["batches"])} for each in servers.ask("GET", "/v1/versions")["versions"]
                    if each["version"] >= version]
        emit(off=off, work=work, fault=fault, executors=executors, begun=begun, ended=ended, result=result, versions=versions)
        if fault:
            mark(servers, last)
        elif work == "tick":
            time.sleep(2)


def strike(args, work, fault, homes, over):
    others = [host for host in args.workers if socket.gethostbyname(host) not in homes]
    random.Random(1).shuffle(others)
    if fault == "frozen":
        is_victim = socket.gethostbyname(args.host) == min(homes) if work == "tick" else args.host == others[-1]
        if is_victim and not over.wait(0 if work == "tick" else FREEZE_AT_S):
            signal_all(WORKER_ROLES, signal.SIGSTOP)
            emit(frozen=time.time())
            over.wait()
            signal_all(WORKER_ROLES, signal.SIGCONT)
    else:
        damage = subprocess.Popen([HERE / "damage.py", "--start", str(time.time()), args.host, *args.workers])
        if args.host in others and not over.wait(FIRST_KILL_S + KILL_EVERY_S * others.index(args.host)):
            signal_all(WORKER_ROLES, signal.SIGKILL)
            emit(killed=time.time())
            time.sleep(1)
            launch(args, args.conf / "cluster.toml")
        over.wait()
        damage.terminate()


def follow(args):
    servers = connect()
    await_published(servers, args.after)
    if not any(role == "launcher" for role, *_ in processes()):
        launch(args, args.conf / "cluster.toml")
    for work, fault, first, last, tick in plan(args):
        await_published(servers, first)
        over = threading.Event()
        if fault:
            homes = {socket.gethostbyname(home.partition("/")[0]) for home in servers.ask("GET", "/v1/workers")["homes"]}
            threading.Thread(target=strike, args=(args, work, fault, homes, over)).start()
        if work == "tick":
            (file,) = (args.data / "ticks" / tick).iterdir()
            servers.ask("PUT", f"/v1/inputs/crawl/batches/{tick}-{args.host}", file.read_bytes(), {"Content-Encoding": "zstd"})
        if fault:
            await_published(servers, last)
        over.set()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("conf", type=Path)
    parser.add_argument("data", type=Path, help="as for `machine`. Its folder `ticks` has this worker's shard of further ticks")
    parser.add_argument("part", choices=("conduct", "control", "worker"))
    parser.add_argument("steps", nargs="+")
    parser.add_argument("--workers", nargs="+", required=True)
    parser.add_argument("--after", type=int, required=True, help="the input version that the loads end at")
    parser.add_argument("--first-tick", type=int, required=True, help="the number of the first load that was not played")
    parser.add_argument("--cap", type=float, default=300, help="seconds after which a run is cancelled")
    parser.add_argument("--host", default=socket.gethostname())
    args = parser.parse_args()
    if args.part == "control":
        await_published(connect(), args.after + 1)
        stop_server()
    else:
        (conduct if args.part == "conduct" else follow)(args)


if __name__ == "__main__":
    main()

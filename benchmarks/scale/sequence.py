#!/usr/bin/env python3
"""Plays a list of loads against a cluster that runs with `--every now`, and prints a JSON line for each batch.

Start it with the same options on one control machine, and with --shard on each worker. Nothing passes between
them: the list tells which input version each load ends at, and a load starts --pause after the one before is published.

A tick or a day is a burst of uploads, one for each file. A bigger load is one batch: the workers put its files
in the store's inbox, and the control machine submits them.

The steps, in order:
  generate  on the workers: write all loads and the final crawl, so that nothing is measured beside the generator
  play      on all: play the loads
  strike    anywhere, meanwhile: return in the middle of the run that publishes load --first, for a fault to follow
  final     on all: put the crawl, as the loads leave it, in --folder for the rerun
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from hdfs import Hdfs
from servers import Servers

UPLOADED = ("tick", "day")
UPLOAD_TIMEOUT_S = 40
MIDDLE_STAGES = range(2, 6)
SERVERS = os.environ.get("DELTAFORGE_SERVERS")
STORE = os.environ.get("DELTAFORGE_STORE")


@dataclass
class Load:
    number: int
    kind: str
    first_input: int
    last_input: int

    @property
    def name(self):
        return f"{self.number:03}-{self.kind.replace(':', '-')}"

    @property
    def is_uploaded(self):
        return self.kind.startswith(UPLOADED)


def plan(args):
    loads = [Load(0, "build", 1, 1)]
    for kind, _, times in (word.partition("x") for word in args.loads.split(",")):
        for _ in range(int(times or 1)):
            before = loads[-1].last_input
            batches = args.shards * args.files if kind.startswith(UPLOADED) else 1
            loads.append(Load(len(loads), kind, before + 1, before + batches))
    return loads


def emit(**record):
    print(json.dumps(record) + "\n", end="", flush=True)


def connect():
    return Servers(SERVERS, random.randrange(1000), UPLOAD_TIMEOUT_S)


def await_published(servers, input_version):
    """Returns the number of the head, once that reflects the input version."""
    status = servers.ask("GET", "/v1/status")
    while status["input_version"] < input_version:
        status = servers.ask("GET", f"/v1/status?after={status['version']}")
    return status["version"]


def generate(args, _):
    for options in (["--from", str(args.first)], ["--final"]):
        subprocess.run([args.home / "deltaforge", "generate", "--pages", str(args.pages), "--seed", args.seed,
                        "--shard", f"{args.shard}/{args.shards}", "--files", str(args.files), "--compression", "zst",
                        "--out", args.work, "--loads", args.loads, *options], check=True, capture_output=True,
                       env={**os.environ, "DELTAFORGE_JAVA_OPTS": "-Xmx200m -XX:+UseSerialGC"})


def upload(args, load, file):
    servers = connect()
    body = file.read_bytes()
    begun = time.time()
    path = f"/v1/inputs/crawl/batches/{load.name}-{args.shard}-{file.name}"
    accepted = servers.ask("PUT", path, body, {"Content-Encoding": "zstd"})["input_version"]
    acknowledged, retries = time.time(), servers.retries
    version = await_published(servers, accepted)
    emit(load=load.name, begun=begun, acknowledged=acknowledged, seen=time.time(), input_version=accepted,
         version=version, retries=retries)


def put(args, name, folder):
    begun = time.time()
    Hdfs(args.home).put(sorted((args.work / name).iterdir()), folder)
    emit(load=name, begun=begun, put=time.time())
    shutil.rmtree(args.work / name)


def await_turn(args, load):
    servers = connect()
    head = servers.ask("GET", f"/v1/versions/{await_published(servers, load.first_input - 1)}")
    published = datetime.fromisoformat(head["published"][:19] + "+00:00").timestamp()
    time.sleep(max(0, max(args.start, published + args.pause) - time.time()))


def crawl(args, loads):
    """A worker's part."""
    for load in loads[args.first:]:
        await_turn(args, load)
        if load.is_uploaded:
            with ThreadPoolExecutor(args.files) as pool:
                list(pool.map(lambda file: upload(args, load, file), (args.work / load.name).iterdir()))
            shutil.rmtree(args.work / load.name)
        else:
            put(args, load.name, f"{STORE}/inbox/{load.name}")


def conduct(args, loads):
    """The control machine's part. It records each version before clean-up takes it."""
    servers = connect()
    recorded = servers.ask("GET", "/v1/status")["version"]
    for load in loads[args.first:]:
        if not load.is_uploaded:
            folder = f"{STORE}/inbox/{load.name}"
            Hdfs(args.home).await_files(folder, args.shards * args.files)
            begun = time.time()
            subprocess.run([args.home / "deltaforge", "submit", SERVERS, folder, "--id", load.name],
                           check=True, stdout=subprocess.DEVNULL)
            acknowledged = time.time()
            version = await_published(servers, load.last_input)
            emit(load=load.name, begun=begun, acknowledged=acknowledged, seen=time.time(),
                 input_version=load.last_input, version=version, retries=0)
        published = 0
        while published < load.last_input:
            await_published(servers, max(published + 1, load.first_input))
            for version in reversed(servers.ask("GET", "/v1/versions")["versions"]):
                if version["version"] > recorded:
                    emit(load=load.name, published={**version, "batches": len(version["batches"])})
                recorded, published = max(recorded, version["version"]), version["input_version"]


def play(args, loads):
    (conduct if args.shard is None else crawl)(args, loads)


def strike(args, loads):
    """Returns once the whole load is accepted, and a run is in its middle stages."""
    servers, load = connect(), loads[args.first]
    await_published(servers, load.first_input - 1)
    while (status := servers.ask("GET", "/v1/status"))["input_version"] < load.last_input:
        if status["accepted"] >= load.last_input:
            running = servers.ask("GET", "/v1/activity").get("running")
            if running and running["stage"] in MIDDLE_STAGES:
                return emit(load=load.name, struck=time.time(), running=running)
        time.sleep(0.1)
    raise SystemExit(f"{load.name} was published before it could be struck")


def final(args, _):
    if args.shard is None:
        Hdfs(args.home).await_files(args.folder, args.shards * args.files)
    else:
        put(args, "final", args.folder)


def main():
    steps = {step.__name__: step for step in (generate, play, strike, final)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=steps)
    parser.add_argument("--pages", type=int, required=True)
    parser.add_argument("--seed", default="7")
    parser.add_argument("--loads", required=True, help="as for `deltaforge generate`; the build is load 0")
    parser.add_argument("--first", type=int, default=0, help="the load to begin at, if those before were played")
    parser.add_argument("--shards", type=int, required=True, help="how many workers play a part")
    parser.add_argument("--shard", type=int, help="this worker's part, from 0")
    parser.add_argument("--files", type=int, default=5, help="of each load, on each worker")
    parser.add_argument("--start", type=float, default=0, help="Unix time before which no load begins")
    parser.add_argument("--pause", type=float, default=12, help="seconds of quiet between loads")
    parser.add_argument("--folder", default="hdfs://deltaforge/final", help="for the final crawl")
    parser.add_argument("--home", type=Path, default=Path(__file__).resolve().parent.parent,
                        help="the installed DeltaForge. Default: the folder above this script's")
    parser.add_argument("--work", type=Path, default=Path("crawl"), help="for generated files")
    args = parser.parse_args()
    steps[args.step](args, plan(args))


if __name__ == "__main__":
    main()

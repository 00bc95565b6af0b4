#!/usr/bin/env python3
"""Plays one machine's crawlers: uploads each file of each load as a batch of its own, all at once.

Prints a JSON line for each batch, with when it was begun, acknowledged and first seen by a reader.
"""

import argparse
import json
import random
import threading
import time
from pathlib import Path

from servers import Servers

ENCODINGS = {".gz": "gzip", ".zst": "zstd"}


def upload(args, load, file):
    servers = Servers(args.servers, random.randrange(1000), timeout_s=args.timeout)
    headers = {"Content-Encoding": ENCODINGS.get(file.suffix, "identity")}
    body = file.read_bytes()
    begun = time.time()
    path = f"/v1/inputs/{args.input}/batches/{load.name}-{args.name}-{file.name}"
    accepted = servers.ask("PUT", path, body, headers)["input_version"]
    acknowledged = time.time()
    retries = servers.retries
    status = servers.ask("GET", "/v1/status")
    while status["input_version"] < accepted:
        status = servers.ask("GET", f"/v1/status?after={status['version']}")
    record = dict(load=load.name, begun=begun, acknowledged=acknowledged, seen=time.time(),
                  input_version=accepted, version=status["version"], retries=retries)
    print(json.dumps(record) + "\n", end="", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", help="URLs joined by commas")
    parser.add_argument("loads", nargs="+", type=Path, help="folders written by `deltaforge generate`")
    parser.add_argument("--name", required=True, help="tells this machine's batches from others'")
    parser.add_argument("--input", default="crawl")
    parser.add_argument("--start", type=float, default=time.time(), help="Unix time of the first load")
    parser.add_argument("--period", type=float, default=30, help="seconds between loads")
    parser.add_argument("--timeout", type=float, default=40, help="seconds until another server is tried")
    args = parser.parse_args()
    for number, load in enumerate(args.loads):
        time.sleep(max(0, args.start + number * args.period - time.time()))
        for file in sorted(load.iterdir()):
            threading.Thread(target=upload, args=(args, load, file)).start()


if __name__ == "__main__":
    main()

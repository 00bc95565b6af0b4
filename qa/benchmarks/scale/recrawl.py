#!/usr/bin/env python3
"""Sends one machine's share of a crawl to a new cluster that runs with `--every now`, and then times the recrawls.

Each sender first writes its share with `deltaforge generate --shard I/N --files F`, and each file becomes one upload.
Once the first crawl is published, all later ones are sent back to back. Every step prints a JSON line.
"""

import argparse
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from deltaforge import Client


def publish(client: Client, crawls: list[Path], before: int, senders: int, at_once: int) -> int:
    """Sends the crawls, and returns the input version at which those of all senders are published."""
    begun, last = time.time(), before
    for crawl in crawls:
        with ThreadPoolExecutor(at_once) as pool:
            last += senders * len(list(pool.map(client.submit, sorted(crawl.iterdir()))))
        print(json.dumps({"crawl": crawl.name, "acknowledged_s": round(time.time() - begun, 1)}), flush=True)
    status = client.status()
    while status["input_version"] < last:
        status = client.status(after=status["version"])
    print(json.dumps({"begun": begun, "published": time.time(), "version": status["version"]}), flush=True)
    return last


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="what `deltaforge generate` has written")
    parser.add_argument("--senders", type=int, required=True, help="how many machines run this")
    parser.add_argument("--at-once", type=int, default=8, help="uploads of this machine")
    parser.add_argument("--pause", type=float, default=30, help="seconds of quiet after the first crawl")
    args = parser.parse_args()

    crawls = sorted(args.folder.iterdir())
    with Client(os.environ["DELTAFORGE_SERVERS"], retry_seconds=900) as client:
        built = publish(client, crawls[:1], 0, args.senders, args.at_once)
        time.sleep(args.pause)
        publish(client, crawls[1:], built, args.senders, args.at_once)


if __name__ == "__main__":
    main()

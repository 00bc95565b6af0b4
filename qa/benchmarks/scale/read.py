#!/usr/bin/env python3
"""Reads single keys at a steady rate. Prints a JSON line each second: how many took how long, and the longest silence."""

import argparse
import json
import random
import threading
import time
from collections import Counter
from urllib.parse import quote

from servers import Servers


def read(args, number, keys, answers):
    servers = Servers(args.servers, number, timeout_s=2)
    due = time.time() + random.random() * args.threads / args.rate
    version = 1
    while True:
        time.sleep(max(0, due - time.time()))
        begun = time.time()
        path = f"/v1/tables/{args.table}/rows?key={quote(random.choice(keys), safe='')}"
        version = servers.ask("GET", path if args.latest else f"{path}&at_least={version}")["version"]
        answers.append((time.time(), time.time() - begun))
        due = max(due + args.threads / args.rate, begun - 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", help="URLs joined by commas")
    parser.add_argument("--table", default="domains")
    parser.add_argument("--field", default="domain", help="the table's first key field")
    parser.add_argument("--keys", type=argparse.FileType(), required=True, help="JSON Lines with that field")
    parser.add_argument("--latest", action="store_true", help="ask for the latest version, and not with at_least")
    parser.add_argument("--rate", type=float, default=500, help="reads a second")
    parser.add_argument("--threads", type=int, default=32)
    parser.add_argument("--seconds", type=int, default=60)
    args = parser.parse_args()
    keys = [json.loads(line)[args.field] for line in args.keys]
    answers = []
    for number in range(args.threads):
        threading.Thread(target=read, args=(args, number, keys, answers), daemon=True).start()
    last_answer = time.time()
    for _ in range(args.seconds):
        time.sleep(1 - time.time() % 1)
        taken = sorted(answers.pop(0) for _ in range(len(answers)))
        ends = [last_answer] + [end for end, _ in taken]
        last_answer = ends[-1]
        waits = Counter(float(f"{1000 * wait:.2g}") for _, wait in taken)
        silence = max(b - a for a, b in zip(ends, ends[1:] + [time.time()]))
        print(json.dumps(dict(time=round(time.time()), waits_ms=waits, longest_silence_s=round(silence, 2))), flush=True)


if __name__ == "__main__":
    main()

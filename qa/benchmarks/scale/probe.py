#!/usr/bin/env python3
"""Prints how many MB a second this machine sends to the next while it receives from another, and writes to its disk.

Start it on all machines of a ring, with the same --at. It gives the figures for counting a trial's limits.
"""

import argparse
import json
import os
import socket
import tempfile
import threading
import time

from meter import busy_core_s

CHUNK = os.urandom(1 << 20)
SENDING_S = 4
WRITTEN_CHUNKS = 256


def drain(listener: socket.socket) -> None:
    buffer = bytearray(len(CHUNK))
    with listener.accept()[0] as peer:
        while peer.recv_into(buffer):
            pass


def send(host: str, port: int) -> dict[str, float]:
    start, busy, sent = time.time(), busy_core_s(), 0
    with socket.create_connection((host, port), timeout=2 * SENDING_S) as peer:
        while time.time() < start + SENDING_S:
            peer.sendall(CHUNK)
            sent += len(CHUNK)
    return dict(sent_mb_s=sent / 1e6 / (time.time() - start), core_s_a_gb=(busy_core_s() - busy) / (sent / 1e9))


def write(folder: str) -> dict[str, float]:
    start = time.time()
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        for _ in range(WRITTEN_CHUNKS):
            file.write(CHUNK)
        os.fsync(file.fileno())
        return dict(written_mb_s=WRITTEN_CHUNKS * len(CHUNK) / 1e6 / (time.time() - start))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("next", help="the host after this one")
    parser.add_argument("folder", help="on the disk to measure")
    parser.add_argument("--at", type=float, required=True, help="the Unix time at which all begin")
    parser.add_argument("--port", type=int, default=8999)
    args = parser.parse_args()
    with socket.create_server(("", args.port)) as listener:
        threading.Thread(target=drain, args=(listener,), daemon=True).start()
        time.sleep(max(0, args.at - time.time()))
        print(json.dumps(send(args.next, args.port) | write(args.folder)))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""An upload of over 8 MiB keeps one of a few turns (11 with a heap of 1 GB) while its client sends the rest. A dozen slow clients of sound
uploads so shut out every other upload of over 8 MiB, for as long as they trickle, while the server is idle. The control has two slow clients."""
from common import *
import re, socket, struct, threading, time, urllib.error, urllib.request
from heap_lib import ask, serve
body = b"".join(json.dumps({"id": str(i), "tags": ["x" * 10_000]}).encode() + b"\n" for i in range(1000))
server, url = serve("store")
peers = []


def add_slow_clients(count):
    for _ in range(count):
        peer = socket.create_connection(("127.0.0.1", int(url.split(":")[-1])), timeout=30)
        peer.sendall(f"PUT /v1/inputs/posts/batches/slow{len(peers)} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body) + 10**6}\r\n\r\n".encode() + body[:8_500_000].rsplit(b"\n", 1)[0] + b"\n")
        peers.append(peer)
    time.sleep(3)


def trickle():
    for _ in range(300):
        for peer in list(peers):
            try:
                peer.sendall(b"\n" * 1000)
            except OSError:
                pass
        time.sleep(1)


def fast(name):
    start = time.monotonic()
    return ask(f"{url}/v1/inputs/posts/batches/{name}", body, "PUT", timeout=90), round(time.monotonic() - start)


threading.Thread(target=trickle, daemon=True).start()
add_slow_clients(2)
answer, seconds = fast("control")
print("control:", answer, seconds, "s")
if answer[0] != 200:
    broken("the control was not accepted")
add_slow_clients(10)
answer, seconds = fast("beside")
verdict(answer[0] != 200 or seconds > 40, f"beside {len(peers)} slow clients, a fast upload of 10 MB got {answer} after {seconds} s")

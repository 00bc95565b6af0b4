#!/usr/bin/env python3
"""Four requests without a token, each with a path of 8 MB that is all ;a;a;a, exhaust a heap of 512 MB. The control's paths are as long, and all letters."""
from common import *
import re, socket, struct, threading, time, urllib.error, urllib.request
from heap_lib import ask, exhausted, serve
server, url = serve("store", heap="-Xmx512m")


def burst(path):
    answers = []

    def send():
        try:
            with socket.create_connection(("127.0.0.1", int(url.split(":")[-1])), timeout=30) as peer:
                peer.sendall(b"GET " + path + b" HTTP/1.1\r\nHost: localhost\r\n\r\n")
                answers.append(peer.recv(100)[9:12].decode())
        except OSError as error:
            answers.append(str(error))

    senders, longest = [threading.Thread(target=send) for _ in range(4)], 0
    for sender in senders:
        sender.start()
    while any(sender.is_alive() for sender in senders):
        asked = time.monotonic()
        ask(url + "/healthz", timeout=20)
        longest = max(longest, time.monotonic() - asked)
        time.sleep(0.1)
    time.sleep(1)
    return f"answers {answers}; heap exhausted: {exhausted(server)}; /healthz waited up to {longest:.1f} s"


print("control:", burst(b"/" + b"a" * 8_000_000))
if exhausted(server):
    broken("the control failed")
for _ in range(3):
    told = burst(b"/" + b";a" * 4_000_000)
    if exhausted(server):
        break
print("\n".join(open(server.log).read().splitlines()[:14])[:2500])
verdict(exhausted(server), told)

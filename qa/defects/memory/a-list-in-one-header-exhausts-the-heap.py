#!/usr/bin/env python3
"""Jetty's parser splits `Transfer-Encoding` into a list before the new limit on fields sees it. So four requests without a token, each with one such field of 8 MB,
take about 800 MB and stall a smaller server in full collections. The launcher's servers have -XX:+ExitOnOutOfMemoryError, as here. The control has the same bytes under another name."""
from common import *
import re, socket, threading, time, urllib.request

df("init", "store", "--pipeline", "webindex")


def outcome(field):
    """Returns what is wrong with a new server after three rounds of four requests with this field, or None."""
    log = open(f"server-{time.monotonic_ns()}.log", "w+")
    env = dict(os.environ, DELTAFORGE_JAVA_OPTS="-Xmx512m -XX:+ExitOnOutOfMemoryError -XX:ActiveProcessorCount=3", DELTAFORGE_READ_TOKEN="reader", DELTAFORGE_ADMIN_TOKEN="admin")
    server = subprocess.Popen([SCRIPT, "serve", "store", "--port", "0", "--every", "off"], stdout=log, stderr=log, env=env)
    try:
        for _ in range(600):
            found = re.search(r"http://127\.0\.0\.1:(\d+)", open(log.name).read())
            if found:
                break
            time.sleep(0.1)
        else:
            broken("the server did not start")

        def send():
            try:
                with socket.create_connection(("127.0.0.1", int(found[1])), timeout=15) as peer:
                    peer.sendall(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n" + field + b"\r\n\r\n")
                    peer.recv(100)
            except OSError:
                pass

        for _ in range(3):
            senders = [threading.Thread(target=send) for _ in range(4)]
            [sender.start() for sender in senders]
            [sender.join() for sender in senders]
            try:
                urllib.request.urlopen(found[0] + "/healthz", timeout=10)
            except OSError:
                time.sleep(2)
                return "/healthz is silent for 10 s" if server.poll() is None else "it has ended: " + open(log.name).readlines()[-1].strip()
    finally:
        server.kill()
        server.wait()


LIST = b"1," * 4_000_000
if outcome(b"X-Other: " + LIST):
    broken("the control stopped the server")
found = {name: outcome(name.encode() + b": " + LIST) for name in ("Transfer-Encoding", "Connection")}
verdict(any(found.values()), f"the server, after requests without a token: {found}")

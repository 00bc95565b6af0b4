#!/usr/bin/env python3
"""Promise: a busy server answers 429, service returns once a fault has ended, and a connection needs only an open
file (docs/operations/sizing.md).

Trigger: 3,200 readers with a token each look up a key twice, and keep their connection, as HTTP clients do. The
server has 256 MB, and uploads go on. Then all readers leave. The control sends the same requests, and closes each
connection at once. The server's own limits let in 2,048 uploads, 2,048 reads and 2,048 waits at once, whatever
its heap.

Cause: Listener.connector leaves Jetty's cache of headers on, which takes about 100 KB of char arrays for each
connection from its second request on. AnonymousConnections bounds only connections that have shown no right, and
by open files. Once the heap is full, the collector leaves the selectors no time to notice that the clients have
gone, so the sockets stay in CLOSE-WAIT, and the heap stays full. About 4 minutes.
"""

import http.client
import os
import random
import threading
import time
import urllib.parse

from common import SMALL, broken, df, lines, until, use_java, verdict
from servers_lib import Server

TOKEN = os.urandom(24).hex()
use_java(f"-Xmx256m {SMALL}")
df("init", "store", "--pipeline", "webindex")
server = Server("store", "--every", "now", DELTAFORGE_ADMIN_TOKEN=TOKEN).started()


class Client:
    """Keeps one connection."""

    def __init__(self, url):
        self.connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc)


def ask(client, method, path, body=None, timeout=3):
    try:
        client.connection.timeout = timeout
        client.connection.request(method, path, body, {"Authorization": f"Bearer {TOKEN}"})
        answer = client.connection.getresponse()
        return answer.status, answer.read()
    except (OSError, http.client.HTTPException) as e:
        client.connection.close()
        return 0, e


def url():
    return f"https://www.d{random.randrange(997)}.com/"


def upload(client, count=1, timeout=3):
    pages = ({"url": url(), "html": "".join(f"<a href='{url()}'>w{n}</a>" for n in range(10))} for _ in range(count))
    return ask(client, "PUT", f"/v1/inputs/crawl/batches/b{time.time_ns()}", lines(pages), timeout=timeout)


def publishes():
    return (
        upload(Client(server.url), timeout=15)[0] == 200
        and ask(Client(server.url), "POST", "/v1/runs", timeout=15)[0] == 200
    )


def crowd(keeps_connections):
    end, readers = time.time() + 45, []

    def read():
        while time.time() < end and len(readers) < 3200:
            readers.append(client := Client(server.url))
            for _ in range(2):
                ask(client, "GET", "/v1/tables/domains/rows?key=d5.com")
            if not keeps_connections:
                client.connection.close()

    threads = [threading.Thread(target=read) for _ in range(16)]
    [thread.start() for thread in threads]
    writer = Client(server.url)
    while any(thread.is_alive() for thread in threads):
        upload(writer)
    [client.connection.close() for client in readers]
    return len(readers)


upload(Client(server.url), 1000, 60)
until(publishes, 60) or broken("no first version", server.log()[-500:])
if crowd(False) < 3200 or not until(publishes, 60) or "OutOfMemoryError" in server.log():
    broken("the control failed", server.log()[-500:])
count = crowd(True)
left = time.time()
recovered = until(publishes, 90)
errors = server.log().count("OutOfMemoryError")
verdict(
    errors or not recovered,
    f"{count} readers came, and the log has {errors} OutOfMemoryErrors. {time.time() - left:.0f} s after they "
    f"had left, the server {'published again' if recovered else 'still published nothing'}",
)

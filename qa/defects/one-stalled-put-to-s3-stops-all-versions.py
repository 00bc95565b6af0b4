"""One connection to S3 stops taking bytes in the middle of a put, as when one node behind a load balancer freezes.
Every other connection works. The client has a timeout only for reads, so the put is never tried again: the run waits
for good, the leader keeps the lead, and no failure is reported. In the control the connection takes the whole put
and then falls silent."""
import os
import socket
import threading
import time

from common import SCRIPT, WORK, broken, build, df, verdict
from store_protocol_lib import (
    DOCS,
    MINIO,
    SMALL_JVM,
    Proxy,
    ask,
    docs,
    forward,
    lines,
    s3_env,
    serve,
    start_minio,
    until,
)

PATIENCE = 100
os.environ.update(s3_env(MINIO), DELTAFORGE_JAVA_OPTS=f"{SMALL_JVM} -Djava.io.tmpdir={WORK}", XDG_STATE_HOME=WORK)
start_minio(f"{WORK}/minio") or broken("MinIO did not start")
armed, struck = [], threading.Event()


def handle(request):
    if request.method == "PUT" and "/input/" in request.path and request.length > 6 << 20 and armed:
        try:
            takes_the_body = armed.pop()
        except IndexError:
            return forward(request)
        if takes_the_body:
            request.whole()
        struck.set()
        time.sleep(3600)
    return forward(request)


# On loopback the buffers could otherwise grow until they hold a whole part.
Proxy(9100, handle).listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
STORE = "s3://bucket/store"
df("init", STORE, "--pipeline", "Docs", "--jar", build("Docs", DOCS), "--partitions", "2")
for port in (8081, 8082):
    serve(SCRIPT, STORE, port, "--elect", "--every", "now", **s3_env(9100)) or broken("no server")
until(lambda: ask(8082, "POST", "/v1/runs")[0] == 200, 60) or broken("no leader")


def is_published(name, takes_the_body):
    struck.clear()
    armed.append(takes_the_body)
    status, batch = ask(8081, "PUT", f"/v1/inputs/docs/batches/{name}", lines(docs(name, 400, 100_000)), timeout=90)
    status in (200, 201) or broken(batch)
    struck.wait(60) or broken("the run made no large put")
    start = time.monotonic()
    done = until(lambda: ask(8082, "GET", "/v1/status")[1]["input_version"] >= batch["input_version"], PATIENCE, 1)
    print(f"{name}: published={done} after {time.monotonic() - start:.0f} s")
    return done


is_published("control", True) or broken("the control was not published")
if is_published("case", False):
    verdict(False, "the put was tried again, and the batch was published")
status = ask(8082, "GET", "/v1/status")[1]
print({key: status.get(key) for key in ("servers", "last_failure", "accepted", "input_version")})
print("cancel:", ask(8082, "POST", "/v1/cancellations", timeout=20))
verdict(
    True,
    f"{PATIENCE} s after one put stalled, the run still waits for it, with no retry, no failure and no other leader",
)

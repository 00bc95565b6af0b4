"""Two servers on S3 elect a leader. The leader's puts get no answer any more, while its listings still do, as when
its link drops large packets. The other server reaches the bucket in full. But the leader proves its storage by
listings alone, so it keeps the lead, and the other server hands it every upload and waits. In the control all the
leader's requests are lost."""
import os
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

PATIENCE = int(os.environ.get("PATIENCE", 90))
os.environ.update(s3_env(MINIO), DELTAFORGE_JAVA_OPTS=f"{SMALL_JVM} -Djava.io.tmpdir={WORK}", XDG_STATE_HOME=WORK)
start_minio(f"{WORK}/minio") or broken("MinIO did not start")
JAR = build("Docs", DOCS)


def is_served(name, leader, follower, is_lost):
    store, proxy = f"s3://bucket/{name}", Proxy(leader + 1000)
    df("init", store, "--pipeline", "Docs", "--jar", JAR, "--partitions", "2")
    servers = [
        serve(SCRIPT, store, leader, "--elect", "--every", "now", **s3_env(leader + 1000)) or broken("no server")
    ]
    ask(leader, "PUT", "/v1/inputs/docs/batches/first", lines(docs("a", 3, 50)))[0] in (200, 201) or broken("no batch")
    ask(leader, "POST", "/v1/runs")[0] == 200 or broken("no run")
    servers.append(serve(SCRIPT, store, follower, "--elect", "--every", "now") or broken("no second server"))
    until(lambda: ask(follower, "POST", "/v1/runs")[0] == 200, 30) or broken("the second server finds no leader")
    "now leads" not in open(f"{follower}.log").read() or broken("the second server leads already")

    def lose(request):
        if not is_lost(request):
            return forward(request)
        request.whole()
        time.sleep(60)

    proxy.handle, start = lose, time.monotonic()

    def left():
        return max(0.1, start + PATIENCE - time.monotonic())

    body = lines(docs("b", 3, 50))
    accepted = until(
        lambda: ask(follower, "PUT", "/v1/inputs/docs/batches/second", body, timeout=left())[0] in (200, 201), PATIENCE
    )
    print(f"{name}: accepted={accepted} after {time.monotonic() - start:.0f} s", flush=True)
    published = accepted and until(lambda: ask(follower, "GET", "/v1/status")[1]["input_version"] == 2, left())
    print(f"{name}: published={published} after {time.monotonic() - start:.0f} s", flush=True)
    for server in servers:
        server.kill()
    return published


is_served("control", 8081, 8082, lambda request: True) or broken("the control was not served")
served = is_served("case", 8083, 8084, lambda request: request.method == "PUT")
verdict(
    not served,
    (
        f"the server that reaches the bucket {'has' if served else 'has not'} accepted and published a batch within"
        f" {PATIENCE} s"
    ),
)

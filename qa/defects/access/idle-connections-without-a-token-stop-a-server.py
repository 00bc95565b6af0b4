#!/usr/bin/env python3
"""A server has the 1,024 descriptors that the manual calls enough. A client without a token leaks connections: it
opens 1,100, and sends nothing. A producer on an older connection then gets 503 for its batch. The control leaks 100."""
import socket
import time
from common import broken, df, verdict
from sources_lib import copier, serve
from http.client import HTTPConnection
import resource

resource.setrlimit(resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
JOB, TOKEN = copier(), "token-of-this-test-0123456789"


def statuses(store, port, count):
    df("init", store, *JOB)
    serve(store, port, "--every", "off", prefix=["prlimit", "--nofile=1024"], DELTAFORGE_ADMIN_TOKEN=TOKEN)
    producer = HTTPConnection("127.0.0.1", port, timeout=20)

    def ask(method, path, body=""):
        try:
            producer.request(method, path, body, {"Authorization": f"Bearer {TOKEN}"})
            answer = producer.getresponse()
            text = answer.read()
        except OSError as failure:
            producer.close()
            return repr(failure)
        if answer.status != 200:
            print(store, text[:300])
        return answer.status

    def work(n):
        return [ask("PUT", f"/v1/inputs/in/batches/b{n}", '{"id": "tea", "n": %d}' % n), ask("POST", "/v1/runs")]

    if work(1) != [200, 200]:
        broken("the first batch")
    idle = [socket.socket() for _ in range(count)]
    for connection in idle:
        connection.setblocking(False)
        connection.connect_ex(("127.0.0.1", port))
        time.sleep(0.002)
    time.sleep(2)
    during = work(2)
    for connection in idle:
        connection.close()
    time.sleep(5)
    return during, work(3)


if statuses("control", 8080, 100) != ([200, 200], [200, 200]):
    broken("the control")
during, later = statuses("leaked", 8081, 1100)
verdict(
    during + later != [200] * 4,
    f"a batch and a run get {during} beside the idle connections, and {later} once those are closed",
)

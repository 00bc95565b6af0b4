#!/usr/bin/env python3
"""A `PUT` with `Content-Range`, as `curl -C N -T` sends to resume a broken upload, holds part of a file. RFC 9110 (14.5) demands 400 from a server that does not
join parts. It is accepted as the whole batch, and spends the id. It needs a cut between two lines, or just before a line end. The control has no range."""
from common import *
import http.client, re, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(String id, Optional<String> v) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')


def new(store):
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
    return store


def published(target):
    df("run", target)
    return {row["id"]: row["v"] for row in rows(target, "t")}


def serve(store, *options):
    """Starts a server on a free port, and returns its URL."""
    log = open(f"server-{time.monotonic_ns()}.log", "w+")
    process = subprocess.Popen([SCRIPT, "serve", store, "--port", "0", "--every", "off", *options], stdout=log, stderr=log)
    atexit.register(lambda: (process.kill(), process.wait()))
    for _ in range(600):
        found = re.search(r"http://127\.0\.0\.1:\d+", open(log.name).read())
        if found:
            return found.group()
        time.sleep(0.1)
    broken("the server did not start", open(log.name).read())


url = serve(new("store"))


def put(id, start):
    file = "".join(json.dumps(dict(id=f"{id}-{n}")).ljust(31) + "\n" for n in range(10))
    connection = http.client.HTTPConnection(url[7:], timeout=60)
    connection.request("PUT", f"/v1/inputs/in/batches/{id}", file[start:], {"Content-Range": f"bytes {start}-319/320"} if start else {})
    status = connection.getresponse().status
    return status, sum(key.startswith(id) for key in published(url))


if put("whole", 0) != (200, 10):
    broken("the control failed")
status, count = put("resumed", 256)
verdict(status == 200 and count != 10, f"the resumed upload got {status}, and {count} of its 10 records were published")

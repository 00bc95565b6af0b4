#!/usr/bin/env python3
"""`PUT …?snapshot` (or `?snapshot=`, as from an unset variable) gets 200, but is accepted as a batch of changes, so the records that it does not mention stay.
http.md: no parameter can silently "change what the request means". The control says `?snapshot=true`. A 400 would be right too."""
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


def put(id, keys):
    connection = http.client.HTTPConnection(url[7:], timeout=60)
    connection.request("PUT", f"/v1/inputs/in/batches/{id}", "".join(json.dumps(dict(id=key)) + "\n" for key in keys))
    return connection.getresponse().status


def stale_after(n, query):
    put(f"all-{n}", "abc")
    return put(f"dump-{n}?{query}", "ab") == 200 and "c" in published(url)


if stale_after(0, "snapshot=true") or "a" not in published(url):
    broken("the control failed")
wrong = [query for n, query in enumerate(("snapshot", "snapshot=", "snapshot=false&snapshot=true"), 1) if stale_after(n, query)]
verdict(bool(wrong), f"answered 200, and deleted nothing: {wrong}")

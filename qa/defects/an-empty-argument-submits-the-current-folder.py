#!/usr/bin/env python3
"""`submit STORE "$FILE"` with an unset variable names the path "", which is no file for any other program, and which `export --out` refuses. `submit` takes it
for the current folder: every old batch that lies there is accepted again, over newer records, with exit 0 (bad usage exits 2). On a store and through a server.
The control names a file that is not there."""
from common import *
import re, signal, time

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


store = os.path.abspath(new("store"))
df("submit", store, write("batches/old.jsonl", [dict(id="a", v="old")]))
df("submit", store, write("new.jsonl", [dict(id="a", v="new")]))
if attempt("submit", store, "missing", cwd="batches").returncode != 2 or published(store) != {"a": "new"}:
    broken("the control failed")
codes = [attempt("submit", target, "", cwd="batches").returncode for target in (store, serve(store))]
verdict(0 in codes, f"exit codes {codes}; the table is now {published(store)}")

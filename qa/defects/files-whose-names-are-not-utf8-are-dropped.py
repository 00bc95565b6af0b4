#!/usr/bin/env python3
"""Two files whose names differ only in bytes that are not UTF-8 (Latin-1 names) count as one. Through a server, the batch is then accepted without the other,
with exit 0. Which one is kept depends on the order of the folder, so the script puts the lines in each by turns. The control has UTF-8 names."""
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


url = serve(new("store"))
lost = {}
for encoding in ("utf-8", "latin-1"):
    for full in ("é", "è"):
        key = f"{encoding}-{ord(full)}"
        os.mkdir(key)
        for letter in "éè":
            open(key.encode() + b"/caf" + letter.encode(encoding) + b".jsonl", "w").write(json.dumps(dict(id=key)) + "\n" if letter == full else "")
        done = attempt("submit", url, key)
        if encoding == "utf-8" and (done.returncode or key not in published(url)):
            broken("the control failed", done.stderr)
        if done.returncode == 0 and key not in published(url):
            lost[key] = done.stdout.strip()
verdict(bool(lost), f"acknowledged, but in no table: {lost}")

#!/usr/bin/env python3
"""A page comes in a web archive with the text B. A snapshot in JSON Lines then gives it the text A. The crawler's
next archive has a revisit record with B's digest. 0.2.0 refused that batch, and CHANGELOG.md says that a revisit of
a page which the store "has with another digest" is refused. Now `submit` exits 0 without --skip-revisits, only lists
the URL, and the table keeps A. In the controls A comes in a web archive, or in a batch of changes. It holds if the
batch is refused, or the page becomes B. If DELTAFORGE_0_2 is set, that release must hold too."""
import json
import os
import subprocess
import tempfile
from common import SCRIPT, WORK, broken, build, verdict, write
import base64
import hashlib

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
JAR = build(
    "Pages",
    (
        'record Page(String url, String html) {} public void define(Pipeline p) { p.output("t",'
        ' p.input(Input.of("crawl", Page.class, "url")), "url"); }'
    ),
)
URL, A, B = "http://a.example/p", "<p>closed for repairs</p>", "<p>open</p>"


def warc(page, day, refers_to=None):
    block = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + ("" if refers_to else page)
    kind = (
        "response"
        if not refers_to
        else (
            "revisit\r\nWARC-Profile:"
            " http://netpreserve.org/warc/1.1/revisits/identical-payload-digest\r\nWARC-Refers-To-Date:"
            f" 2027-01-0{refers_to}T00:00:00Z"
        )
    )
    digest = base64.b32encode(hashlib.sha1(page.encode()).digest()).decode()
    with open("crawl.warc", "w", newline="") as out:
        out.write(
            f"WARC/1.1\r\nWARC-Type: {kind}\r\nWARC-Date: 2027-01-0{day}T00:00:00Z\r\nWARC-Target-URI: {URL}\r\n"
            f"WARC-Payload-Digest: sha1:{digest}\r\nContent-Length: {len(block)}\r\n\r\n{block}\r\n\r\n"
        )
    return "crawl.warc"


def is_stale(command, way):
    def call(*args, may_refuse=False):
        done = subprocess.run([command, *args], capture_output=True, text=True)
        if done.returncode and not (may_refuse and done.returncode == 2):
            broken(args, done.stderr)
        return done

    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    call("init", store, "--pipeline", "Pages", "--jar", JAR, "--partitions", "2")
    call("submit", store, warc(B, 1)), call("run", store)
    line = write("line.jsonl", [{"url": URL, "html": A}])
    call(
        "submit",
        store,
        *{"archive": lambda: [warc(A, 2)], "snapshot": lambda: [line, "--snapshot"], "change": lambda: [line]}[way](),
    ), call("run", store)
    if call("submit", store, warc(B, 3, refers_to=1), may_refuse=True).returncode:
        return False
    call("run", store)
    return [json.loads(row)["html"] for row in call("get", store, "t").stdout.splitlines()] != [B]


if is_stale(SCRIPT, "archive") or is_stale(SCRIPT, "change"):
    broken("a control left a stale page")
if "DELTAFORGE_0_2" in os.environ and is_stale(os.environ["DELTAFORGE_0_2"], "snapshot"):
    broken("0.2.0 left a stale page too")
stale = is_stale(SCRIPT, "snapshot")
verdict(
    stale, f"the revisit of {B} was accepted after the snapshot, and the table has {A}" if stale else "no stale page"
)

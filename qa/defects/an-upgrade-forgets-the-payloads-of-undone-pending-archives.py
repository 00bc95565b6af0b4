#!/usr/bin/env python3
"""416f7b0e accepts a WARC with page A, and a confirmed rollback (or a snapshot) that undoes it. Both are pending at the upgrade. The crawler then sends a revisit of A.
416f7b0e refuses that, and so does this build on a store of its own (the controls). After the upgrade it is accepted as "unchanged", and the page is missing or stale.
Needs $OLD_416F7B0E."""
from common import *
import base64, hashlib

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
OLD = os.environ.get("OLD_416F7B0E") or broken("set OLD_416F7B0E")
JAR = build("Pages", 'record Page(String url, String html) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("crawl", Page.class, "url")), "url"); }')
Z, A = b"<p>closed</p>", b"<p>open</p>"


def warc(day, body, revisit_of=None):
    block = b"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + (b"" if revisit_of else body)
    head = b"WARC-Record-ID: <urn:uuid:00000000-0000-4000-8000-00000000000%d>\r\nWARC-Date: 2027-01-0%dT00:00:00Z\r\n" % (day, day)
    head += b"WARC-Payload-Digest: sha1:%s\r\n" % base64.b32encode(hashlib.sha1(body).digest())
    if revisit_of:
        head += b"WARC-Profile: http://netpreserve.org/warc/1.1/revisits/identical-payload-digest\r\nWARC-Refers-To-Target-URI: http://a.example/p\r\nWARC-Refers-To-Date: 2027-01-0%dT00:00:00Z\r\n" % revisit_of
    open(f"{day}.warc", "wb").write(b"WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: http://a.example/p\r\n%sContent-Length: %d\r\n\r\n%s\r\n\r\n" % (b"revisit" if revisit_of else b"response", head, len(block), block))
    return f"{day}.warc"


def trial(name, before, after):
    store = f"{WORK}/{name}"
    call = lambda script, *args: subprocess.run([script, *args], capture_output=True, text=True)
    for args in (["init", store, "--pipeline", "Pages", "--jar", JAR, "--partitions", "2"], ["submit", store, warc(1, Z)], ["run", store],
                 ["submit", store, warc(2, A)], ["rollback", store, "--to", "1", "--confirm"]):
        call(before, *args).returncode and broken(args)
    call(after, "run", store).returncode and broken("run")
    sent = call(after, "submit", store, warc(3, A, revisit_of=2))
    call(after, "run", store)
    page = [row["html"] for row in rows(store, "t")]
    print(f"  {name}: the revisit of {A} exits {sent.returncode}, and the page is {page}", flush=True)
    return sent.returncode == 0 and page != [A.decode()]


(trial("new", SCRIPT, SCRIPT) or trial("old", OLD, OLD)) and broken("a control")
verdict(trial("upgraded", OLD, SCRIPT), "whether a revisit of an undone pending page is accepted after the upgrade")

#!/usr/bin/env python3
"""In one WARC file, a page changes from A to B, then a fetch gets a 503 (or a redirect), and then the page is A again, for which the crawler writes a revisit of the first fetch.
The 503 makes the reader forget B's digest, so the revisit is taken for "unchanged": the batch is accepted without `--skip-revisits`, and B stays.
The control is the same file without the 503, which is refused or gives A."""
from common import *
import base64, hashlib

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Pages", 'record Page(String url, String html) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("crawl", Page.class, "url")), "url"); }')
A, B = b"<p>open</p>", b"<p>closed for repairs</p>"


def record(payload, status=b"200 OK", is_revisit=False):
    block = b"HTTP/1.1 %s\r\nContent-Type: text/html\r\n\r\n%s" % (status, b"" if is_revisit else payload)
    kind = b"revisit\r\nWARC-Profile: http://netpreserve.org/warc/1.1/revisits/identical-payload-digest" if is_revisit else b"response"
    return b"WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: http://a.example/p\r\nWARC-Payload-Digest: sha1:%s\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n" % (
        kind, base64.b32encode(hashlib.sha1(payload).digest()), len(block), block)


def stale_after(*between):
    """The rows after A, these records and a revisit of A, unless they are right or the batch was refused."""
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "Pages", "--jar", JAR, "--partitions", "2")
    with open("crawl.warc", "wb") as out:
        out.write(record(A) + b"".join(between) + record(A, is_revisit=True))
    if attempt("submit", store, "crawl.warc").returncode:
        return None
    df("run", store)
    pages = [row["html"] for row in rows(store, "t")]
    return None if pages == [A.decode()] else pages


if stale_after(record(B)) is not None:
    broken("the control failed")
busy = record(b"busy", b"503 Service Unavailable")
cases = {"B, 503": [record(B), busy], "B, 302": [record(B), record(b"moved", b"302 Found")], "404, 503": [record(b"gone", b"404 Not Found"), busy]}
stale = {name: pages for name, between in cases.items() if (pages := stale_after(*between)) is not None}
verdict(stale, f"the page is {A.decode()}, and the tables that differ are {stale}")

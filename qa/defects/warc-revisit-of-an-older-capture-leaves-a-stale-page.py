#!/usr/bin/env python3
"""A page changes from A to B and back to A (or is a 404 for a day). A crawler that deduplicates by digest *within the URL*, as batches.md advises, writes a revisit
record that refers to the first capture. That is taken for "unchanged", so B stays for ever (or the page stays deleted), and `other_url_revisits` is 0.
The record's `WARC-Payload-Digest` shows that the kept page is another, and here the capture is even in the same batch. The control has a response instead."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Pages", 'record Page(String url, String html) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("crawl", Page.class, "url")), "url"); }')


def record(name, body, warc=b"", http=b"", kind=b"response", status=b"200 OK"):
    block = b"HTTP/1.1 %s\r\nContent-Type: text/html\r\n%s\r\n%s" % (status, http, body)
    return b"WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: http://a.example/%s\r\n%sContent-Length: %d\r\n\r\n%s\r\n\r\n" % (kind, name, warc, len(block), block)


def after(*archives):
    """The pages of a new store after these batches, and the answer to the last, or None if that was refused."""
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "Pages", "--jar", JAR, "--partitions", "2")
    for archive in archives:
        open("crawl.warc", "wb").write(archive)
        done = attempt("submit", store, "crawl.warc", "--json")
    df("run", store)
    return {row["url"].split("/")[-1]: row["html"] for row in rows(store, "t")}, None if done.returncode else json.loads(done.stdout)


import base64, hashlib

A, B = b"<p>open</p>", b"<p>closed for repairs</p>"
digest = lambda body: b"WARC-Payload-Digest: sha1:%s\r\n" % base64.b32encode(hashlib.sha1(body).digest())
day = lambda n: b"WARC-Record-ID: <urn:uuid:00000000-0000-4000-8000-00000000000%d>\r\nWARC-Date: 2027-01-0%dT00:00:00Z\r\n" % (n, n)
two_days = record(b"p", A, day(1) + digest(A)) + record(b"p", B, day(2) + digest(B))
if after(two_days + record(b"p", A, day(3) + digest(A)))[0] != {"p": A.decode()}:
    broken("the control failed")
# The first batch gives the store a table, even if the second is refused.
pages, answer = after(record(b"p", A), two_days + record(b"p", b"", day(3) + digest(A) + b"WARC-Profile: http://netpreserve.org/warc/1.1/revisits/identical-payload-digest\r\n"
                      b"WARC-Refers-To: <urn:uuid:00000000-0000-4000-8000-000000000001>\r\nWARC-Refers-To-Target-URI: http://a.example/p\r\nWARC-Refers-To-Date: 2027-01-01T00:00:00Z\r\n", kind=b"revisit"))
verdict(pages.get("p") != A.decode(), f"answer {answer}; the page is {pages}")

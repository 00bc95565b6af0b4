#!/usr/bin/env python3
"""A response is paired only with the record just before or after it. If a crawler writes its metadata between them, or has two fetches under way, the answer to a POST
is taken for the page, although the records name each other in `WARC-Concurrent-To`. The control has the same records with the request next to its response."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Pages", 'record Page(String url, String html) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("crawl", Page.class, "url")), "url"); }')
ID = b"<urn:uuid:00000000-0000-4000-8000-00000000000%d>"


def record(kind, number, block, beside=None, path=b"form"):
    return b"WARC/1.1\r\nWARC-Type: %s\r\nWARC-Record-ID: %s\r\nWARC-Target-URI: http://a.example/%s\r\n%sContent-Length: %d\r\n\r\n%s\r\n\r\n" % (
        kind, ID % number, path, b"WARC-Concurrent-To: %s\r\n" % (ID % beside) if beside else b"", len(block), block)


html = lambda text: b"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + text
PAGE = record(b"response", 1, html(b"the form"))
POST = record(b"request", 2, b"POST /form HTTP/1.1\r\n\r\n", beside=3)
ANSWER = record(b"response", 3, html(b"thank you"), beside=2)
NOTES = record(b"metadata", 4, b"fetchTimeMs: 5\r\n", beside=3)
OTHER = record(b"request", 5, b"GET /other HTTP/1.1\r\n\r\n", path=b"other")


def page_after(*records):
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "Pages", "--jar", JAR, "--partitions", "2")
    for archive, submit in ((PAGE, df), (b"".join(records), attempt)):
        with open("crawl.warc", "wb") as out:
            out.write(archive)
        submit("submit", store, "crawl.warc")
    df("run", store)
    return [row["html"] for row in rows(store, "t")]


if page_after(ANSWER, POST, NOTES) != ["the form"]:
    broken("the control failed")
pages = {"response, metadata, request": page_after(ANSWER, NOTES, POST), "two requests, response": page_after(POST, OTHER, ANSWER)}
verdict(any(page != ["the form"] for page in pages.values()), f"the pages are {pages}")

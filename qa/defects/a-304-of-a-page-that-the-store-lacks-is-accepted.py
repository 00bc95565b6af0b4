#!/usr/bin/env python3
"""A 304 is never refused, even if its ETag differs or the store lacks its page. If it has the ETag of the answer that
deleted the page, it is not even listed, and the page stays missing."""
import json

from common import attempt, broken, df, verdict
from sending_data_lib import fetch, revisit, warc

df("init", "store", "--pipeline", "webindex")


def etag(tag):
    return f'ETag: "{tag}"\r\n'


def not_modified(url):
    return warc("response", url, 3, f"HTTP/1.1 304 Not Modified\r\n{etag('a')}\r\n".encode())


CHANGED, LACKING, DELETED = (f"http://example.com/{name}" for name in ("changed", "lacking", "deleted"))


def send(*records):
    open("crawl.warc", "wb").write(b"".join(records))
    done = attempt("submit", "store", "crawl.warc", "--json")
    if done.returncode not in (0, 2):
        broken(done.stderr)
    return "refused" if done.returncode else "listed" if "refetch" in json.loads(done.stdout) else "accepted in silence"


# A single-page site may serve one file as its pages and as its error page.
send(
    fetch(CHANGED, 1, "<p>A", extra=etag("a")),
    fetch(CHANGED, 2, "<p>B", extra=etag("b")),
    fetch(DELETED, 1, "<p>A", extra=etag("a")),
    fetch(DELETED, 2, "<p>A", 404, extra=etag("a")),
)
if send(revisit(DELETED, 3, "<p>A")) != "refused":
    broken("the control, a revisit record, was not refused")
found = {url.split("/")[-1]: send(not_modified(url)) for url in (CHANGED, LACKING, DELETED)}
# To list the first two is right if the guide is changed to say so.
verdict("accepted in silence" in found.values(), f"304s of pages that the store does not have: {found}")

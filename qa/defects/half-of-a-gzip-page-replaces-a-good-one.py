#!/usr/bin/env python3
"""A response in several gzip members (as caches that join fragments send) that is cut, or garbled, in a later member's header is neither skipped nor counted:
the JDK's GZIPInputStream takes that for the end, and half a page replaces the kept one. The controls are the whole body, and a cut further on."""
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


import gzip

OLD, HALVES = b"<p>old</p>", (b"<p>first half</p>", b"<p>second half</p>")
one, two = (gzip.compress(half) for half in HALVES)
bodies = {b"whole": one + two, b"cut-later": one + two[:-9], b"cut-in-header": one + two[:6], b"garbled": one + two[:2] + b"\x09" + two[3:]}
pages, answer = after(b"".join(record(name, OLD) for name in bodies), b"".join(record(name, body, http=b"Content-Encoding: gzip\r\n") for name, body in bodies.items()))
if (pages["whole"], pages["cut-later"]) != (b"".join(HALVES).decode(), OLD.decode()):
    broken("the control failed", pages)
wrong = {name: pages[name] for name in ("cut-in-header", "garbled") if pages[name] != OLD.decode()}
verdict(bool(wrong), f"{wrong}, with the answer {answer}")

#!/usr/bin/env python3
"""A crawler dies inside a record and appends to its file, and the cut record's length ends where a later record ends. The new check looks only at `WARC-Block-Digest`,
but Heritrix writes only `WARC-Payload-Digest`. The file is accepted: page a gets WARC text, page b is lost, and nothing is skipped. The control is the file without the cut."""
from common import *
import base64, hashlib

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
JAR = build("Pages", 'record Page(String url, String html) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("crawl", Page.class, "url")), "url"); }')


def record(name, body, digest):
    block = b"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
    stated = base64.b32encode(hashlib.sha1(block if digest == b"Block" else body).digest())
    return b"WARC/1.0\r\nWARC-Type: response\r\nWARC-Target-URI: http://a.example/%s\r\nWARC-%s-Digest: sha1:%s\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n" % (name, digest, stated, len(block), block)


def after(archive):
    """The pages of a new store after this file, or None if it was refused."""
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "Pages", "--jar", JAR, "--partitions", "2")
    open("crawl.warc", "wb").write(archive)
    done = attempt("submit", store, "crawl.warc")
    if done.returncode:
        return None if done.returncode == 2 else broken(done.stderr)
    df("run", store)
    return {row["url"].split("/")[-1]: row["html"] for row in rows(store, "t")}


A, B = b"<p>a</p>" * 100, b"<p>b</p>"
found = {}
for digest in (b"Block", b"Payload"):
    first, second = record(b"a", A, digest), record(b"b", B, digest)
    if after(first + second) != {"a": A.decode(), "b": B.decode()}:
        broken("the control failed")
    pages = after(first[: -len(second)] + second)
    found[digest.decode()] = "refused" if pages is None else "right" if pages == {"b": B.decode()} else f"WRONG: pages {sorted(pages)}, a ends in {pages.get('a', '')[-70:]!r}"
verdict("WRONG" in str(found), found)

#!/usr/bin/env python3
"""A WARC has a page's GET, and later a HEAD, an OPTIONS or a POST of the same URL, each with its request record."""
from common import *
import uuid

PAGE = b"<html><body>kestrel falcon</body></html>"

def exchange(url, method, status, headers, body=b""):
    def record(kind, own, other, block):
        return (f"WARC/1.0\r\nWARC-Type: {kind}\r\nWARC-Target-URI: {url}\r\nWARC-Date: 2027-01-05T00:00:00Z\r\nWARC-Record-ID: {own}\r\n{other}"
                f"Content-Type: application/http;msgtype={kind}\r\nContent-Length: {len(block)}\r\n\r\n").encode() + block + b"\r\n\r\n"
    asked, answered = (f"<urn:uuid:{uuid.uuid4()}>" for _ in range(2))
    return (record("request", asked, "", f"{method} /{url.rsplit('/', 1)[1]} HTTP/1.1\r\nHost: example.com\r\n\r\n".encode())
            + record("response", answered, f"WARC-Concurrent-To: {asked}\r\n", f"HTTP/1.1 {status}\r\nContent-Type: text/html; charset=utf-8\r\n{headers}\r\n".encode() + body))

jar = build("Pages", """record Page(String url, String html) {}
  public void define(Pipeline p) { p.output("pages", p.input(Input.of("pages", Page.class, "url")), "url"); }""")
df("init", "store", "--pipeline", "Pages", "--jar", jar, "--partitions", "2")
later = {
    "control": ("HEAD", "200 OK", f"Content-Length: {len(PAGE)}\r\n"),
    "head": ("HEAD", "200 OK", ""),  # As nginx and PHP answer for a page that a GET gets in chunks.
    "options": ("OPTIONS", "200 OK", "Allow: GET, HEAD, OPTIONS\r\nContent-Length: 0\r\n"),  # As Flask and Django answer a preflight.
    "post": ("POST", "404 Not Found", "Content-Length: 0\r\n"),  # As Express answers for a route that has only a GET.
}
with open("a.warc", "wb") as out:
    for name, answer in later.items():
        out.write(exchange("http://example.com/" + name, "GET", "200 OK", f"Content-Length: {len(PAGE)}\r\n", PAGE))
        out.write(exchange("http://example.com/" + name, *answer))
if attempt("submit", "store", "a.warc").returncode == 2:
    verdict(False, "the archive is refused")
df("run", "store")
pages = {row["url"].rsplit("/", 1)[1]: row["html"] for row in rows("store", "pages")}
if pages.get("control") != PAGE.decode():
    broken("the control", pages)
print("control: after a HEAD whose answer has a length, the page stays")
wrong = {name: pages.get(name, "(deleted)") for name in later if pages.get(name) != PAGE.decode()}
verdict(wrong, f"pages after the answer to another method than GET: {wrong}")

#!/usr/bin/env python3
"""A page comes in a WARC, and a snapshot or a rollback undoes it before a run has taken it in. Its payload is then never noted,
so the crawler's next revisit of it passes for "unchanged", and the page stays missing or out of date.
The controls are the same batches with a run after each, where the revisit is refused or gives its page."""
from common import *
import base64, hashlib

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
JAR = build("Pages", 'record Page(String url, String html) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("crawl", Page.class, "url")), "url"); }')
URL, A, B = "http://a.example/p", "<p>closed for repairs</p>", "<p>open</p>"
OTHER = {"url": "http://a.example/other", "html": "other"}


def warc(page, day, refers_to=None):
    block = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + ("" if refers_to else page)
    kind = f"revisit\r\nWARC-Profile: http://netpreserve.org/warc/1.1/revisits/identical-payload-digest\r\nWARC-Refers-To-Date: 2027-01-0{refers_to}T00:00:00Z" if refers_to else "response"
    digest = base64.b32encode(hashlib.sha1(page.encode()).digest()).decode()
    with open("crawl.warc", "w", newline="") as out:
        out.write(f"WARC/1.1\r\nWARC-Type: {kind}\r\nWARC-Date: 2027-01-0{day}T00:00:00Z\r\nWARC-Target-URI: {URL}\r\n"
                  f"WARC-Payload-Digest: sha1:{digest}\r\nContent-Length: {len(block)}\r\n\r\n{block}\r\n\r\n")
    return "crawl.warc"


UNDOINGS = {
    "a snapshot without it": lambda store: df("submit", store, write("dump.jsonl", [OTHER]), "--snapshot", "--confirm"),
    "a snapshot with another text": lambda store: df("submit", store, write("dump.jsonl", [OTHER, {"url": URL, "html": A}]), "--snapshot"),
    "a rollback": lambda store: df("rollback", store, "--to", "1", "--confirm"),
}


def stale_after(undo, runs_between):
    """What the table has in place of B after its revisit, or False if that is B or the batch was refused."""
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "Pages", "--jar", JAR, "--partitions", "2")
    df("submit", store, warc(A, 1), write("other.jsonl", [OTHER]))
    df("run", store)
    df("submit", store, warc(B, 2))
    if runs_between:
        df("run", store)
    undo(store)
    df("run", store)
    if attempt("submit", store, warc(B, 3, refers_to=2)).returncode:
        return False
    df("run", store)
    page = {row["url"]: row["html"] for row in rows(store, "t")}.get(URL, "no page")
    return page != B and page


if any(stale_after(undo, runs_between=True) for undo in UNDOINGS.values()):
    broken("a control failed")
stale = {name: page for name, undo in UNDOINGS.items() if (page := stale_after(undo, runs_between=False))}
verdict(stale, f"the page is {B}; revisits that were accepted, and what the table has: {stale}")

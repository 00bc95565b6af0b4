#!/usr/bin/env python3
"""The guard of revisits reads the pending batches' files again in each of its rounds. Clean-up deletes those once they
are published, and the guard then starts over. Beside a steady crawl, a large batch is judged for ever.
A busy server cleans every 30 s. To keep the batch small, this asks for a clean-up every 2 s."""
import random
import threading

from common import broken, build, df, verdict
from sending_data_lib import ask, fetch, ok, revisit, start, steady_uploads, timed, working_in

build(
    "Pages",
    """
  record Page(String url, String html) {}
  public void define(Pipeline p) { p.output("pages", p.input(Input.of("crawl", Page.class, "url")), "url"); }""",
)
df("init", "store", "--pipeline", "Pages", "--jar", "job.jar")
server = start(
    "serve", "store", 8101, "--every", "now", options="-Xmx300m -XX:TieredStopAtLevel=4 -XX:ActiveProcessorCount=3"
)
PAGES = 500_000


def url(page):
    return f"http://example.com/{page:07}"


def crawl(kind, second):
    record = kind(url(0), second, "<p>A")
    for first in range(0, PAGES, 1000):
        yield b"".join(record.replace(url(0).encode(), url(page).encode()) for page in range(first, first + 1000))


def keep_cleaning():
    while not done.wait(2):
        ask(8101, "POST", "/v1/cleanups", b"")


PATH = "/v1/inputs/crawl/batches/{}?name=x.warc&skip_revisits=true"
ok(8101, "PUT", PATH.format("first"), crawl(fetch, 1))
ok(8101, "POST", "/v1/runs")
status, usual = timed(8101, "PUT", PATH.format("control"), crawl(revisit, 2))
if status != 200:
    broken("the control got", status)
ok(8101, "POST", "/v1/runs")
done = threading.Event()
threading.Thread(target=keep_cleaning, daemon=True).start()
with steady_uploads(8101, PATH, lambda: b"".join(fetch(url(random.randrange(PAGES)), 3, "<p>A") for _ in range(50)), 8):
    status, took = timed(8101, "PUT", PATH.format("recrawl"), crawl(revisit, 4), timeout=max(70, 3 * usual))
    print("still being judged:", working_in(server, "RevisitGuard.judge("))
done.set()
# A 503 says that it was accepted, and asks for a repeat.
verdict(
    status is None, f"an idle server accepts the recrawl in {usual} s; a busy one's answer after {took} s is {status}"
)

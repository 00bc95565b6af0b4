#!/usr/bin/env python3
"""While a server builds a new job, the old one publishes a page as A and then as B. The cutover keeps B, but forgets both payloads.
The crawler's next revisit of A then passes for "unchanged", and B stays. In the control the same batches are published before the deployment."""
from common import *
import base64, hashlib, socket, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=4 -XX:TieredStopAtLevel=1"
JOB = """record Page(String url, String html) {}
  public void define(Pipeline p) { var pages = p.input(Input.of("crawl", Page.class, "url")); p.output("t", pages, "url"); %s }
  static Page slowly(Page page) { try { if (page.html().equals("other")) Thread.sleep(15000); } catch (InterruptedException e) { throw new IllegalStateException(e); } return page; }"""
OLD, NEW = build("Pages", JOB % "", "old.jar"), build("Pages", JOB % 'p.output("u", pages.map(Page.class, Pages::slowly), "url");', "new.jar")
URL, A, B = "http://a.example/p", "<p>open</p>", "<p>closed for repairs</p>"


def warc(page, day, refers_to=None):
    block = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + ("" if refers_to else page)
    kind = f"revisit\r\nWARC-Profile: http://netpreserve.org/warc/1.1/revisits/identical-payload-digest\r\nWARC-Refers-To-Date: 2027-01-0{refers_to}T00:00:00Z" if refers_to else "response"
    digest = base64.b32encode(hashlib.sha1(page.encode()).digest()).decode()
    with open("crawl.warc", "w", newline="") as out:
        out.write(f"WARC/1.1\r\nWARC-Type: {kind}\r\nWARC-Date: 2027-01-0{day}T00:00:00Z\r\nWARC-Target-URI: {URL}\r\n"
                  f"WARC-Payload-Digest: sha1:{digest}\r\nContent-Length: {len(block)}\r\n\r\n{block}\r\n\r\n")
    return "crawl.warc"


def await_(what, is_done):
    deadline = time.time() + 90
    while not is_done():
        if time.time() > deadline:
            broken("waited too long for", what)
        time.sleep(0.3)


def stale_after(during_build):
    """What the table has in place of A after its revisit, or False if that is A or the batch was refused."""
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "Pages", "--jar", OLD, "--partitions", "2")
    df("submit", store, write("other.jsonl", [{"url": "http://a.example/other", "html": "other"}]))
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]
    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(server.kill)
    url = f"http://127.0.0.1:{port}"
    df("run", url)
    is_live = lambda: attempt("get", url, "u").returncode == 0

    def crawl():
        for day, page in enumerate((A, B), 1):
            df("submit", url, warc(page, day))
            df("run", url)

    if not during_build:
        crawl()
    df("deploy", store, "--pipeline", "Pages", "--jar", NEW)
    if during_build:
        time.sleep(3)
        crawl()
        if is_live():
            broken("the build ended too early")
    await_("the new job", is_live)
    is_refused = attempt("submit", url, warc(A, 3, refers_to=1)).returncode
    df("run", url)
    page = {row["url"]: row["html"] for row in rows(url, "t")}[URL]
    server.kill()
    return not is_refused and page != A and page


if stale_after(during_build=False):
    broken("the control failed")
stale = stale_after(during_build=True)
verdict(stale, f"the page is {A}; its revisit " + (f"was accepted, and the table has {stale}" if stale else "was refused or gave it"))

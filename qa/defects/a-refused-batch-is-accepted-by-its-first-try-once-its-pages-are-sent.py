#!/usr/bin/env python3
"""A server freezes while it checks a batch's revisit records. Another crawler sends a new page for one of them, so the second server refuses the batch:
"None of it was accepted. Send those pages first". The crawler does so, along with a newer text of another page. Then the first server wakes up, finds the
revisit fresh again, and accepts the refused batch, whose older text replaces the newer. In the control the crawler sends only the newer text."""
from common import *
import base64, hashlib, signal, socket, time, urllib.request

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
JAR = build("Pages", 'record Page(String url, String html) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("crawl", Page.class, "url")), "url"); }')
PAGES = 15000


def record(name, page, is_revisit=False):
    block = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + ("" if is_revisit else page)
    kind = "revisit\r\nWARC-Profile: http://netpreserve.org/warc/1.1/revisits/identical-payload-digest" if is_revisit else "response"
    digest = base64.b32encode(hashlib.sha1(page.encode()).digest()).decode()
    return f"WARC/1.1\r\nWARC-Type: {kind}\r\nWARC-Target-URI: http://a.example/{name}\r\nWARC-Payload-Digest: sha1:{digest}\r\nContent-Length: {len(block)}\r\n\r\n{block}\r\n\r\n"


def warc(name, records):
    with open(name, "w", newline="") as out:
        out.writelines(records)
    return name


def serve(store):
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]
    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(server.kill)
    url = f"http://127.0.0.1:{port}"
    df("status", url)
    return server, url


def reads_input(process, store):
    for fd in glob.glob(f"/proc/{process.pid}/fd/*"):
        try:
            if os.readlink(fd).startswith(os.path.realpath(store) + "/input/"):
                return True
        except OSError:
            pass
    return False


def outcome(sends_the_page):
    """The exit code of `submit`, whether its batch is in the log in the end, and the text of the page that came twice."""
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "Pages", "--jar", JAR, "--partitions", "2")
    df("submit", store, warc("first.warc", [record(i, f"page {i}") for i in range(PAGES)]))
    df("run", store)
    (first, first_url), (second, second_url) = serve(store), serve(store)
    recrawl = warc("recrawl.warc", [record("new", "older")] + [record(i, f"page {i}", is_revisit=True) for i in range(PAGES)])
    client = subprocess.Popen([SCRIPT, "submit", f"{first_url},{second_url}", recrawl, "--id", "recrawl"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    while not reads_input(first, store):
        if client.poll() is not None:
            broken("the first server was not seen to check the revisits")
    first.send_signal(signal.SIGSTOP)
    urllib.request.urlopen(urllib.request.Request(f"{second_url}/v1/inputs/crawl/batches/other?name=a.warc", record(7, "changed").encode(), method="PUT"))
    client.communicate(timeout=150)
    df("submit", second_url, warc("remedy.warc", [record("new", "newer")] + [record(7, "page 7")] * sends_the_page), "--id", "remedy")
    first.send_signal(signal.SIGCONT)
    time.sleep(8)
    is_accepted = "recrawl" in df("batches", store)
    first.kill()
    second.kill()
    df("run", store)
    return client.returncode, is_accepted, next(row["html"] for row in rows(store, "t") if row["url"].endswith("/new"))


if outcome(False)[2] != "newer":
    broken("the control failed")
code, is_accepted, text = outcome(True)
verdict(code == 2 and is_accepted, f"submit exited with {code}, its batch is {'' if is_accepted else 'not '}in the log, and the table has the {text} text")

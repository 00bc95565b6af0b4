#!/usr/bin/env python3
"""A batch changes a value in each of 500 rows, and deletes none. If the table's key is a decimal, the console shows the difference as hundreds of removed rows, and
none changed. The control is the same table with a long as its key. Needs chromium and chromedriver."""
from common import *
import socket, time, urllib.request

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
if not shutil.which("chromedriver"):
    broken("no chromedriver")
JAR = build("J", """record Row(long k, long v) {} record Price(java.math.BigDecimal k, long v) {} public void define(Pipeline p) { var rows = p.input(Input.of("in", Row.class, "k"));
  p.output("longs", rows, "k"); p.output("decimals", rows.map(Price.class, r -> new Price(java.math.BigDecimal.valueOf(r.k(), 2), r.v())), "k"); }""")
df("init", "store", "--pipeline", "J", "--jar", JAR, "--partitions", "2")
for v in (1, 2):
    df("submit", "store", write("a.jsonl", [{"k": k, "v": v} for k in range(500)]))
    df("run", "store")


def until(ask):
    for _ in range(300):
        try:
            if answer := ask():
                return answer
        except OSError:
            pass
        time.sleep(0.2)
    broken("no answer in time")


def start(command, path):
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    atexit.register(subprocess.Popen([*command, f"--port={port}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
    until(lambda: urllib.request.urlopen(f"http://127.0.0.1:{port}{path}"))
    return f"http://127.0.0.1:{port}"


def ask(url, body=None, method=None):
    try:
        return json.load(urllib.request.urlopen(urllib.request.Request(url, body, method=method)))
    except urllib.error.HTTPError as error:
        return json.load(error)


SERVER = start([SCRIPT, "serve", "store", "--every", "off"], "/healthz")
DRIVER = start(["chromedriver"], "/status")
browser = lambda path, body, method="POST": ask(DRIVER + path, json.dumps(body).encode(), method)["value"]
session = "/session/" + browser("/session", {"capabilities": {"alwaysMatch": {"goog:chromeOptions": {"args": ["--headless", "--no-sandbox"]}}}})["sessionId"]
atexit.register(browser, session, {}, "DELETE")


def caption(table):
    browser(session + "/url", {"url": "about:blank"})
    browser(session + "/url", {"url": f"{SERVER}/#tables?table={table}&version=2&since=1"})
    return until(lambda: browser(session + "/execute/sync", {"script": "return document.getElementById('rows-caption').textContent", "args": []}))


if ", 0 removed" not in caption("longs"):
    broken("the control failed")
said = caption("decimals")
verdict("removed" in said and ", 0 removed" not in said, f"no key was removed, and the console says {said!r}")

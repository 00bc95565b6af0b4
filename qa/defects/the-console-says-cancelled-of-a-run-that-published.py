#!/usr/bin/env python3
"""The operator clicks "Cancel run" in the console just after the run has published, before the page's next poll. The server answers {"cancelled": []},
and the console says "Cancelled. The batches stay pending.", although they are published. The control clicks while the run is under way. Needs chromium and chromedriver."""
from common import *
import socket, threading, time, urllib.request

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
if not shutil.which("chromedriver"):
    broken("no chromedriver")
JAR = build("Slow", """record Row(long k) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "k")).map(Row.class, r -> {
  try { Thread.sleep(6000); } catch (InterruptedException e) { throw new RuntimeException(e); } return r; }), "k"); }""")
df("init", "store", "--pipeline", "Slow", "--jar", JAR, "--partitions", "2")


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
script = lambda text: browser(session + "/execute/sync", {"script": "const button = document.getElementById('cancel'), notice = document.getElementById('notice');" + text, "args": []})
df("submit", SERVER, write("a.jsonl", [{"k": 1}]))


def cancel(late):
    """Returns what the console said, if its button was on show, and how many batches are pending."""
    browser(session + "/url", {"url": "about:blank"})
    browser(session + "/url", {"url": SERVER})
    run = threading.Thread(target=ask, args=(SERVER + "/v1/runs?mode=full", b""))
    run.start()
    until(lambda: script("return !button.hidden"))
    if late:
        run.join()
    said = script("return !button.hidden && (button.click(), true)") and until(lambda: script("return !notice.hidden && notice.textContent"))
    run.join()
    status = ask(SERVER + "/v1/status")
    return said, status["accepted"] - status["input_version"]


said, pending = cancel(late=False)
if not said or "Cancelled" not in said or pending != 1:
    broken("the control failed", said, pending)
for _ in range(5):
    said, pending = cancel(late=True)
    if said:
        verdict("stay pending" in said and pending == 0, f"the console said {said!r}, and {pending} batches are pending")
broken("the button was always gone")

#!/usr/bin/env python3
"""An input's key is an optional string, and the record whose key is the word null is in quarantine. The console's button Release sends that word without quotes,
which means the absent key. So the record stays in quarantine. The control is a record with the key "nul". Needs chromium and chromedriver."""
from common import *
import socket, time, urllib.request

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
if not shutil.which("chromedriver"):
    broken("no chromedriver")
JAR = build("Copy", 'record Row(Optional<String> k) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "k")), "k"); }')
df("init", "store", "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
df("submit", "store", write("a.jsonl", [{"k": "nul"}, {"k": "null"}]))
df("run", "store")
for key in ("nul", '"null"'):
    df("quarantine", "store", key)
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


def browser(path, body, method="POST"):
    return json.load(urllib.request.urlopen(urllib.request.Request(DRIVER + path, json.dumps(body).encode(), method=method)))["value"]


SERVER = start([SCRIPT, "serve", "store", "--every", "off"], "/healthz")
DRIVER = start(["chromedriver"], "/status")
session = "/session/" + browser("/session", {"capabilities": {"alwaysMatch": {"goog:chromeOptions": {"args": ["--headless", "--no-sandbox"]}}}})["sessionId"]
atexit.register(browser, session, {}, "DELETE")
script = lambda text: browser(session + "/execute/sync", {"script": "const buttons = [...document.querySelectorAll('#quarantined button')];" + text, "args": []})
browser(session + "/url", {"url": SERVER})
until(lambda: script("return buttons.length === 2"))
script("buttons.forEach((button) => button.click())")
until(lambda: script("return buttons.every((button) => button.textContent === 'Released' || !button.ariaDisabled)"))
shown = script("return [...buttons.map((button) => button.textContent), document.getElementById('notice').textContent]")
df("run", SERVER)
keys = sorted(row["k"] for row in rows(SERVER, "t"))
if "nul" not in keys:
    broken("the control failed")
verdict(keys != ["nul", "null"], f"the console showed {shown}, and the table has the keys {keys}")

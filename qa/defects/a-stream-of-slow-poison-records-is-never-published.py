#!/usr/bin/env python3
"""A server has --on-poison quarantine. A crawler sends a batch every second, in which one page is poison: the same URL, with a new token each time. The map gives up
on it only after 93 s. A run holds uploads while it looks for the newest revision, but for 90 s at most, so each of its quarantines is overtaken, and it looks
again. Nothing is published, and uploads wait for nearly all the time. In the control, which runs beside it, the map gives up after 60 s."""
from common import *
from concurrent.futures import ThreadPoolExecutor
import http.client, socket, threading, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
SECONDS = 285
JAR = build("Pages", """record Page(String url, String html, int seconds) {}
  public void define(Pipeline p) {
    p.output("pages", p.input(Input.of("crawl", Page.class, "url")).map(Page.class, page -> {
      if (page.seconds() > 0) {
        try { Thread.sleep(1000L * page.seconds()); } catch (InterruptedException e) { throw new IllegalStateException(e); }
        throw new IllegalStateException("cannot parse");
      }
      return page; }), "url");
  }""")


def under_a_stream(seconds):
    store = f"store-{seconds}"
    df("init", store, "--pipeline", "Pages", "--jar", JAR, "--partitions", "2")
    df("submit", store, write(f"{seconds}.jsonl", [dict(url=f"old{i}", html="fine", seconds=0) for i in range(100)]))
    df("run", store)
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]
    waits, ended = [], threading.Event()

    def ask(method, path, body=None):
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=150)
        connection.request(method, path, body)
        return json.loads(connection.getresponse().read())

    def crawl():
        while not ended.wait(1):
            n, sent = len(waits), time.time()
            pages = [dict(url=f"new{n}", html="fine", seconds=0), dict(url="trap", html=f"token {n}", seconds=seconds)]
            try:
                ask("PUT", f"/v1/inputs/crawl/batches/b{n}", "\n".join(map(json.dumps, pages)))
            except OSError:
                pass
            waits.append(round(time.time() - sent))

    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "now", "--on-poison", "quarantine"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        for _ in range(600):
            try:
                status = ask("GET", "/v1/status")
                break
            except OSError:
                time.sleep(0.1)
        start = time.time()
        threading.Thread(target=crawl, daemon=True).start()
        while status["version"] == 1 and time.time() < start + SECONDS:
            time.sleep(1)
            status = ask("GET", "/v1/status")
        return dict(published=status["version"] > 1, seconds=round(time.time() - start), pending=status["accepted"] - status["input_version"], long_waits=[wait for wait in waits if wait > 5])
    finally:
        ended.set()
        server.kill()
        server.wait()


with ThreadPoolExecutor() as pool:
    control, found = pool.map(under_a_stream, (60, 93))
if not control["published"]:
    broken("the control gave", control)
verdict(not found["published"], f"{found}; the control: {control}")

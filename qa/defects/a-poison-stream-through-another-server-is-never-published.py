#!/usr/bin/env python3
"""Two servers share a store. One runs, with --on-poison quarantine. A crawler sends a batch five times a second, in which one page is poison: the same URL with
a new token each time. If it sends them to the other server, every run fails and nothing is published while the stream lasts. The control sends them to the one that runs."""
from common import *
import http.client, socket, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
SECONDS = 35
job = build("Pages", """record Page(String url, String html) {}
  public void define(Pipeline p) {
    p.output("pages", p.input(Input.of("crawl", Page.class, "url")).map(Page.class, page -> {
      if (page.html().startsWith("poison")) {
        try { Thread.sleep(500); } catch (InterruptedException e) { throw new IllegalStateException(e); }  // So that a run outlasts the gap between two batches.
        throw new IllegalStateException("cannot parse");
      }
      return page; }), "url");
  }""")


def ask(port, method, path, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    connection.request(method, path, body)
    answer = connection.getresponse()
    return json.loads(answer.read()) if answer.status == 200 else broken(path, answer.read())


def trial(store, target):
    df("init", store, "--pipeline", "Pages", "--jar", job, "--partitions", "2")
    df("submit", store, write("a.jsonl", [dict(url=f"old{i}", html="fine") for i in range(100)]))
    df("run", store)
    servers, ports = [], []
    try:
        for every in ("now", "off"):
            with socket.socket() as free:
                free.bind(("127.0.0.1", 0))
                ports.append(free.getsockname()[1])
            servers.append(subprocess.Popen([SCRIPT, "serve", store, "--port", str(ports[-1]), "--every", every, "--on-poison", "quarantine"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            for _ in range(600):
                try:
                    ask(ports[-1], "GET", "/v1/status")
                    break
                except OSError:
                    time.sleep(0.1)
        start, n = time.time(), 0
        while time.time() < start + SECONDS:
            n += 1
            ask(ports[target], "PUT", f"/v1/inputs/crawl/batches/b{n}", json.dumps(dict(url=f"new{n}", html="fine")) + "\n" + json.dumps(dict(url="trap", html=f"poison {n}")))
            time.sleep(0.2)
        end = ask(ports[0], "GET", "/v1/status")
        return dict(versions=end["version"] - 1, pending=end["accepted"] - end["input_version"], failure=end.get("last_failure"))
    finally:
        for server in servers:
            server.kill()
            server.wait()


control = trial("control", 0)
if control["versions"] < 3:
    broken("the control gave", control)
found = trial("store", 1)
verdict(found["versions"] < 3, f"in {SECONDS} s: {found}; the control: {control}")

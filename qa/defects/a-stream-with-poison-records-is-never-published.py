#!/usr/bin/env python3
"""A server has --on-poison quarantine, and a crawler sends a small batch five times a second. One page in each is poison: the same URL, with a new token at
each fetch, so that only one record is ever in quarantine. After a run has accepted its quarantines, it starts again on all that has arrived meanwhile,
finds the next poison revision there, and so on without end. No version is published and no run fails while the stream lasts, and a fixed job that
is deployed cannot cut over. In the control only the first batch has a poison page."""
from common import *
import http.client, socket, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=3"
SECONDS = 45

def job(jar, throws):
    build("Pages", """record Page(String url, String html) {}
      public void define(Pipeline p) {
        p.output("pages", p.input(Input.of("crawl", Page.class, "url")).map(Page.class, page -> {
          if (%s && page.html().startsWith("poison")) {
            try { Thread.sleep(500); } catch (InterruptedException e) { throw new IllegalStateException(e); }  // So that a run outlasts the gap between two batches.
            throw new IllegalStateException("cannot parse");
          }
          return page; }), "url");
      }""" % throws, jar)
    return ["--pipeline", "Pages", "--jar", jar]

LIVE, FIXED = job("live.jar", "true"), job("fixed.jar", "false")

def under_a_stream(store, poison_goes_on):
    df("init", store, *LIVE, "--partitions", "2")
    df("submit", store, write("a.jsonl", [dict(url=f"old{i}", html="fine") for i in range(100)]))
    df("run", store)
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]

    def ask(method, path, body=None):
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        connection.request(method, path, body)
        answer = connection.getresponse()
        return json.loads(answer.read()) if answer.status == 200 else broken(path, answer.read())

    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "now", "--on-poison", "quarantine"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        for _ in range(600):
            try:
                ask("GET", "/v1/status")
                break
            except OSError:
                time.sleep(0.1)
        start, deploy, n = time.time(), None, 0
        while time.time() < start + SECONDS:
            n += 1
            trap = dict(url="trap", html=f"poison {n}" if poison_goes_on or n == 1 else f"fine {n}")
            ask("PUT", f"/v1/inputs/crawl/batches/b{n}", json.dumps(dict(url=f"new{n}", html="fine")) + "\n" + json.dumps(trap))
            if not deploy and time.time() > start + SECONDS / 2:
                halfway = ask("GET", "/v1/status")
                deploy = subprocess.Popen([SCRIPT, "deploy", store, *FIXED], stdout=subprocess.DEVNULL)
            time.sleep(0.2)
        end = ask("GET", "/v1/status")
        if deploy.wait():
            broken("deploy")
        return dict(versions_by_halfway=halfway["version"] - 1, versions=end["version"] - 1, pending=end["accepted"] - end["input_version"], failure=end.get("last_failure"),
                    deployment=(end.get("deployment") or {}).get("state", "live"))
    finally:
        server.kill()
        server.wait()

control = under_a_stream("control", False)
if control["versions_by_halfway"] < 3:
    broken("the control gave", control)
found = under_a_stream("store", True)
verdict(found["versions_by_halfway"] < 3, f"in {SECONDS} s: {found}; the control: {control}")

"""While a lone server's worker meets a record that fills its heap, sound uploads get 500, with no code and no
Retry-After.

Promise: if the worker dies or runs out of heap, an upload gets 503 (docs/internals/workers.md), and every error
has a `code`. Our Java client retries all the same, but to a plain HTTP producer 500 means that the job threw or
data is damaged.

Trigger: ordinary fault. A map fills the heap on one record, which the server quarantines. Four producers send
sound batches meanwhile. In the control that map throws.

Cause: the worker parses uploads in the heap that the map fills. ForwardedUploads.Forwarding.failureOf throws the
worker's OutOfMemoryError as the server's own, and Problems.describe makes 500 of it.
"""

import atexit
import collections
import http.client
import os
import subprocess
import threading

from common import SCRIPT, WORK, broken, build, df, lines, until, use_java, verdict

use_java(f"-Xmx512m -XX:ActiveProcessorCount=4 -Djava.io.tmpdir={WORK}")
build(
    "Pages",
    """public record Page(String url, String html) {} public record Size(String url, long size) {}
  static Size size(Page page) {
    if (page.html().equals("throw")) throw new IllegalStateException();
    List<long[]> held = new ArrayList<>();
    while (page.html().equals("fill")) { long[] more = new long[2000];
      for (int i = 1; i < 20000; i++) more[i % 2000] += more[(i - 1) % 2000] + i; held.add(more); }
    return new Size(page.url(), page.html().length());
  }
  public void define(Pipeline p) {
    p.output("sizes", p.input(Input.of("crawl", Page.class, "url")).map(Size.class, Pages::size), "url"); }""",
)
SOUND = lines({"url": f"https://a.example/{n}", "html": "<p>hello", "headers": "x" * 50_000} for n in range(60))


def ask(port: int, method: str, path: str, body: bytes = b"") -> tuple[int, str]:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=120)
    try:
        connection.request(method, path, body)
        answer = connection.getresponse()
        return answer.status, answer.read().decode()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e)
    finally:
        connection.close()


def failures(poison: str, port: int, rounds: int) -> collections.Counter:
    df("init", poison, "--pipeline", "Pages", "--jar", "job.jar", "--partitions", "4")
    with open(f"{poison}.log", "w") as log:
        server = subprocess.Popen(
            [SCRIPT, "serve", poison, "--port", str(port), "--every", "off", "--on-poison", "quarantine"],
            stdout=log,
            stderr=log,
        )
    atexit.register(server.kill)
    if not until(lambda: ask(port, "PUT", "/v1/inputs/crawl/batches/first", SOUND)[0] == 200, 90):
        broken("the server takes no batch")
    failed, done = collections.Counter(), threading.Event()

    def produce() -> None:
        while not done.wait(0.05):
            status, text = ask(port, "PUT", f"/v1/inputs/crawl/batches/{os.urandom(8).hex()}", SOUND)
            if status not in (200, 429, 503):
                failed[status, text[-90:]] += 1

    producers = [threading.Thread(target=produce, daemon=True) for _ in range(4)]
    for producer in producers:
        producer.start()
    for n in range(rounds):
        page = lines([{"url": f"https://b.example/{n}", "html": poison}])
        until(lambda: ask(port, "PUT", f"/v1/inputs/crawl/batches/poison-{n}", page)[0] == 200, 60)
        ask(port, "POST", "/v1/runs")
        if failed:
            break
    done.set()
    for producer in producers:
        producer.join()
    server.terminate()
    server.wait()
    return failed


if failed := failures("throw", 8100, 3):
    broken("the control failed:", failed)
failed = failures("fill", 8101, 6)
verdict(failed, f"sound uploads got {dict(failed)}" if failed else "every sound upload got 200, 429 or 503")

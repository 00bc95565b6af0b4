#!/usr/bin/env python3
"""As one-poison-record-holds-all-uploads-for-a-sound-batchs-maps, but the map loads a model on first use, in 7 s. The poison record throws at once. The first attempt pays
for the model, so the poison passes for slow and the hold has no end. In the control, which runs beside it, the poison is the same and no model is loaded."""
from common import *
from concurrent.futures import ThreadPoolExecutor
import http.client, socket, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
JAR = build("Pages", """record Page(String url, String text) {}
  record Scored(String url, int score) {}
  static void sleep(long millis) { try { Thread.sleep(millis); } catch (InterruptedException e) { throw new IllegalStateException(e); } }
  static class Model { static { sleep(7000); } static void use() {} }
  public void define(Pipeline p) {
    var score = dev.deltaforge.api.costly.CostlyMap.of("score", String.class, Integer.class, (String text) -> { return text.length(); })
      .version("1").concurrency(1);
    p.output("pages", p.input(Input.of("crawl", Page.class, "url")).map(Page.class, page -> {
      if (page.url().equals("b7000")) { Model.use(); }
      if (page.text().equals("slow")) { sleep(1000); }
      if (page.text().startsWith("new")) { sleep(1000); }
      if (page.text().equals("poison")) { throw new IllegalStateException("cannot parse"); }
      return page; }).costlyMap(score, Page::text, Scored.class, (page, it) -> new Scored(page.url(), it)), "url");
  }""")


def small_upload(load):
    """Returns how `submit` ends, and after how many seconds."""
    store, text = f"store-{load}", "poison"
    df("init", store, "--pipeline", "Pages", "--jar", JAR, "--partitions", "1")
    df("submit", store, write(f"{load}.jsonl", [dict(url=f"old{i}", text="fine") for i in range(5000)]))
    df("run", store)
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]

    def ask(method, path, records=()):
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        connection.request(method, path, "\n".join(map(json.dumps, records)) or None)
        return json.loads(connection.getresponse().read())

    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "now", "--on-poison", "quarantine"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        for _ in range(600):
            try:
                ask("GET", "/v1/status")
                break
            except OSError:
                time.sleep(0.1)
        time.sleep(3)
        ask("PUT", "/v1/inputs/crawl/batches/first", [dict(url="a", text="slow"), dict(url=f"b{load}", text=text)])
        time.sleep(1.2)
        ask("PUT", "/v1/inputs/crawl/batches/sound", [dict(url=f"new{i}", text=f"new {i}") for i in range(150)])
        time.sleep(18)
        start = time.time()
        done = attempt("submit", f"http://127.0.0.1:{port}", write(f"small-{load}.jsonl", [dict(url="c", text="fine")]), "--id", "small")
        return dict(exit=done.returncode, seconds=round(time.time() - start), said=(done.stdout or done.stderr).strip()[-200:])
    finally:
        server.kill()
        server.wait()


with ThreadPoolExecutor() as pool:
    control, found = pool.map(small_upload, (0, 7000))
if control["exit"] or control["seconds"] > 30:
    broken("the control gave", control)
verdict(found["exit"] or found["seconds"] > 100, f"an upload of one line: {found}; the control: {control}")

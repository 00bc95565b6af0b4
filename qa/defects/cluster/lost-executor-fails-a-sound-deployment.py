#!/usr/bin/env python3
"""A map gives each page's distinct words from a `Set.copyOf`, whose order differs between JVMs. The rows are the same, and the engine takes the job for
deterministic. But when an executor dies, Spark repeats its map task in another JVM, which combines other rows at each spill. The audit then compares
them with the first attempt's digest and refuses, and a refusal of the audit ends a deployment for good. So one killed executor fails a sound deployment.
The controls are the same job without the kill, and the same kill with the words sorted. Spark's own shuffle is used, as on a team's own Spark. About 3 minutes."""
from common import *
import http.client, signal, time, urllib.parse
from network_lib import call, up

import random

jar = build("Words", """public record Doc(long id, String text) {}
  public record Use(String word, long n) {}
  public record Total(String word, long pages, long n) {}
  /** Only tells the script that the second stage has begun here, and gives it time to kill this process. */
  static final Set<String> told = new HashSet<>();
  static synchronized void tell(String file) {
    try { if (told.add(file)) { dev.deltaforge.guard.Outside.write(file, "" + ProcessHandle.current().pid()); Thread.sleep(1200); } }
    catch (Exception e) { told.remove(file); }
  }
  public void define(Pipeline p) {
    int n = p.parameters().integer("n", 0), sorted = p.parameters().integer("sorted", 1);
    String marker = p.parameters().string("marker");
    Rows<Doc> docs = p.input(Input.of("docs", Doc.class, "id"));
    if (n == 0) { p.output("ids", docs.map(Use.class, d -> new Use("", d.id())), "word"); return; }
    p.output("words", docs.flatMap(Use.class, (d, out) -> {
        List<String> words = Arrays.asList(d.text().split(" "));
        for (String word : sorted == 1 ? new TreeSet<>(words) : Set.copyOf(words)) out.accept(new Use(word, n));
      }).groupBy(String.class, Use::word).totals("totals", Total.class, Use::n).filter(t -> { tell(marker); return t.pages() > 15; }), "word");
  }""")
jar = os.path.abspath(jar)
STORE, SERVERS = up("--workers", "3", "--every", "off", "--partitions", "12", "--pipeline", "Words", "--jar", jar, "--param", "marker=none",
                    "--set", "spark.deltaforge.shufflePlugin=false")
r = random.Random(1)
vocabulary = [r.randbytes(8).hex() for _ in range(600_000)]
df("submit", "http://" + SERVERS[0], write("docs.jsonl", (dict(id=i, text=" ".join(r.choices(vocabulary, k=200))) for i in range(20_000))))
df("run", "http://" + SERVERS[0])


def deploy(n, sorted, kill):
    marker = os.path.abspath(f"marker{n}")
    df("deploy", STORE, "--jar", jar, "--param", f"n={n}", "--param", f"sorted={sorted}", "--param", f"marker={marker}")
    if kill:
        os.kill(int(until(lambda: os.path.exists(marker) and open(marker).read(), 120) or broken("the build did not begin")), signal.SIGKILL)
    newest = lambda: json.loads(call(SERVERS[0], "GET", "/v1/deployments")[1])["deployments"][0]
    until(lambda: newest()["state"] != "building", 200)
    print(f"sorted={sorted} kill={kill}: {newest()['state']} {json.dumps(newest().get('failure'))[:500]}", flush=True)
    df("cluster", "up", "c")
    return newest()


if deploy(1, 0, False)["state"] != "live" or deploy(2, 1, True)["state"] != "live":
    broken("a control failed")
for n in (3, 4):
    last = deploy(n, 0, True)
    if last["state"] != "live":
        verdict(True, f"after one executor was killed, a sound deployment is {last['state']}: {json.dumps(last.get('failure'))[:400]}")
verdict(False, "the deployments went live")

#!/usr/bin/env python3
"""The rule is that "a mismatch is a lost block, and is made again". Without the plug-in (the default on a team's own Spark), only LZ4's frames are checked, and a stream
that ends early between two frames passes. So does a wrong offset in the index. The audit then refuses, which blames the job, and ends a sound deployment for good.
Here a finished map task's shuffle file loses its contents. The control flips a bit in the same file, which is made again."""
from common import *
import re, time, urllib.request

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2 -Dspark.deltaforge.preferredWorkers.runBytes=1 " + os.environ.get("MORE_OPTS", "")  # As for over 16 MiB.
os.environ["SPARK_LOCAL_DIRS"] = f"{WORK}/shuffle"
ROWS = 100_000
build("Revenue", """record Sale(long id, String shop, long cents, String note) {} record Total(String shop, long sales, long cents) {}
  static final java.util.concurrent.atomic.AtomicLong SEEN = new java.util.concurrent.atomic.AtomicLong();
  /** Only holds the last map task back, until the script has damaged the output of another. */
  static void hold(String gate) {
    try { dev.deltaforge.guard.Outside.createFile(gate + ".reached"); for (int i = 0; i < 200 && !dev.deltaforge.guard.Outside.exists(gate); i++) Thread.sleep(100); }
    catch (Exception e) { throw new IllegalStateException(e); }
  }
  public void define(Pipeline p) {
    int n = p.parameters().integer("n", 0); String gate = p.parameters().string("gate");
    p.output("totals", p.input(Input.of("sales", Sale.class, "id")).filter(s -> { if (n > 0 && SEEN.incrementAndGet() == 100_000) hold(gate); return true; })
        .groupBy(String.class, s -> "SHOP" + n + "-" + s.shop()).totals("totals", Total.class, Sale::cents), "shop");
  }""")
df("init", "store", "--pipeline", "Revenue", "--jar", "job.jar", "--partitions", "8", "--param", "gate=none")
df("submit", "store", write("a.jsonl", (dict(id=i, shop=str(i % 40), cents=1, note=os.urandom(300).hex()) for i in range(ROWS))))
df("run", "store")
with open("server.log", "w") as log:
    server = subprocess.Popen([SCRIPT, "serve", "store", "--port", "0", "--every", "off", "--spark", "local[4]"], stdout=log, stderr=log)
atexit.register(lambda: (server.kill(), server.wait()))


def until(seconds, condition):
    end = time.time() + seconds
    while time.time() < end:
        if result := condition():
            return result
        time.sleep(0.1)
    broken("timed out at line", condition.__code__.co_firstlineno, open("server.log").read()[-300:])


URL = until(120, lambda: re.search(r"at (http://[\d.:]+)", open("server.log").read()))[1]


def newest():
    return json.load(urllib.request.urlopen(URL + "/v1/deployments", timeout=60))["deployments"][0]


def flip(file):
    file.seek(40)
    byte = file.read(1)[0]
    file.seek(40)
    file.write(bytes([byte ^ 1]))


def deploy(n, damage):
    gate = f"{WORK}/gate{n}"
    df("deploy", "store", "--jar", "job.jar", "--param", f"n={n}", "--param", f"gate={gate}")
    until(120, lambda: os.path.exists(gate + ".reached"))
    for path in until(15, lambda: [path for path in glob.glob("shuffle/blockmgr-*/*/shuffle_*.data") if b"SHOP%d" % n in open(path, "rb").read()])[:1]:
        with open(path, "r+b") as file:
            damage(file)
    open(gate, "w").close()
    until(180, lambda: newest()["state"] != "building")
    return newest()


if deploy(1, flip)["state"] != "live":
    broken("the control failed", newest())
for n in (2, 3, 4):
    last = deploy(n, lambda file: file.truncate(0))
    if last["state"] != "live" or sum(row["cents"] for row in rows(URL, "totals")) != ROWS:
        verdict(True, f"after one shuffle file was emptied, a sound deployment is {last['state']}: {json.dumps(last.get('failure'))[:400]}")
verdict(False, "the deployments went live")

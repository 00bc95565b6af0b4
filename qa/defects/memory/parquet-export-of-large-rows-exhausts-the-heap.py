#!/usr/bin/env python3
"""A table has 100 rows of 12 MB. A server with 2 GB exports it as JSON Lines, but not as Parquet."""
from common import *
import re, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx2g -XX:ActiveProcessorCount=3"
jar = build("Docs", """record Item(long id) {} record Doc(long id, String text) {}
  public void define(Pipeline p) {
    p.output("docs", p.input(Input.of("items", Item.class, "id")).map(Doc.class, i -> new Doc(i.id(), ("word " + (1000 + i.id()) + ". ").repeat(1_090_000))), "id");
  }""")
df("init", "store", "--pipeline", "Docs", "--jar", jar, "--partitions", "16")
for part in range(4):
    df("submit", "store", write("a.jsonl", [dict(id=i) for i in range(part, 100, 4)]))
    df("run", "store")
server = subprocess.Popen([SCRIPT, "serve", "store", "--port", "0", "--every", "off"], stdout=open("log", "w"), stderr=subprocess.STDOUT)
atexit.register(lambda: (server.kill(), server.wait()))
for _ in range(600):
    if url := re.search(r"http://127\.0\.0\.1:\d+", open("log").read()): break
    time.sleep(.1)
else:
    broken("the server did not start")

def split(format):
    done = subprocess.run(["curl", "-sS", "--noproxy", "*", "-m", "150", "-o", "/dev/null", "-w", "%{http_code}", f"{url.group()}/v1/tables/docs/splits/0?of=1&version=4&format={format}"], capture_output=True, text=True)
    return done.returncode == 0 and done.stdout == "200", f"{format}: status {done.stdout} {done.stderr.strip()}"

whole, text = split("jsonl")
print("control:", text)
if not whole or "OutOfMemoryError" in open("log").read(): broken("the control")
whole, text = split("parquet")
exhausted = "OutOfMemoryError" in open("log").read()
verdict(exhausted or not whole, f"{text}; the server's heap was {'exhausted' if exhausted else 'not exhausted'}")

#!/usr/bin/env python3
"""Sixteen clients read a table of 80 MB as Parquet at once, from a server with 512 MB. The control reads it as JSON Lines."""
from common import *
import re, time
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=4"
jar = build("Docs", """record Item(long id) {} record Doc(long id, byte[] text) {}
  public void define(Pipeline p) { p.output("docs", p.input(Input.of("items", Item.class, "id")).map(Doc.class, i -> {byte[] b=new byte[10000]; new Random(i.id()).nextBytes(b); return new Doc(i.id(), b);}), "id"); }""")
df("init", "store", "--pipeline", "Docs", "--jar", jar, "--partitions", "16")
df("submit", "store", write("a.jsonl", [dict(id=i) for i in range(8000)])); df("run", "store")
server = subprocess.Popen([SCRIPT, "serve", "store", "--port", "0", "--every", "off"], stdout=open("log", "w"), stderr=subprocess.STDOUT)
atexit.register(lambda: (server.kill(), server.wait()))
for _ in range(600):
    if url := re.search(r"http://127\.0\.0\.1:\d+", open("log").read()): break
    time.sleep(.1)
def splits(format):
    asked = [subprocess.Popen(["curl", "-sS", "--noproxy", "*", "-m", "150", "--limit-rate", "10M", "-o", "/dev/null", "-w", "%{http_code}", f"{url.group()}/v1/tables/docs/splits/0?of=1&version=1&format={format}"], stdout=subprocess.PIPE, text=True) for _ in range(16)]
    got = [(one.communicate()[0], one.returncode) for one in asked]
    return set(got) != {("200", 0)} or "OutOfMemoryError" in open("log").read(), f"{format}: {sorted(set(got))}"
if splits("jsonl")[0]: broken("the control")
verdict(*splits("parquet"))

#!/usr/bin/env python3
"""Splits are there to be read in parallel, with the read token. Each Parquet split holds a row group in memory, and nothing counts those against the heap.
Eight splits of a table with rows of 400 KB exhaust a heap of 512 MB. The control reads the same splits as JSON Lines, and then as Parquet one by one."""
from common import *
import http.client, socket, time
from concurrent.futures import ThreadPoolExecutor

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
SPLITS = 8
JAR = build("Texts", """record Text(long id, String text) {} record Copy(long id, long n, String text) {}
  public void define(Pipeline p) { p.output("texts", p.input(Input.of("seeds", Text.class, "id")).flatMap(Copy.class, (t, out) -> {
    var r = new Random(t.id()); byte[] b = new byte[300000]; for (int n = 0; n < 1; n++) { r.nextBytes(b); out.accept(new Copy(t.id(), n, Base64.getEncoder().encodeToString(b))); } }), "id"); }""")
df("init", "store", "--pipeline", "Texts", "--jar", JAR, "--partitions", str(SPLITS))
df("submit", "store", write("a.jsonl", [dict(id=id, text="") for id in range(1000)]))
df("run", "store")
with socket.socket() as free:
    free.bind(("127.0.0.1", 0))
    PORT = free.getsockname()[1]
server = subprocess.Popen([SCRIPT, "serve", "store", "--port", str(PORT), "--every", "off"], stdout=open("log", "w"), stderr=subprocess.STDOUT)
atexit.register(server.kill)


def get(path):
    """Asks again if it is told to."""
    for _ in range(120):
        try:
            c = http.client.HTTPConnection("127.0.0.1", PORT, timeout=90)
            c.request("GET", path)
            answer = c.getresponse()
            while answer.read(1 << 20):
                pass
        except (OSError, http.client.HTTPException):
            return None
        if answer.status != 429:
            return answer.status
        time.sleep(1)


def read(format, at_once):
    with ThreadPoolExecutor(at_once) as pool:
        got = list(pool.map(get, [f"/v1/tables/texts/splits/{i}?of={SPLITS}&version=1&format={format}" for i in range(SPLITS)]))
    print(format, at_once, "at once:", got, flush=True)
    return set(got) == {200}


for _ in range(300):
    if get("/healthz") == 200:
        break
    time.sleep(0.2)
if not (read("jsonl", SPLITS) and read("parquet", 1)):
    broken("control")
whole, errors = read("parquet", SPLITS), open("log").read().count("OutOfMemoryError")
verdict(not whole or errors > 0, f"all splits came whole: {whole}; OutOfMemoryErrors in the log: {errors}")

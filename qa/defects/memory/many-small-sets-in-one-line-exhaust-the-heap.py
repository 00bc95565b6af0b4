#!/usr/bin/env python3
"""A record is charged for the objects that the input's check will make of it, but a set itself costs nothing. A line with many sets of one element passes the
charge, and exhausts the server's heap: it gets 500, and the server hardly answers meanwhile. The control sends the same lines to an input without a check."""
from common import *
import gzip, http.client, socket, threading, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
JAR = build("Tags", """record Doc(String id, List<Set<Long>> tags) {} record Id(String id) {}
  public void define(Pipeline p) {
    p.output("a", p.input(Input.of("plain", Doc.class, "id")).map(Id.class, d -> new Id(d.id())), "id");
    p.output("b", p.input(Input.of("checked", Doc.class, "id").checkingRecords(d -> Optional.empty())).map(Id.class, d -> new Id(d.id())), "id"); }""")
df("init", "store", "--pipeline", "Tags", "--jar", JAR, "--partitions", "2")
with socket.socket() as free:
    free.bind(("127.0.0.1", 0))
    PORT = free.getsockname()[1]
server = subprocess.Popen([SCRIPT, "serve", "store", "--port", str(PORT), "--every", "off"], stdout=open("log", "w"), stderr=subprocess.STDOUT)
atexit.register(server.kill)


def call(method, path, body=None, headers={}):
    try:
        c = http.client.HTTPConnection("127.0.0.1", PORT, timeout=120)
        c.request(method, path, body, headers)
        return c.getresponse().status
    except (OSError, http.client.HTTPException):
        return None


def send(input, sets):
    body = gzip.compress(b'{"id":"x","tags":[%s]}\n' % b",".join([b"[1000]"] * sets))
    start = time.time()
    status = call("PUT", f"/v1/inputs/{input}/batches/{input}-{sets}", body, {"Content-Encoding": "gzip"})
    print(f"{input}: {sets} sets in {len(body)} bytes got {status} after {time.time() - start:.0f} s", flush=True)
    return status


for _ in range(300):
    if call("GET", "/healthz") == 200:
        break
    time.sleep(0.2)
SIZES = (1_600_000, 1_400_000, 1_200_000, 1_000_000, 700_000)
if send("checked", 1000) != 200 or send("plain", SIZES[0]) != 200:
    broken("control")
for sets in SIZES:
    status = send("checked", sets)
    if status not in (200, 400) or "OutOfMemoryError" in open("log").read():
        verdict(True, f"a line of {sets} sets got {status}; the log has an OutOfMemoryError: {'OutOfMemoryError' in open('log').read()}")
verdict(False, "each line was accepted or refused")

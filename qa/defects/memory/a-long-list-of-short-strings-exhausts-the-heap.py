#!/usr/bin/env python3
"""From a heap of 1.5 GB on, a record may be charged 400 MiB, and each element of a list counts for 8 bytes. Decoded for the input's check, a short string takes over 50.
So one line with a long list of short strings passes the charge, and exhausts the heap. The control sends it to an input without a check."""
from common import *
import gzip, http.client, socket, threading, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx2g -XX:ActiveProcessorCount=2"
JAR = build("Tags", """record Doc(String id, List<String> tags) {} record Id(String id) {}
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
        c = http.client.HTTPConnection("127.0.0.1", PORT, timeout=90)
        c.request(method, path, body, headers)
        return c.getresponse().status
    except (OSError, http.client.HTTPException):
        return None


def send(input, strings):
    body = gzip.compress(b'{"id":"x","tags":[%s]}\n' % b",".join([b'"a"'] * strings))
    start = time.time()
    status = call("PUT", f"/v1/inputs/{input}/batches/{input}-{strings}", body, {"Content-Encoding": "gzip"})
    print(f"{input}: {strings} strings in {len(body)} bytes got {status} after {time.time() - start:.0f} s", flush=True)
    return status


for _ in range(300):
    if call("GET", "/healthz") == 200:
        break
    time.sleep(0.2)
SIZES = (36_000_000, 28_000_000, 20_000_000)
if send("checked", 1000) != 200 or send("plain", SIZES[0]) != 200:
    broken("control")
for strings in SIZES:
    status = send("checked", strings)
    if status not in (200, 400) or "OutOfMemoryError" in open("log").read():
        verdict(True, f"a line of {strings} strings got {status}; the log has an OutOfMemoryError: {'OutOfMemoryError' in open('log').read()}")
verdict(False, "each line was accepted or refused")

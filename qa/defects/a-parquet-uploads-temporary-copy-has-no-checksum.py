#!/usr/bin/env python3
"""Every byte that passes a disk needs a checksum, local spills included. A server spools a Parquet upload to a temporary `.copy` file, which has none,
and parses it from there. Parquet's own page checksums are optional (pyarrow and DuckDB write none by default). One bit that flips on the server's scratch
disk is acknowledged and published as a value that nobody sent. The control is the same upload without the flip."""
from common import *
import http.client, socket, struct, time
from concurrent.futures import ThreadPoolExecutor

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
ROWS = 2_500_000
build("Total", """record Sale(long id, long cents) {} record Sum(long sales, long cents) {}
  public void define(Pipeline p) { p.output("total", p.input(Input.of("sales", Sale.class, "id")).groupAll().totals("total", Sum.class, Sale::cents)); }""")


def var(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + var(n >> 7)


def thrift(*fields):
    out, last = b"", 0
    for number, kind, value in fields:
        out, last = out + bytes([number - last << 4 | kind]) + (var(value * 2) if kind in (5, 6) else var(len(value)) + value if kind == 8 else value), number
    return out + b"\0"


def many(kind, *items):
    return bytes([len(items) << 4 | kind]) + b"".join(items)


PAGE = 50_000
data, chunks = bytearray(b"PAR1"), []
for name, value in ((b"cents", lambda n: 100), (b"id", lambda n: n)):
    start = len(data)
    for first in range(0, ROWS, PAGE):
        data += thrift((1, 5, 0), (2, 5, 8 * PAGE), (3, 5, 8 * PAGE), (5, 12, thrift((1, 5, PAGE), (2, 5, 0), (3, 5, 3), (4, 5, 3))))
        data += struct.pack(f"<{PAGE}q", *map(value, range(first, first + PAGE)))
    size = len(data) - start
    chunks.append(thrift((2, 6, start), (3, 12, thrift((1, 5, 2), (2, 9, many(5, b"\0")), (3, 9, many(8, var(len(name)) + name)), (4, 5, 0), (5, 6, ROWS), (6, 6, size), (7, 6, size), (9, 6, start)))))
schema = many(12, thrift((4, 8, b"sale"), (5, 5, 2)), *(thrift((1, 5, 2), (3, 5, 0), (4, 8, name)) for name in (b"cents", b"id")))
footer = thrift((1, 5, 1), (2, 9, schema), (3, 6, ROWS), (4, 9, many(12, thrift((1, 9, many(12, *chunks)), (2, 6, len(data) - 4), (3, 6, ROWS)))))
data += footer + struct.pack("<i", len(footer)) + b"PAR1"
AT = data.index(struct.pack("<2q", 100, 100)) + 2


def flip(pid):
    end = time.time() + 30
    while time.time() < end:
        for fd in glob.glob(f"/proc/{pid}/fd/*"):
            try:
                if ".copy" in os.readlink(fd) and os.path.getsize(fd) > 1 << 16:
                    with open(fd, "r+b") as copy:
                        copy.seek(AT)
                        return copy.write(b"\1")
            except OSError:
                pass


def published(store, damage):
    df("init", store, "--pipeline", "Total", "--jar", "job.jar", "--partitions", "2")
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        for _ in range(600):
            try:
                connection = http.client.HTTPConnection("127.0.0.1", port, timeout=300)
                connection.connect()
                break
            except OSError:
                time.sleep(0.2)
        connection.putrequest("PUT", "/v1/inputs/sales/batches/b?name=x.parquet")
        connection.putheader("Content-Length", len(data))
        flipped = ThreadPoolExecutor().submit(flip, server.pid) if damage else None
        connection.endheaders(bytes(data))
        if damage and not flipped.result():
            broken("the server has no temporary copy")
        answer = connection.getresponse()
        print(store, answer.status, answer.read()[:300])
    finally:
        server.kill()
        server.wait()
    if answer.status >= 500:
        return None
    if answer.status >= 300:
        return "called bad input"
    df("run", store)
    return rows(store, "total")


RIGHT = [dict(sales=ROWS, cents=100 * ROWS)]
if published("control", False) != RIGHT:
    broken("control")
got = published("store", True)
verdict(got not in (None, RIGHT), f"{RIGHT} was sent; with one bit flipped in the server's temporary copy: {got}")

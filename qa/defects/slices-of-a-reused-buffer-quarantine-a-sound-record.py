#!/usr/bin/env python3
"""A sound job unpacks each file into a buffer that its thread reuses, and cuts it into lines that point into the buffer. No step changes a row that it is given.
The engine takes the refilled buffer for a changed array, and repeats the task with the whole buffer copied for each line. A file of 4 MB then exceeds the record's
time budget, and is quarantined as poison. d03ae087 takes a few seconds. The control has a new buffer for each file."""
from common import *
import base64, gzip, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JOB = """record File(long id, byte[] packed) {} record Line(long file, byte[] text, int from, int to) {} record Size(long file, long lines, long bytes) {} record Start(long first, long lines) {}
  static final ThreadLocal<byte[]> BUFFER = ThreadLocal.withInitial(() -> new byte[4 << 20]);
  static int unpack(byte[] packed, byte[] into) {
    try (var in = new java.util.zip.GZIPInputStream(new java.io.ByteArrayInputStream(packed))) { return in.readNBytes(into, 0, into.length); }
    catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); } }
  public void define(Pipeline p) { boolean reuses = p.parameters().integer("reuses") == 1;
    Rows<Line> lines = p.input(Input.of("files", File.class, "id")).flatMap(Line.class, (f, out) -> {
      byte[] text = reuses ? BUFFER.get() : new byte[4 << 20];
      for (int from = 0, i = 0, end = unpack(f.packed(), text); i < end; i++) if (text[i] == 10) { out.accept(new Line(f.id(), text, from, i)); from = i + 1; } });
    p.output("sizes", lines.groupBy(Long.class, Line::file).totals("sizes", Size.class, l -> l.to() - l.from()), "file");
    p.output("starts", lines.groupBy(Long.class, l -> (long) l.text()[l.from()]).totals("starts", Start.class), "first");
  }"""
LINES = {1: 200_000, **{id: 10 for id in range(2, 9)}}
jar = build("Logs", JOB)
batch = write("a.jsonl", [dict(id=id, packed=base64.b64encode(gzip.compress(b"%d ET /index.html 20\n" % id * n)).decode()) for id, n in LINES.items()])
RIGHT = [dict(file=id, lines=n, bytes=19 * n) for id, n in LINES.items()]


def published(reuses):
    store = f"store{reuses}"
    df("init", store, "--pipeline", "Logs", "--jar", jar, "--partitions", "1", "--param", f"reuses={reuses}")
    df("submit", store, batch)
    start = time.time()
    done = attempt("run", store, "--on-poison", "quarantine", timeout=900)
    print(f"reuses={reuses}: exit {done.returncode} after {time.time() - start:.0f} s", flush=True)
    return done.returncode == 0 and sorted(rows(store, "sizes"), key=lambda row: row["file"]), " ".join(attempt("quarantined", store).stdout.split())


if published(0)[0] != RIGHT:
    broken("control")
got, quarantined = published(1)
verdict(got != RIGHT, f"the table has the files {got and [row['file'] for row in got]}; quarantined: {quarantined[:400]}")

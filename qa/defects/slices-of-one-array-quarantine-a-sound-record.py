#!/usr/bin/env python3
"""To undo a job's changes, the engine now copies and compares every `byte[]` of a row for each consumer but the last, and for each pair of a join.
A sound job that cuts a file into lines that point into it, and never changes it, so pays the whole file for each line. One file of 4 MB exceeds the record's
time budget, and is quarantined as poison. c24ba823 takes a few seconds. The control has only one consumer of the lines."""
from common import *
import base64, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JOB = """record File(long id, byte[] body) {} record Line(long file, byte[] body, int from, int to) {} record Size(long file, long lines, long bytes) {} record Start(long first, long lines) {}
  public void define(Pipeline p) {
    Rows<Line> lines = p.input(Input.of("files", File.class, "id")).flatMap(Line.class, (f, out) -> {
      for (int from = 0, i = 0; i < f.body().length; i++) if (f.body()[i] == 10) { out.accept(new Line(f.id(), f.body(), from, i)); from = i + 1; } });
    p.output("sizes", lines.groupBy(Long.class, Line::file).totals("sizes", Size.class, l -> l.to() - l.from()), "file");
    if (p.parameters().integer("tables", 1) == 2) p.output("starts", lines.groupBy(Long.class, l -> (long) l.body()[l.from()]).totals("starts", Start.class), "first");
  }"""
LINES = 200_000
jar = build("Logs", JOB)
batch = write("a.jsonl", [dict(id=1, body=base64.b64encode(b"GET /index.html 200\n" * LINES).decode()), dict(id=2, body=""), dict(id=3, body="")])
RIGHT = [dict(file=1, lines=LINES, bytes=19 * LINES)]


def published(tables):
    store = f"store{tables}"
    df("init", store, "--pipeline", "Logs", "--jar", jar, "--partitions", "2", "--param", f"tables={tables}")
    df("submit", store, batch)
    start = time.time()
    done = attempt("run", store, "--on-poison", "quarantine", timeout=900)
    print(f"{tables} table(s): exit {done.returncode} after {time.time() - start:.0f} s")
    return done.returncode == 0 and rows(store, "sizes"), attempt("quarantined", store).stdout


if published(1)[0] != RIGHT:
    broken("control")
got, quarantined = published(2)
verdict(got != RIGHT, f"the table is {got}; quarantined: {quarantined[:400]}")

#!/usr/bin/env python3
"""A sound job unpacks a file into a list of 200 blocks of 64 KB, and makes 200,000 rows that point to that list. Nothing is changed or reused.
The engine copies some of the blocks for every row, so the record exceeds its time budget and is quarantined. The control has 400 blocks of 32 KB."""
from common import *
import time
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
jar = build("Blocks", """record File(long id, int lines) {} record Line(long file, List<byte[]> blocks, int at) {} record Size(long file, long lines) {} record Start(long first, long lines) {}
  public void define(Pipeline p) { int count = p.parameters().integer("blocks");
    Rows<Line> lines = p.input(Input.of("files", File.class, "id")).flatMap(Line.class, (f, out) -> {
      List<byte[]> blocks = new ArrayList<>();
      for (int i = 0; i < count; i++) blocks.add(new byte[200 * 65536 / count]);
      for (int i = 0; i < f.lines(); i++) out.accept(new Line(f.id(), blocks, i)); });
    p.output("sizes", lines.groupBy(Long.class, Line::file).totals("sizes", Size.class), "file");
    p.output("starts", lines.groupBy(Long.class, l -> (long) l.blocks().get(l.at() % count)[0]).totals("starts", Start.class), "first"); }""")
LINES = {1: 200_000, **{id: 10 for id in range(2, 9)}}
RIGHT = [dict(file=id, lines=n) for id, n in LINES.items()]


def published(blocks):
    store = f"store{blocks}"
    df("init", store, "--pipeline", "Blocks", "--jar", jar, "--partitions", "1", "--param", f"blocks={blocks}")
    df("submit", store, write("a.jsonl", [dict(id=id, lines=n) for id, n in LINES.items()]))
    start = time.time()
    done = attempt("run", store, "--on-poison", "quarantine", timeout=900)
    print(f"{blocks} blocks: exit {done.returncode} after {time.time() - start:.0f} s", flush=True)
    return done.returncode == 0 and sorted(rows(store, "sizes"), key=lambda row: row["file"]), " ".join(attempt("quarantined", store).stdout.split())


if published(400)[0] != RIGHT:
    broken("control")
got, quarantined = published(200)
verdict(got != RIGHT, f"the table has the files {got and [row['file'] for row in got]}; quarantined: {quarantined[:300]}")

#!/usr/bin/env python3
"""An `Optional` of a record without fields is `{}` or `null` in JSON, but always null in a Parquet export, which exits 0. So two different rows become equal.
Seen here by submitting the export to a second store. The control is the same round trip in JSON Lines. A refusal would be right too."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
jar = build("Marks", 'record Mark() {} record Row(long id, Optional<Mark> seen) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')
ROWS = [dict(id=1, seen={}), dict(id=2, seen=None)]


def load(store, path):
    df("init", store, "--pipeline", "Marks", "--jar", jar, "--partitions", "1")
    if attempt("submit", store, path).returncode:
        return None
    df("run", store)
    return sorted(rows(store, "t"), key=lambda row: row["id"])


def round_trip(format):
    return None if attempt("export", "store", "--out", format, "--format", format).returncode else load(format + "-store", format + "/t")


load("store", write("rows.jsonl", ROWS))
if round_trip("jsonl") != ROWS:
    broken("the control failed")
got = round_trip("parquet")
verdict(got not in (None, ROWS), f"the Parquet export of {ROWS} holds {got}")

#!/usr/bin/env python3
"""A Parquet `MAP` column is sent to a field that is a record of optional fields. The same row as JSON fills the record. From Parquet it is neither read nor
refused: every field becomes null, with exit 0. The control is the JSON export of the same table."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JOB = 'record Tags(Optional<String> colour) {} record Row(long id, %s tags) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }'
jars = {name: build(name, JOB % type, name + ".jar") for name, type in (("Maps", "Map<String, String>"), ("Records", "Tags"))}
ROWS = [dict(id=1, tags=dict(colour="red"))]


def load(store, job, path):
    df("init", store, "--pipeline", job, "--jar", jars[job], "--partitions", "1")
    if attempt("submit", store, path).returncode:
        return None
    df("run", store)
    return rows(store, "t")


def through(format):
    df("export", "source", "--out", format, "--format", format)
    return load(format + "-store", "Records", format + "/t")


load("source", "Maps", write("rows.jsonl", ROWS))
if through("jsonl") != ROWS:
    broken("the control failed")
got = through("parquet")
verdict(got not in (None, ROWS), f"{ROWS} was accepted as {got}")

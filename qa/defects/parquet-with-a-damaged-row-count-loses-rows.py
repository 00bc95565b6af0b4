#!/usr/bin/env python3
"""A Parquet footer has no checksum, but states the number of rows three times: for the file, the row group and each column. Only the row group's is read.
One flipped bit in it has the file accepted with exit 0 and fewer rows, although every page has a checksum. The control is the sound file."""
from common import *
import re, signal, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(String id, Optional<String> v) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')


def new(store):
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
    return store


def published(target):
    df("run", target)
    return {row["id"]: row["v"] for row in rows(target, "t")}


df("submit", new("source"), write("rows.jsonl", (dict(id=str(n), v="x") for n in range(1000))))
df("run", "source")
df("export", "source", "--out", "out", "--format", "parquet")
[file] = glob.glob("out/t/*")
sound = open(file, "rb").read()
footer = len(sound) - 8 - int.from_bytes(sound[-8:-4], "little")
counts = [found.start() for found in re.finditer(rb"\x16\xd0\x0f", sound) if found.start() >= footer]  # Thrift for "the next field is 1,000".


def accepted(name, data):
    open("batch.parquet", "wb").write(data)
    return None if attempt("submit", new(name), "batch.parquet").returncode else len(published(name))


if accepted("control", sound) != 1000 or not counts:
    broken("the control failed")
got = [accepted(f"store{at}", sound[: at + 2] + b"\x07" + sound[at + 3 :]) for at in counts]
verdict(any(count not in (None, 1000) for count in got), f"rows published, of 1,000, with one bit flipped in each of the footer's counts (None: refused): {got}")

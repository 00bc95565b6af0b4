#!/usr/bin/env python3
"""Spark's `partitionBy` and DuckDB's `PARTITION_BY` move a column out of the Parquet files into folder names such as `deleted=true/`. `submit` reads the files and
ignores the names, with exit 0: deletes become upserts, and an optional field becomes null. The control has the same columns inside the files.
A refusal that says so would be right too."""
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


def parquet(fields, record, to):
    """Writes one row as a Parquet file, by an export."""
    name = f"W{time.monotonic_ns()}"
    jar = build(name, 'record Row(%s) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id").deletedWhen("gone")), "id"); }' % fields, name + ".jar")
    df("init", name, "--pipeline", name, "--jar", jar, "--partitions", "1")
    df("submit", name, write("row.jsonl", [record]))
    df("run", name)
    df("export", name, "--out", name + "-out", "--format", "parquet")
    os.makedirs(os.path.dirname(to), exist_ok=True)
    shutil.copy(glob.glob(name + "-out/t/*")[0], to)


def after(folder):
    store = new(folder + "-store")
    df("submit", store, write("first.jsonl", [dict(id="a", v="old"), dict(id="b", v="old")]))
    return None if attempt("submit", store, folder).returncode else published(store)


parquet("String id, String v, boolean deleted", dict(id="a", v="new", deleted=False), "flat/0.parquet")
parquet("String id, String v, boolean deleted", dict(id="b", v="old", deleted=True), "flat/1.parquet")
parquet("String id", dict(id="a"), "hive/deleted=false/v=new/part-0.parquet")
parquet("String id", dict(id="b"), "hive/deleted=true/v=old/part-0.parquet")
if after("flat") != {"a": "new"}:
    broken("the control failed")
got = after("hive")
verdict(got not in (None, {"a": "new"}), f"the table should be {{'a': 'new'}}, and is {got}")

#!/usr/bin/env python3
"""Spark's `partitionBy("deleted")` leaves a batch's deletes under `deleted=true/`, without that column. Such a file is refused, unless it is reached through a link,
as in a folder of links to the files that a batch is to have. Then its deletes are accepted as upserts. The control names the file itself."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(String k, String v) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "k")), "k"); }')
write("first.jsonl", [{"k": "kept", "v": "1"}, {"k": "gone", "v": "1"}])
part = write("changes/deleted=true/part-0.jsonl", [{"k": "gone", "v": "2"}])
os.mkdir("links")
os.symlink(os.path.abspath(part), "links/part-0.jsonl")
os.symlink("changes/deleted=true", "latest")


def is_upserted(path):
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
    df("submit", store, "first.jsonl")
    attempt("submit", store, path)
    df("run", store)
    return {"k": "gone", "v": "2"} in rows(store, "t")


if is_upserted(part):
    broken("the control failed")
wrong = [path for path in ("links", "latest") if is_upserted(path)]
verdict(wrong, f"a delete became an upsert through {wrong}")

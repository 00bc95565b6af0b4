#!/usr/bin/env python3
"""Hudi names its partitions by the value alone (`trips/chennai`), unless hive_style_partitioning is set, and marks each with `.hoodie_partition_metadata`. The table's folder is
refused, but `submit trips/*` reads the superseded file of each partition too, and a deleted row comes back. In the control the partition is `city=chennai`."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
JAR = build("Items", 'record Item(long id, String text) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("items", Item.class, "id")), "id"); }')
new = lambda store: (df("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "1"), store)[1]


def parquet(ids):
    store = new(f"maker{len(ids)}")
    df("submit", store, write("rows.jsonl", [{"id": id, "text": "x"} for id in ids])), df("run", store)
    df("export", store, "--format", "parquet", "--out", f"{store}.out")
    return glob.glob(f"{store}.out/**/*.parquet", recursive=True)[0]


SLICES = {"20270101000000000": parquet([1, 2]), "20270102000000000": parquet([1])}


def ids_after(partition):
    table = os.path.join(tempfile.mkdtemp(dir=WORK), "trips")
    write(f"{table}/.hoodie/hoodie.properties", []), write(f"{table}/{partition}/.hoodie_partition_metadata", [])
    for instant, file in SLICES.items():
        shutil.copy(file, f"{table}/{partition}/5f1c2a9e-0_0-1-1_{instant}.parquet")
    store = new(f"{table}-store")
    if attempt("submit", store, *glob.glob(f"{table}/*"), "--snapshot").returncode == 2:
        return None
    df("run", store)
    return sorted(row["id"] for row in rows(store, "t"))


control = ids_after("city=chennai")
ids = ids_after("chennai")
print("with city=chennai:", control or "refused")
verdict(ids not in (None, [1]), f"the Hudi table has [1]; the store: {ids or 'refused'}")

#!/usr/bin/env python3
"""`bin` is a link to `prod/bin`, so to `ls`, `cp` and `submit`'s files, `bin/../store` is `prod/store`. As a STORE or as `--out`, `..` is struck out as text, which gives `./store`.
So a batch is confirmed by another store, `get` answers from it, and `export` replaces another export. The control has a path without the link."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(String k) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "k")), "k"); }')
os.makedirs("prod/bin")
os.symlink("prod/bin", "bin")
for store, key in (("prod/store", "prod"), ("store", "test")):
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
    df("submit", store, write("first.jsonl", [{"k": key}]))
    df("run", store)
df("export", "store", "--out", "out")
exported = lambda folder: [json.loads(line)["k"] for name in glob.glob(f"{folder}/t/*.jsonl") for line in open(name)]
if rows("prod/bin/../store", "t") != [{"k": "prod"}] or exported("out") != ["test"] or not os.path.samefile("bin/../store", "prod/store"):
    broken("the control failed")

faults = []
read = attempt("get", "bin/../store", "t")
if read.returncode == 0 and "prod" not in read.stdout:
    faults.append(f"get gave {read.stdout.strip()}")
if attempt("export", "prod/store", "--out", "bin/../out").returncode == 0 and (exported("out"), exported("prod/out")) != (["test"], ["prod"]):
    faults.append(f"export left {exported('out')} in out and {exported('prod/out')} in prod/out")
if attempt("submit", "bin/../store", write("new.jsonl", [{"k": "new"}]), "--id", "new").returncode == 0:
    df("run", "prod/store")
    if {"k": "new"} not in rows("prod/store", "t"):
        faults.append("a confirmed batch is not in the store that was named")
verdict(faults, "; ".join(faults) or "each path meant what it means to the system, or was refused")

#!/usr/bin/env python3
"""A rollback waits for a damaged record, and producers go on sending meanwhile. The record is then sent again, as the
run advises. The damaged line and its replacement must share a slice, so the run takes the whole backlog between them
at once and fills the scratch disk, at every try. In the control the record is sent again before that backlog."""
import glob
import os
import re
from common import broken, build, df, verdict, write
from journal_leads_lib import small_disk
from slices_lib import told

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
DATA = small_disk("data", "12g")
JAR = build(
    "Copy",
    """record Doc(String id, String text) {}
    public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")), "id"); }""",
)
DOCS = {f"k{i}": dict(id=f"k{i}", text=os.urandom(5000).hex()) for i in range(4000)}
write(f"{DATA}/later.jsonl", (dict(id=f"n{i}", text=os.urandom(5000).hex()) for i in range(40_000)))
write(f"{DATA}/good.jsonl", DOCS.values())
write("bad.jsonl", (dict(id=id, text="a mistake") for id in DOCS))


def outcome(name, is_late):
    df("init", store := f"{DATA}/{name}", "--pipeline", "Copy", "--jar", JAR, "--partitions", "4")
    df("submit", store, f"{DATA}/good.jsonl")
    df("run", store)
    path = min(it for it in glob.glob(f"{store}/input/*/*") if os.path.getsize(it) > 2 * 10**6)
    df("submit", store, "bad.jsonl")
    df("run", store)
    with open(path, "r+b") as file:
        file.seek(10**6)
        file.write(b"damage")
    options = f"-Xmx192m -XX:ActiveProcessorCount=2 -Djava.io.tmpdir={small_disk(name, '100m')}"
    env = dict(os.environ, DELTAFORGE_JAVA_OPTS=f"{options} -Ddeltaforge.run-bytes-per-core=10000000")
    told("rollback", store, "--to", "1", env=env)
    code, text = told("run", store, env=env)
    key = re.search(r"with key (k\d+)", text) or broken(text[-900:])
    batches = [write("again.jsonl", [DOCS[key[1]]]), f"{DATA}/later.jsonl"]
    for batch in reversed(batches) if is_late else batches:
        df("submit", store, batch)
    for mode in "auto", "incremental", "full":
        code, text = told("run", store, "--mode", mode, env=env)
        print(name, mode, code, text[-400:], flush=True)
        if not code:
            df("verify", store)
            break
    return code, text[-200:]


if (control := outcome("control", False))[0]:
    broken("the control:", control)
code, text = outcome("late", True)
verdict(code, f"once the record has been sent again: {text}")

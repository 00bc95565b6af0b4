#!/usr/bin/env python3
"""A rollback would bring back a damaged record, and producers go on sending. It must be refused with the file's name,
so that their backlog is published on a small scratch disk. Once the file is restored, the rollback must pass
on that disk too, with a backlog behind it."""
import glob
import os
from common import build, df, rows, small_disk, told, use_java, verdict, write

use_java("-Xmx1g -XX:ActiveProcessorCount=2")
DATA = small_disk("data", "12g")
JAR = build(
    "Copy",
    """record Doc(String id, String text) {}
    public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Doc.class, "id")), "id"); }""",
)
DOCS = [dict(id=f"k{i}", text=os.urandom(5000).hex()) for i in range(4000)]
write(f"{DATA}/later.jsonl", (dict(id=f"n{i}", text=os.urandom(5000).hex()) for i in range(40_000)))
df("init", store := f"{DATA}/store", "--pipeline", "Copy", "--jar", JAR, "--partitions", "4")
df("submit", store, write(f"{DATA}/good.jsonl", DOCS))
df("run", store)
path = min(it for it in glob.glob(f"{store}/input/*/*") if os.path.getsize(it) > 2 * 10**6)
df("submit", store, write("bad.jsonl", (dict(it, text="a mistake") for it in DOCS)))
df("run", store)


def swap(new: bytes) -> bytes:
    with open(path, "r+b") as file:
        old = os.pread(file.fileno(), len(new), 10**6)
        os.pwrite(file.fileno(), new, 10**6)
    return old


sound = swap(b"damage")
options = f"-Xmx192m -XX:ActiveProcessorCount=2 -Djava.io.tmpdir={small_disk('scratch', '100m')}"
env = dict(os.environ, DELTAFORGE_JAVA_OPTS=f"{options} -Ddeltaforge.run-bytes-per-core=10000000")
code, text = told("rollback", store, "--to", "1", "--confirm", env=env)
if not code or os.path.basename(path) not in text:
    verdict(True, f"the rollback exits with {code}: {text[-400:]}")
df("submit", store, f"{DATA}/later.jsonl")
code, text = told("run", store, env=env)
if code:
    verdict(True, f"the backlog is not published: {text[-400:]}")
swap(sound)
df("rollback", store, "--to", "1", "--confirm", env=env)
df("submit", store, f"{DATA}/later.jsonl")
code, text = told("run", store, env=env)
if code:
    verdict(True, f"the rollback is not published with its backlog: {text[-400:]}")
df("verify", store)
found = {it["id"]: it for it in rows(store, "out")}
verdict(len(found) != 44_000 or any(found.get(it["id"]) != it for it in DOCS), "the rows after the rollback")

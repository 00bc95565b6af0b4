#!/usr/bin/env python3
"""A full run mends older versions whose files are damaged. That must hold for those that a replaced job made too, since their
input and that job's jar are intact. The control flips nothing."""
from common import *
import random

random.seed(1)
build("Notes", """record Note(String id, String text) {}
  public void define(Pipeline p) { p.output("notes", p.input(Input.of("notes", Note.class, "id")), "id"); }""")
df("init", "control", "--pipeline", "Notes", "--jar", "job.jar", "--partitions", "1")
for count in (2000, 1, 1):
    df("submit", "control", write("a.jsonl", [dict(id=str(n), text=random.randbytes(30).hex()) for n in range(count)]))
    df("run", "control", "--mode", "auto" if count > 1 else "incremental")
build("Notes", """record Note(String id, String text) {}
  public void define(Pipeline p) { p.output("notes", p.input(Input.of("notes", Note.class, "id")).filter(note -> !note.id().equals("7")), "id"); }""")
df("deploy", "control", "--jar", "job.jar")
df("run", "control")
shutil.copytree("control", "store")
largest = max(filter(os.path.isfile, glob.glob("store/state/1-*/*")), key=os.path.getsize)
os.chmod(largest, 0o644)
data = bytearray(open(largest, "rb").read())
for at in range(len(data) // 10, len(data) * 9 // 10, len(data) // 10):
    data[at] ^= 1
open(largest, "wb").write(data)


def unreadable(store):
    df("run", store, "--mode", "full")
    df("get", store, "notes")
    return [n for n in (1, 2, 3) if attempt("get", store, "notes", "--version", str(n)).returncode]


if unreadable("control"):
    broken("the control")
bad = unreadable("store")
verdict(bool(bad), f"kept versions that cannot be read after the repair: {bad}")

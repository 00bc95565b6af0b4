#!/usr/bin/env python3
"""A repeated `restore` fills its disk, and advises `clean --keep 1`. That frees nothing, because the restore's fence
is still up. The fence falls only with a restore or a version, and both need room. `--no-catch-up` says that the
restore has succeeded, and leaves it up too. So the store takes no batch, though two thirds of it are old versions.
In the control another file fills the disk, and the same `clean` makes room. About 40 s."""
import os
from common import SMALL, WORK, attempt, broken, build, df, fill, small_disk, use_java, verdict, write

use_java(f"-Xmx700m {SMALL} -Djava.io.tmpdir={WORK}")
jar = build(
    "Docs",
    """public record Doc(long id, String text) {}
  public void define(Pipeline p) { p.output("docs", p.input(Input.of("docs", Doc.class, "id")), "id"); }""",
)


def replace_all_records():
    df("submit", "old", write("all.jsonl", (dict(id=i, text=os.urandom(10_000).hex()) for i in range(200))))
    df("run", "old")


def works_after_clean(store):
    cleaned = attempt("clean", store, "--keep", "1", "--keep-for", "0")
    submitted = attempt("submit", store, write("one.jsonl", [dict(id=1, text="")]))
    print(store, cleaned.stdout.strip(), cleaned.stderr.strip(), "A batch exits with", submitted.returncode, flush=True)
    return submitted.returncode == 0


df("init", "old", "--pipeline", "Docs", "--jar", jar, "--partitions", "1")
for _ in range(3):
    replace_all_records()
df("backup", "old", "backup")
for disk in ("control", "disk"):
    df("restore", "backup", small_disk(disk, "64m") + "/new", "--catch-up-from", "old")
df("restore", "backup", "control/new", "--no-catch-up")  # A store that follows another takes no batch.
fill("control")
if not works_after_clean("control/new"):
    broken("the control's clean made no room")

replace_all_records()
fill("disk", leave=1 << 20)
repeat = attempt("restore", "backup", "disk/new", "--catch-up-from", "old")
print(repeat.stderr.strip())
if not repeat.returncode:
    broken("the repeat had room")
df("restore", "backup", "disk/new", "--no-catch-up")
works = works_after_clean("disk/new")
verdict(not works, "clean made room" if works else "clean frees nothing, and the restored store takes no batch")

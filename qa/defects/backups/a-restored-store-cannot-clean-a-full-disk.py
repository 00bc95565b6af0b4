#!/usr/bin/env python3
"""`backup` leaves out logs/reserve, which lets `clean` commit on a full disk, and makes none. So if the batches that are sent again after a restore fill
the disk before the first run has ended, the runbook's `clean --keep 1 --keep-for 0` fails for good, though it could free most of the disk.
In the control the same store is made in place. Needs root, for a small file system."""
from common import *
import random

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
JAR = build("Items", """record Item(String id, String body) {} record Size(String id, long n) {}
  public void define(Pipeline p) { p.output("sizes", p.input(Input.of("items", Item.class, "id")).map(Size.class, i -> new Size(i.id(), i.body().length())), "id"); }""")

def disk(name):
    os.mkdir(name)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", name]).returncode:
        broken("needs root")
    atexit.register(subprocess.run, ["umount", f"{WORK}/{name}"])
    return name

def batch(records):
    return write("b.jsonl", [dict(id=f"k{i}", body=random.randbytes(20_000).hex()) for i in range(records)])

def fill_and_clean(store, name):
    for records in (100, 10, 1):  # Producers send until the disk takes no more.
        for _ in range(30):
            if attempt("submit", store, batch(records)).returncode:
                break
    for n in range(30):
        if attempt("submit", store, write("b.jsonl", [dict(id="small", body=str(n))])).returncode:
            break
    else:
        broken("the disk did not fill")
    try:  # A log on the same disk takes the last pages.
        with open(f"{name}/some.log", "wb", buffering=0) as log:
            for _ in range(100):
                log.write(b"x" * 4096)
    except OSError:
        pass
    attempt("run", store)
    done = [attempt("clean", store, "--keep", "1", "--keep-for", "0") for _ in range(2)][-1]
    return done.returncode, shutil.disk_usage(name).free >> 10, done.stderr.strip()[-200:]

df("init", disk("first") + "/store", "--pipeline", "Items", "--jar", JAR, "--partitions", "2")
for _ in range(5):
    df("submit", "first/store", batch(100))
    df("run", "first/store")
df("backup", "first/store", "backup")
control = fill_and_clean("first/store", "first")
if control[0] or control[1] < 4000:
    broken("the control's clean-up failed", control)
df("backup", "backup", disk("second") + "/store")
code, free, message = fill_and_clean("second/store", "second")
verdict(code != 0, f"on the restored store clean exits with {code}, and {free} KiB are free, against {control[1]} in the control. {message}")

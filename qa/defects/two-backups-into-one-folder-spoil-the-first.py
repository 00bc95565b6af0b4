#!/usr/bin/env python3
"""Two backups of different stores are started into one folder. One is slow between seeing that the folder is empty and making its first subfolder.
The other succeeds meanwhile, and the slow one then deletes its files. In the control they go one after the other. Needs strace."""
from common import *
import time

JAR = build("Items", """record Item(String id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")
for store in "ab":
    df("init", store, "--pipeline", "Items", "--jar", JAR, "--partitions", "1")
    df("submit", store, write("a.jsonl", [dict(id=store)]))
    df("run", store)
is_whole = lambda copy, of: attempt("verify", copy).returncode == 0 and rows(copy, "items") == [dict(id=of)]

df("backup", "a", "control")
if attempt("backup", "b", "control").returncode == 0 or not is_whole("control", "a"):
    broken("the control")

shutil.which("strace") or broken("no strace")
paths = [word for name in os.listdir("control") for word in ("-P", f"{WORK}/copy/{name}")]
slow = subprocess.Popen(["strace", "-f", "-qq", "-o", "calls", *paths, "-e", "trace=mkdir", "-e", "inject=mkdir:delay_enter=30s:when=1", SCRIPT, "backup", "b", f"{WORK}/copy"])
while not (os.path.exists("calls") and "mkdir" in open("calls").read()):
    slow.poll() is None or broken("the slow backup was not held")
    time.sleep(.1)
codes = dict(a=attempt("backup", "a", "copy").returncode, b=slow.wait())
succeeded = [store for store, code in codes.items() if code == 0] or broken("both failed")
verdict(not all(is_whole("copy", store) for store in succeeded), "whether a backup that had succeeded was spoiled")

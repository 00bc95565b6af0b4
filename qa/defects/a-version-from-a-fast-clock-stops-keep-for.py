#!/usr/bin/env python3
"""One version is published on a machine whose clock is two days ahead. With --keep-for, no version from the one before it on can then expire for two
days, however long ago the later ones were replaced by the right clock, so the disk fills. In the control the clock is right."""
from common import *
import time

with open("clock.c", "w") as out:
    out.write("""#define _GNU_SOURCE
    #include <time.h>
    #include <unistd.h>
    #include <sys/syscall.h>
    int clock_gettime(clockid_t id, struct timespec *t) { int r = syscall(SYS_clock_gettime, id, t); if (id == CLOCK_REALTIME) t->tv_sec += 172800; return r; }""")
if not shutil.which("cc") or subprocess.run(["cc", "-shared", "-fPIC", "-o", "clock.so", "clock.c"]).returncode:
    broken("needs a C compiler")
JAR = build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")

def oldest_kept(store, env):
    df("init", store, "--pipeline", "Items", "--jar", JAR)
    for n in range(1, 5):
        df("submit", store, write("a.jsonl", [dict(id="a", n=n)]))
        df("run", store, env={**os.environ, **(env if n == 2 else {})})
    time.sleep(3)
    return json.loads(df("clean", store, "--keep", "1", "--keep-for", "1s", "--json"))["oldest_kept"]

if oldest_kept("control", {}) != 4:
    broken("the control kept older versions")
oldest = oldest_kept("store", dict(LD_PRELOAD=WORK + "/clock.so"))
verdict(oldest != 4, f"3 s after version 4, `clean --keep 1 --keep-for 1s` keeps all from version {oldest} on")

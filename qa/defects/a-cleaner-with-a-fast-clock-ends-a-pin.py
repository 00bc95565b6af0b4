#!/usr/bin/env python3
"""Version 1 is pinned for ten minutes. A clean-up on a machine whose clock is a quarter of an hour ahead then expires it at once. In the control the clock is right."""
from common import *

with open("clock.c", "w") as out:
    out.write("""#define _GNU_SOURCE
    #include <time.h>
    #include <unistd.h>
    #include <sys/syscall.h>
    int clock_gettime(clockid_t id, struct timespec *t) { int r = syscall(SYS_clock_gettime, id, t); if (id == CLOCK_REALTIME) t->tv_sec += 900; return r; }""")
if not shutil.which("cc") or subprocess.run(["cc", "-shared", "-fPIC", "-o", "clock.so", "clock.c"]).returncode:
    broken("needs a C compiler")
JAR = build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")


def read_pinned(store, env):
    df("init", store, "--pipeline", "Items", "--jar", JAR)
    for n in (1, 2):
        df("submit", store, write("a.jsonl", [dict(id="a", n=n)]))
        df("run", store)
    df("pin", store, "--version", "1", "--for", "10m")
    attempt("clean", store, "--keep", "1", "--keep-for", "0", env={**os.environ, **env})
    return attempt("get", store, "items", "--version", "1")


if read_pinned("control", {}).returncode:
    broken("the control lost its version")
read = read_pinned("store", dict(LD_PRELOAD=WORK + "/clock.so"))
verdict(read.returncode != 0, "seconds into a pin of ten minutes: " + (read.stderr or read.stdout).strip())

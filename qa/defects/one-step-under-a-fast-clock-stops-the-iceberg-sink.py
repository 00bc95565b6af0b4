#!/usr/bin/env python3
"""One step is written by a machine whose clock is a day ahead. Iceberg refuses any later metadata that is over a
minute older, so once the clock is right the sink stops for that day, and a reload does not help. The control's clock
is 10 seconds ahead. Needs gcc."""
import os
import subprocess
from common import WORK, attempt, broken, build, verdict
from outside_contracts_lib import new_store, publish, sync

with open("ahead.c", "w") as out:
    out.write(
        """#include <sys/syscall.h>
      #include <time.h>
      #include <unistd.h>
      int clock_gettime(clockid_t clock, struct timespec *time) {
        int result = syscall(SYS_clock_gettime, clock, time);
        if (clock == CLOCK_REALTIME) time->tv_sec += AHEAD;
        return result;
      }"""
    )
build(
    "Items",
    """record Item(long id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""",
)


def trial(name, seconds):
    if subprocess.run(["gcc", "-shared", "-fPIC", f"-DAHEAD={seconds}", "-o", f"{name}.so", "ahead.c"]).returncode:
        broken("gcc failed")
    new_store(name, "Items", f"iceberg:{WORK}/{name}-lake")
    publish(name, [dict(id=1)])
    if failure := sync(name):
        broken(failure)
    publish(name, [dict(id=2)])
    attempt("sink", "sync", name, "out", env=dict(os.environ, LD_PRELOAD=f"{WORK}/{name}.so"))
    publish(name, [dict(id=3)])
    return sync(name) and sync(name, "--reload")


if control := trial("control", 10):
    broken("the control gave", control)
failure = trial("ahead", 86400)
verdict(failure, f"with the right time again, a sync and a reload gave: {failure or 'no failure'}")

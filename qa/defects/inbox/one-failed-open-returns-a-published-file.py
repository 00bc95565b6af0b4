#!/usr/bin/env python3
"""One passing error (EIO) at the open of a taken batch's list makes clean-up return the published file to the inbox, as `maybe-published-…`. A job that sends all of the inbox
then applies it again, over a newer record. The control has no error. Needs gcc."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
JAR = build("Copy", 'record Row(String id, String v) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')
open("fault.c", "w").write(r"""
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int seen;
int open64(const char *path, int flags, int mode) {
  size_t n = strlen(path);
  if (n > 6 && !strcmp(path + n - 6, ".taken") && ++seen == atoi(getenv("FAILING"))) { errno = EIO; return -1; }
  return syscall(SYS_openat, -100, path, flags, mode);
}""")
if not shutil.which("gcc") or subprocess.run(["gcc", "-shared", "-fPIC", "-o", "fault.so", "fault.c"]).returncode:
    broken("cannot compile the fault")


def returned(failing):
    store = f"store{failing}"
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
    df("submit", store, write(f"{store}/inbox/day.jsonl", [dict(id="a", v="old")]))
    attempt("run", store, env={**os.environ, "LD_PRELOAD": f"{WORK}/fault.so", "FAILING": str(failing)})
    df("run", store), df("clean", store)
    rows(store, "t") == [dict(id="a", v="old")] or broken("the batch was not published")
    return os.listdir(f"{store}/inbox")


returned(0) and broken("the control")
for failing in range(1, 4):
    if names := returned(failing):
        verdict(True, f"after open {failing} of the list failed once, the published file is back as {names}")
verdict(False, "no published file came back")

#!/usr/bin/env python3
"""One passing read error (EIO) on the list of a taken batch makes clean-up return the published file to the inbox as `unaccepted-…`. Whoever submits that
again, as the name asks, applies the batch twice, over newer records. The control has no error. A preloaded library fails one read; this needs gcc."""
from common import *
import re, signal, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(String id, Optional<String> v) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')


def new(store):
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
    return store


def published(target):
    df("run", target)
    return {row["id"]: row["v"] for row in rows(target, "t")}


open("fault.c", "w").write(r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int seen;
ssize_t read(int fd, void *into, size_t size) {
  char link[64], path[4096];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  ssize_t n = readlink(link, path, sizeof path);
  if (n > 6 && !memcmp(path + n - 6, ".taken", 6) && ++seen == atoi(getenv("FAILING"))) { errno = EIO; return -1; }
  return syscall(SYS_read, fd, into, size);
}""")
if not shutil.which("gcc") or subprocess.run(["gcc", "-shared", "-fPIC", "-o", "fault.so", "fault.c"]).returncode:
    broken("cannot compile the fault")


def returned(failing):
    store = new(f"store{failing}")
    df("submit", store, write(f"{store}/inbox/day.jsonl", [dict(id="a", v="old")]), "--id", "day")
    attempt("run", store, env={**os.environ, "LD_PRELOAD": f"{WORK}/fault.so", "FAILING": str(failing)})
    if published(store) != {"a": "old"}:
        broken("the batch was not published")
    return [name for name in os.listdir(f"{store}/inbox") if name.startswith("unaccepted-")]


if returned(0):
    broken("the control failed")
for failing in range(1, 7):
    if names := returned(failing):
        verdict(True, f"after read {failing} of the list failed once, the published file is back as {names}")
verdict(False, "no published file came back")

#!/usr/bin/env python3
"""A producer drops each batch as inbox/latest.jsonl. `submit --id monday` dies between taking the file and its commit. By the time it is repeated, Tuesday's
file has that name. The repeat exits 0, but it has accepted Tuesday's lines as "monday". Monday's lines, now acknowledged, are in no version.
The control has no second file. strace only makes renames slow."""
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


def crash_once_taken(file, *args):
    """Runs the command on a disk whose renames are slow, and kills it as soon as FILE has left the inbox."""
    renames = "rename,renameat,renameat2"
    process = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", f"--trace={renames}", f"--inject={renames}:delay_exit=2000000", SCRIPT, *args],
                               stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, preexec_fn=os.setsid)
    for _ in range(6000):
        if not os.path.exists(file) or process.poll() is not None:
            break
        time.sleep(0.02)
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
    if process.wait() != -signal.SIGKILL or os.path.exists(file):
        broken("the command was not killed after its rename")
    time.sleep(0.5)


def repeat(store, reuse):
    new(store)
    file = write(f"{store}/inbox/latest.jsonl", [dict(id="monday", v="1")])
    crash_once_taken(file, "submit", store, file, "--id", "monday")
    if reuse:
        write(file, [dict(id="tuesday", v="2")])
    done = attempt("submit", store, file, "--id", "monday")
    return done.returncode, published(store) if done.returncode == 0 else done.stderr


if repeat("control", False) != (0, {"monday": "1"}):
    broken("the control failed")
code, table = repeat("store", True)
verdict(code == 0 and table != {"monday": "1"}, f"the repeat of batch 'monday' exited {code}, and the table is {table}")

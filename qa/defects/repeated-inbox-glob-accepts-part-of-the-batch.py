#!/usr/bin/env python3
"""`submit STORE STORE/inbox/day/* --id day` takes its files one rename at a time. If it dies among them, the very same command line now names only the files
that are left. It exits 0, and spends the id on part of the batch, although the store has a list that says what the first try at this id took.
The control repeats with the first try's words. strace only makes renames slow."""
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


def repeat(store, expand_again):
    new(store)
    files = [write(f"{store}/inbox/day/{n}.jsonl", [dict(id=str(n), v="new")]) for n in range(4)]
    crash_once_taken(files[1], "submit", store, *files, "--id", "day")
    done = attempt("submit", store, *(sorted(glob.glob(f"{store}/inbox/day/*")) if expand_again else files), "--id", "day")
    return done.returncode, sorted(published(store)) if done.returncode == 0 else done.stderr


ALL = ["0", "1", "2", "3"]
if repeat("control", False) != (0, ALL):
    broken("the control failed")
code, keys = repeat("store", True)
verdict(code == 0 and keys != ALL, f"the repeated command exited {code}, and of the keys {ALL} the table has {keys}")

#!/usr/bin/env python3
"""An inbox `submit` dies after taking its file. Then the deployment under way, which adds a field, is cancelled, which retires its schema and fences all older uploads. Every repeat
of the command now exits 1 with "Upload it again", although the store has the only copy. Only a clean-up ends that, and none runs on an idle store.
The control does not cancel. strace only makes renames slow."""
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


WIDER = build("Copy", 'record Row(String id, Optional<String> v, Optional<String> w) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }', "wider.jar")


def repeat(store, cancels):
    df("submit", new(store), write("first.jsonl", [dict(id="a", v="1")]))
    df("run", store)
    file = write(f"{store}/inbox/day.jsonl", [dict(id="b", v="2")])
    df("deploy", store, "--pipeline", "Copy", "--jar", WIDER)
    crash_once_taken(file, "submit", store, file, "--id", "day")
    if cancels:
        df("cancel", store, "--deployment")
    return [attempt("submit", store, file, "--id", "day") for _ in range(3)][-1]


if repeat("control", False).returncode or published("control") != {"a": "1", "b": "2"}:
    broken("the control failed")
done = repeat("store", True)
verdict(done.returncode != 0 or published("store") != {"a": "1", "b": "2"}, f"the third repeat exited {done.returncode}: {done.stderr}")

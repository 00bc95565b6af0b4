#!/usr/bin/env python3
"""A producer submits `glob("inbox/*.jsonl")` and one file from outside the inbox as one batch. The first try dies after taking the inbox's files. The repeat's
wildcard finds none, so it names only the outside file. It exits 0 and spends the id; the inbox's lines are in no version. The documents say that
such a repeat is refused. The control repeats the first try's paths. strace only makes renames slow."""
from common import *
import signal, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(String id) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')


def crash_once_taken(file, *args):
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


def repeat(store, again):
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "1")
    file, outside = write(f"{store}/inbox/pages.jsonl", [dict(id="inbox")]), write("fixes.jsonl", [dict(id="outside")])
    crash_once_taken(file, "submit", store, file, outside, "--id", "monday")
    done = attempt("submit", store, *(glob.glob(f"{store}/inbox/*.jsonl") if again else [file]), outside, "--id", "monday")
    if done.returncode:
        return done.returncode, done.stderr
    df("run", store)
    return 0, sorted(row["id"] for row in rows(store, "t"))


if repeat("control", False) != (0, ["inbox", "outside"]):
    broken("the control failed")
code, table = repeat("store", True)
verdict(code == 0 and table != ["inbox", "outside"], f"the repeat exited {code}, and the table is {table}")

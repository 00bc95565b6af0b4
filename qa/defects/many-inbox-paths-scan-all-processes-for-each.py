#!/usr/bin/env python3
"""`submit STORE inbox/*.jsonl` looks at every descriptor of every process once for each path. With the brief's 1,200 files, on a machine with 20,000 open
descriptors, it takes minutes where c24ba823 took seconds. The control submits the same files as one folder. It compares CPU time."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(long id) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')
held = [os.open("/dev/null", os.O_RDONLY) for _ in range(900)]
for _ in range(22):
    atexit.register(subprocess.Popen(["sleep", "600"], pass_fds=held).kill)


def cpu(store, as_folder):
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "1")
    files = [write(f"{store}/inbox/day/{n}.jsonl", [dict(id=n)]) for n in range(300)]
    before = sum(os.times()[2:4])
    df("submit", store, *([f"{store}/inbox/day"] if as_folder else files))
    return sum(os.times()[2:4]) - before


folder, named = cpu("control", True), cpu("store", False)
verdict(named > 3 * folder, f"300 files took {named:.0f} s of CPU by their names, and {folder:.0f} s as a folder")

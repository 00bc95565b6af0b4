#!/usr/bin/env python3
"""A pending batch's file cannot be opened (EIO, as for a bad inode), so the run fails. The operator gets past it with a rollback, or with a snapshot.
The run still reads the undone batch, for the payloads of pages, and fails again, although no WARC was ever sent. In the control the file is readable but
garbled. Needs strace."""
from common import *

shutil.which("strace") or broken("needs strace")
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
jar = build("Items", 'record Item(String id, String text) {} public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }')
first, fresh = (write(f"{id}.jsonl", [{"id": id, "text": id}]) for id in ("first", "fresh"))
large = write("large.jsonl", [{"id": f"large-{i}", "text": os.urandom(20).hex()} for i in range(30000)])
UNDOINGS = {"rollback": lambda store: df("rollback", store, "--to", "1", "--confirm"), "snapshot": lambda store: df("submit", store, first, "--snapshot", "--confirm")}


def failure(undoing, is_unreadable):
    store = f"{WORK}/{undoing}-{is_unreadable}"
    df("init", store, "--pipeline", "Items", "--jar", jar, "--partitions", "2")
    df("submit", store, first)
    df("run", store)
    before = set(glob.glob(f"{store}/uploads/*/*.seg"))
    df("submit", store, large)
    files = set(glob.glob(f"{store}/uploads/*/*.seg")) - before or broken("the batch has no file")
    calls, fault = "open,openat", []
    if is_unreadable:
        fault = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", *(f"-P{file}" for file in files), "-e", f"trace={calls}", "-e", f"inject={calls}:error=EIO"]
    else:
        for file in files:
            with open(file, "r+b") as out:
                out.write(b"x" * os.path.getsize(file))
    run = lambda: subprocess.run([*fault, SCRIPT, "run", store], capture_output=True, text=True)
    run().returncode or broken("the fault stopped nothing")
    UNDOINGS[undoing](store)
    df("submit", store, fresh)
    done = run()
    if done.returncode:
        return done.stderr.strip().splitlines()[-1]
    return sorted(row["id"] for row in rows(store, "items")) != ["first", "fresh"] and "wrong rows"


any(failure(undoing, False) for undoing in UNDOINGS) and broken("the control")
failures = {undoing: why for undoing in UNDOINGS if (why := failure(undoing, True))}
verdict(failures, failures or "a rollback and a snapshot both get past the batch")

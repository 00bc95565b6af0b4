#!/usr/bin/env python3
"""A store has a damaged table file. A backup is under way when the operator repairs it with `run --mode full`, which mends version 4. The backup's logs end at
version 2, but it copies state/mended/4-… too, and once a reader misses a file there, it gets the original's version 4 as version 2.
The backup is only paused by a signal, as a large one would be slow.
In the control the repair comes after the backup."""
from common import *
import random, signal, time

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
build("Notes", """record Note(String id, String text) {}
  public void define(Pipeline p) { p.output("notes", p.input(Input.of("notes", Note.class, "id")), "id"); }""")
random.seed(1)

def publish(store, notes, mode="incremental"):
    df("submit", store, write("a.jsonl", [dict(id=k, text=v) for k, v in notes.items()]))
    return json.loads(df("run", store, "--mode", mode, "--json"))["version"]

def read(store, version):
    got = attempt("get", store, "notes", "--version", str(version), "--limit", "10000")
    return None if got.returncode else {r["id"]: r["text"] for r in map(json.loads, got.stdout.splitlines())}

def case(store, repairs_meanwhile):
    copy = store + "-backup"
    df("init", store, "--pipeline", "Notes", "--jar", "job.jar", "--partitions", "1")
    publish(store, {str(n): random.randbytes(30).hex() for n in range(2000)}, "auto")
    publish(store, {"x": "of version 2"})
    truth = read(store, 2)
    # Stands for a store's bulk: it gives the signal time to land before state/ is copied.
    with open(f"{store}/jobs/ballast", "wb") as out:
        out.truncate(300 << 20)
    backup = subprocess.Popen([SCRIPT, "backup", store, copy], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    atexit.register(backup.kill)
    def pause_when(ready):
        end = time.time() + 120
        while not ready():
            if backup.poll() is not None or time.time() > end:
                broken("the backup could not be paused")
            time.sleep(0.001)
        backup.send_signal(signal.SIGSTOP)
    pause_when(lambda: os.path.exists(f"{copy}/jobs/ballast"))
    df("submit", store, write("a.jsonl", [dict(id="x", text="of version 2")]))  # The store is in use.
    os.rename(f"{store}/jobs/ballast", f"{store}/jobs/ballast2")
    backup.send_signal(signal.SIGCONT)
    pause_when(lambda: os.path.exists(f"{copy}/jobs/ballast2"))
    publish(store, {"x": "of version 3"})
    publish(store, {"x": "of version 4", **{f"y{n}": random.randbytes(30).hex() for n in range(300)}})
    for file in glob.glob(f"{store}/state/4-*/*"):
        os.chmod(file, 0o644)
        data = bytearray(open(file, "rb").read())
        data[len(data) // 3] ^= 1
        open(file, "wb").write(data)
    if repairs_meanwhile:
        df("run", store, "--mode", "full")
    backup.send_signal(signal.SIGCONT)
    said = backup.communicate(timeout=200)[0]
    if backup.returncode:
        return said, "refused"
    os.remove(f"{copy}/jobs/ballast2"), os.remove(f"{store}/jobs/ballast2")
    df("verify", copy)
    df("backup", copy, store + "-restored")
    store += "-restored"
    publish(store, {"z": "after the restore"})
    if read(store, 2) != truth:
        return read(store, 2), truth
    # Any file that a reader misses will do, also one that clean-up has just replaced.
    for file in glob.glob(f"{store}/state/2-*/*"):
        os.remove(file)
    return read(store, 2), truth

found, truth = case("control", False)
if truth == "refused" or found not in (None, truth):
    broken("the control", truth if truth == "refused" else "", str(found)[:300])
found, truth = case("store", True)
wrong = truth != "refused" and found is not None and found != truth
verdict(wrong, f"version 2 had {len(truth)} rows and x = {truth['x']!r}; the restored store gives {len(found)} rows and x = {found['x']!r}" if wrong else "no other rows were given")

#!/usr/bin/env python3
"""DeltaForge runs in a container (a PID namespace), and a producer with the same user id runs outside it, on a shared volume. The producer has written 10 of
1,000 lines, and holds the file open. `submit` cannot see it, yet takes the file; clean-up deletes it; the other 990 lines go to a deleted file ("Where the product cannot tell that nobody writes, it copies, and leaves the original"). The control submits from the writer's namespace. Needs root."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:-UsePerfData"
JAR = build("Copy", 'record Row(long id) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')
CONTAINER = ["unshare", "--pid", "--mount", "--fork", "--mount-proc"]
if subprocess.run([*CONTAINER, "true"]).returncode:
    broken("no PID namespace")


def lost(store, prefix):
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "1")
    os.makedirs(f"{store}/inbox", exist_ok=True)
    with open(f"{store}/inbox/day.jsonl", "w") as out:
        out.writelines('{"id": %d}\n' % n for n in range(10))
        out.flush()
        done = subprocess.run([*prefix, SCRIPT, "submit", store, out.name, "--id", "day"], capture_output=True, text=True)
        if done.returncode not in (0, 2):
            broken(done.stderr)
        df("run", store)
        df("clean", store)
        out.writelines('{"id": %d}\n' % n for n in range(10, 1000))
    kept = {row["id"] for row in rows(store, "t")} if done.returncode == 0 else set()
    for file in glob.glob(f"{store}/inbox/**", recursive=True) + glob.glob(f"{store}/uploads/*/taken-*"):
        if os.path.isfile(file):
            kept |= {json.loads(line)["id"] for line in open(file)}
    return 1000 - len(kept), done.returncode, done.stderr


if lost("control", [])[0]:
    broken("the control failed")
count, code, warning = lost("store", CONTAINER)
verdict(count > 0, f"submit exited {code} with the warning {warning!r}; {count} of 1,000 lines are in no table and no file")

#!/usr/bin/env python3
"""Root puts a file of mode 600 (mktemp, or umask 077) into the inbox of a service account's store, and submits it. The batch is accepted, and the
file is moved into uploads/, still root's. The service account can then publish nothing, not even later batches, and make no backup.
In the control root submits the same file from outside the inbox. A fix may refuse the batch."""
from common import *

if os.geteuid():
    broken("needs root")
JAR = build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")
os.chmod(WORK, 0o777)
SERVICE = dict(user=1234, group=1234, extra_groups=[])

def published(store, path):
    df("init", store, "--pipeline", "Items", "--jar", JAR, **SERVICE)
    os.chmod(write(path, [dict(id="root", n=1)]), 0o600)
    wanted = ["later"] + (["root"] if attempt("submit", store, path).returncode == 0 else [])
    df("submit", store, write("later.jsonl", [dict(id="later", n=2)]), **SERVICE)
    done = attempt("run", store, **SERVICE)
    return done.returncode == 0 and sorted(row["id"] for row in rows(store, "items")) == wanted, done.stderr.strip().splitlines()[-1:]


os.umask(0o022)
if not published("control", "a.jsonl")[0]:
    broken("the control")
sound, said = published("store", "store/inbox/a.jsonl")
verdict(not sound, f"the service account's run: {said}")

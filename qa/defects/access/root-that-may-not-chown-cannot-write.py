#!/usr/bin/env python3
"""Root without CAP_CHOWN (a container with --cap-drop ALL) uses a store that another user made and opened to all (chmod -R a+rwX). Every
write now fails with "Operation not permitted", although the permissions allow it. In the control root has its capabilities."""
from common import *

if os.geteuid():
    broken("needs root")
JAR = build("Items", """record Item(String id, long n) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")
os.chmod(WORK, 0o777)
SERVICE = dict(user=1234, group=1234, extra_groups=[])

def works(store, *prefix):
    df("init", store, "--pipeline", "Items", "--jar", JAR, **SERVICE)
    subprocess.run(["chmod", "-R", "a+rwX", store])
    for command in (["submit", store, write("a.jsonl", [dict(id="a", n=1)])], ["run", store], ["clean", store, "--keep", "1"]):
        done = subprocess.run([*prefix, SCRIPT, *command], capture_output=True, text=True)
        if done.returncode:
            break
    return done.returncode == 0, done.stderr.strip().splitlines()[-1:]


DROP = ["setpriv", "--bounding-set", "-all"]
if not shutil.which("setpriv") or subprocess.run([*DROP, "true"]).returncode or not works("control")[0]:
    broken("needs setpriv, and a control that passes")
sound, said = works("store", *DROP)
verdict(not sound, f"root without capabilities: {said}")

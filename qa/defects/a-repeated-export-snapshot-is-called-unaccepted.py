#!/usr/bin/env python3
"""An export that left out a quarantined record is accepted as a snapshot. Its repeat under the same id, without --confirm, is a duplicate on the store (the control).
Through a server it is refused with "None of the batch was accepted". Also prints what a snapshot into an empty store gets, where nothing can be discarded."""
from common import *
import socket

JOB = ["--pipeline", "Items", "--jar", build("Items", """record Item(String id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")]
df("init", "store", *JOB), df("submit", "store", write("all.jsonl", [dict(id=key) for key in "abcde"])), df("quarantine", "store", "e"), df("run", "store")
with socket.create_server(("127.0.0.1", 0)) as free:
    port = free.getsockname()[1]
server = subprocess.Popen([SCRIPT, "serve", "store", "--port", str(port), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(server.kill)
URL, SNAPSHOT = f"http://127.0.0.1:{port}", ["saved/items", "--snapshot", "--id", "back"]
df("export", "store", "--input", "items", "--out", "saved")
df("init", "empty", *JOB)
print("into an empty store: exit", attempt("submit", "empty", *SNAPSHOT).returncode)
df("submit", URL, *SNAPSHOT, "--confirm")
"accepted before" in df("submit", "store", *SNAPSHOT) or broken("the control")
again = attempt("submit", URL, *SNAPSHOT)
verdict(again.returncode != 0, (again.stdout + again.stderr).strip())

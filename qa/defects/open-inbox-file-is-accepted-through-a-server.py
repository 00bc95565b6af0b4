#!/usr/bin/env python3
"""A file in a local store's inbox is still being written, and is submitted by its path through the store's server."""
from common import *
import re, time

jar = build("Items", """record Item(long id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""")
df("init", "store", "--pipeline", "Items", "--jar", jar, "--partitions", "2")
server = subprocess.Popen([SCRIPT, "serve", "store", "--port", "0", "--every", "off"], stdout=open("log", "w"), stderr=subprocess.STDOUT)
atexit.register(lambda: (server.kill(), server.wait()))
for _ in range(600):
    if url := re.search(r"http://127\.0\.0\.1:\d+", open("log").read()): break
    time.sleep(.1)
else:
    broken("the server did not start")

os.makedirs("store/inbox/day", exist_ok=True)
with open("store/inbox/day/part.jsonl", "w") as producer:
    producer.writelines('{"id": %d}\n' % i for i in range(10))
    producer.flush()
    control = attempt("submit", "store", "store/inbox/day", "--id", "day")
    if control.returncode != 2 or "open for writing" not in control.stderr:
        broken("the control", control.stdout, control.stderr)
    print("control: on the store, the open file is refused")
    done = attempt("submit", url.group(), "store/inbox/day", "--id", "day")
    producer.writelines('{"id": %d}\n' % i for i in range(10, 1000))
again = attempt("submit", url.group(), "store/inbox/day", "--id", "day")
df("run", url.group())
count = len(rows("store", "items"))
verdict(done.returncode == 0 and count < 1000,
        f"through the server it exits with {done.returncode} ({done.stdout.strip()}); the repeat with the whole file exits with {again.returncode}; the table has {count} of 1000 records")

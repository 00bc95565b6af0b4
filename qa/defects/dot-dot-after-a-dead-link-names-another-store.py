#!/usr/bin/env python3
"""`bin` is a link to a volume that is not mounted, so to the system `bin/../store` is not there. It is taken for `./store`, which confirms the batch.
The control has the volume mounted."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(String k) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "k")), "k"); }')
os.makedirs("volume/bin")
os.symlink("volume/bin", "bin")
for store in ("volume/store", "store"):
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
df("submit", "bin/../store", write("first.jsonl", [{"k": "first"}]))
df("run", "volume/store")
if rows("volume/store", "t") != [{"k": "first"}]:
    broken("the control failed")
os.rename("volume", "away")
done = attempt("submit", "bin/../store", write("second.jsonl", [{"k": "second"}]))
verdict(done.returncode == 0, f"with the volume away, submit said: {(done.stdout + done.stderr).strip()}")

#!/usr/bin/env python3
"""Release 0.1 ($OLD) accepts a batch with the price 5.50, and its answer is lost as the servers stop for the upgrade. The same file, under the same id, is then
refused as "other content", with the advice to use a new id, which puts it over newer records. The control has the price 5.5."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
OLD = os.environ.get("OLD") or broken("set OLD to the command of release 0.1")
JAR = build("Copy", 'record Row(String id, java.math.BigDecimal price) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')
for id, price in (("control", "5.5"), ("zeros", "5.50")):
    with open(id, "w") as out:
        out.write('{"id": "%s", "price": %s}\n' % (id, price))
for command in (["init", "store", "--pipeline", "Copy", "--jar", JAR, "--partitions", "1"], *(["submit", "store", id, "--id", id] for id in ("control", "zeros"))):
    if subprocess.run([OLD, *command], capture_output=True).returncode:
        broken("release 0.1 failed at", command)
if not json.loads(df("submit", "store", "control", "--id", "control", "--json"))["duplicate"]:
    broken("the control failed")
done = attempt("submit", "store", "zeros", "--id", "zeros")
verdict(done.returncode != 0 and "submit it under a new id" in done.stderr, f"the repeat exited {done.returncode}: {done.stderr}")

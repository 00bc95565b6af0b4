#!/usr/bin/env python3
"""An id that was accepted for one input is refused for another, or as a snapshot. But if the inbox path is not there (mistyped, or not yet renamed into place),
any spent id gives "This batch was accepted before", exit 0, whatever the input or kind. The producer believes that its batch is in. The control has the file in place."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
jar = build("Two", 'record Row(long id) {} public void define(Pipeline p) { for (String name : List.of("orders", "customers")) p.output(name + "_out", p.input(Input.of(name, Row.class, "id")), "id"); }')
df("init", "store", "--pipeline", "Two", "--jar", jar, "--partitions", "1")
df("submit", "store", write("orders.jsonl", [dict(id=1)]), "--input", "orders", "--id", "monday")
file = write("store/inbox/customers.jsonl", [dict(id=2)])
if attempt("submit", "store", file, "--input", "customers", "--id", "monday").returncode != 2:
    broken("the control failed")
done = attempt("submit", "store", "store/inbox/custmers.jsonl", "--input", "customers", "--id", "monday")
verdict(done.returncode == 0, f"exit {done.returncode}: {done.stdout.strip()}")

#!/usr/bin/env python3
"""The live job has one input, so its producer names none. A job whose only input has another name is deployed, and withdrawn before it is built. A batch that was
accepted meanwhile went to that job's input. It is called published, and is in no table. The control names the live input."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
JOB = 'record Row(String id) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("%s", Row.class, "id")), "id"); }'
LIVE, NEXT = (["--pipeline", name, "--jar", build(name, JOB % input, name + ".jar")] for name, input in (("Live", "orders"), ("Next", "orders2")))


def case(store, *options):
    df("init", store, *LIVE, "--partitions", "1")
    df("submit", store, write("1.jsonl", [dict(id="monday")]))
    df("run", store)
    df("deploy", store, *NEXT)
    if attempt("submit", store, write("2.jsonl", [dict(id="tuesday")]), "--id", "tuesday", *options).returncode == 2:
        return None
    df("deploy", store, *LIVE)
    df("run", store)
    return [row["id"] for row in rows(store, "t")]


if case("control", "--input", "orders") != ["monday", "tuesday"]:
    broken("the control failed")
table = case("store")
verdict(table == ["monday"], f"the table is {table}, and the batches are\n{df('batches', 'store')}")

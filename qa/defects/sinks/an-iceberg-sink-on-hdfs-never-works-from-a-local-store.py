#!/usr/bin/env python3
"""A store in a local folder gets the sink iceberg:hdfs://…. The launcher loads HDFS's client only if an argument
begins with hdfs:// or names Spark, and the sink's URL is in the store. So `sink add` accepts the sink, and both
`sink sync` and `serve` fail for good. In the control the store is on that HDFS too."""
import os
import re
from common import broken, build, df, verdict, write
from sinks_lib import cluster, server, sync

jar = os.path.abspath(
    build(
        "Items",
        """record Item(long id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""",
    )
)
cluster(
    "--workers", "3", "--every", "off", "--partitions", "2", "--pipeline", "Items", "--jar", jar
)  # Only for its HDFS.
HDFS = re.match(r"hdfs://[^/]*", os.environ["DELTAFORGE_STORE"])[0]


def failure_of(store, lake):
    df("init", store, "--pipeline", "Items", "--jar", jar, "--partitions", "2")
    df("submit", store, write("items.jsonl", [dict(id=1)]))
    df("run", store)
    df("sink", "add", store, "out", "--to", f"iceberg:{HDFS}/{lake}")
    return sync(store)


if control := failure_of(f"{HDFS}/control", "lake1"):
    broken("the control gave", control)
failure = failure_of("local", "lake2")
server("local", 8099)
through_server = sync("http://127.0.0.1:8099")
verdict(
    failure or through_server,
    (
        f"`sink sync` on the local store gave '{failure[-120:] or 'no failure'}', and through its server"
        f" '{through_server[-120:] or 'no failure'}'"
    ),
)

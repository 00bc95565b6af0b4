#!/usr/bin/env python3
"""An operator changes an option of an Iceberg sink that is up to date, by removing it and adding it again. The new
consumer is at version 0, which holds nothing back until the sink's first step. If clean-up expires the lake's
version before then, the sink takes the store for another history: it loads all tables again, and removes all earlier
tags. Here the sink lags by one version, and its limit is 10,000. In the control the sink is left as it is."""
from common import WORK, broken, build, df, verdict
from sinks_lib import new_store, publish, pyiceberg

build(
    "Items",
    """record Item(long id) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""",
)


def tags(name, changes_the_sink):
    url = f"iceberg:{WORK}/lake-{name}"
    new_store(name, "Items", url)
    for id in (1, 2, 3):
        if id == 3 and changes_the_sink:
            df("sink", "remove", name, "out")
            df("sink", "add", name, "out", "--to", url, "--option", "versions=100")
        publish(name, [dict(id=id)])
        df("clean", name, "--keep", "1")
        df("sink", "sync", name, "out")
    return pyiceberg(
        f"""print(json.dumps(sorted(StaticTable.from_metadata("{WORK}/lake-{name}/deltaforge/items").refs())))"""
    )


WANTED = ["main", "v1", "v2", "v3"]
if (control := tags("control", False)) != WANTED:
    broken("the control gave", control)
found = tags("changed", True)
verdict(found != WANTED, f"after the sink was added again with versions=100, the table has the tags {found}")

#!/usr/bin/env python3
"""A commit names all indexes in the URL of one refresh, and OpenSearch takes a request's first line only up to 4
KiB. The control has 20 tables."""
from common import broken, build, verdict
from outside_contracts_lib import OpenSearch, ask, new_store, publish, sync

server = OpenSearch()


def trial(name, tables):
    build(
        "Many",
        """record Item(long id) {}
      public void define(Pipeline p) {
        var items = p.input(Input.of("items", Item.class, "id"));
        for (int i = 0; i < %d; i++) p.output("%s_sales_by_day_" + i, items, "id");
      }"""
        % (tables, name),
        f"{name}.jar",
    )
    new_store(name, "Many", server.url, jar=f"{name}.jar")
    publish(name, [dict(id=1)])
    failure = sync(name) and sync(name)
    return sum(ask(9200, "GET", f"/{name}_sales_by_day_{i}/_doc/1")[0] == 200 for i in range(tables)), failure[-300:]


if (control := trial("some", 20)) != (20, ""):
    broken("the control gave", control)
shown, failure = trial("many", 90)
verdict(shown != 90, f"OpenSearch shows {shown} of 90 tables. {failure}")

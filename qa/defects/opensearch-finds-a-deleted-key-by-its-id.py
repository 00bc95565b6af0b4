#!/usr/bin/env python3
"""A key is deleted, and the sink has caught up. OpenSearch still answers a GET of that id with 200 and `found:
true`. The control reloads the sink."""
import os
from common import WORK, broken, df, verdict
from documented_limits_lib import await_port, copier, http, items, java, start, until

JOB = copier()
os.mkdir("search")
await_port(
    9200,
    start(java("dev.deltaforge.connectors.OpenSearchServer", f"{WORK}/search", "9200"), "search.log"),
    "search.log",
)
until(lambda: http("GET", "http://127.0.0.1:9200/_cluster/health?wait_for_status=yellow")[0] == 200, 60)


def lookup(store, *choice):
    df("init", store, *JOB)
    df("sink", "add", store, "search", "--to", "opensearch:http://127.0.0.1:9200", "--option", f"prefix={store}_")
    for values, more in ((dict(tea=1, milk=1), ()), (dict(milk=None), choice)):
        df("submit", store, items("a.jsonl", **values))
        df("run", store)
        df("sink", "sync", store, "search", *more)
    if http("GET", f"http://127.0.0.1:9200/{store}_out/_doc/tea")[0] != 200:
        broken("the live key is not found")
    return http("GET", f"http://127.0.0.1:9200/{store}_out/_doc/milk")


if lookup("control", "--reload")[0] != 404:
    broken("the control")
status, text = lookup("usual")
verdict(status != 404, f"a GET of the deleted key gives {status} {text}")

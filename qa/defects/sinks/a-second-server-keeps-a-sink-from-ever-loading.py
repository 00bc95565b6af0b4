#!/usr/bin/env python3
"""A store has two servers without --elect, and the second has --every off, as the manual advises. Both run the sinks
all the same. Each one's try ends the other's, and the longest pause between tries is 8 seconds. So a load that takes
longer never ends. The control has one server. The job is webindex, and the target OpenSearch."""
import time
from common import broken, df, until, verdict
from sinks_lib import OpenSearch, server, status

search = OpenSearch()
df("generate", "--pages", "7000", "--seed", "1", "--out", "crawl")
df("init", "store", "--pipeline", "webindex", "--partitions", "4")
df("submit", "store", "crawl/000-build")
df("run", "store")
server("store", 8080)


def seconds_to_load(name, most):
    began = time.time()
    df("sink", "add", "http://127.0.0.1:8080", name, "--to", search.url, "--option", f"prefix={name}-")
    if until(lambda: any(it["name"] == name and it["version"] == 1 for it in status(8080)["consumers"]), most):
        return time.time() - began


alone = seconds_to_load("control", 120) or broken("the control did not load")
server("store", 8081, "--every", "off")
most = max(100, 4 * alone)
together = seconds_to_load("search", most)
tries = sum(open(f"server{port}.log").read().count("'search' is behind") for port in (8080, 8081))
print(df("sink", "list", "http://127.0.0.1:8080"))
verdict(
    not together,
    f"one server loaded the tables in {alone:.0f} s. Beside a server with --every off, "
    + (f"it took {together:.0f} s" if together else f"nothing was loaded after {most:.0f} s and {tries} tries"),
)

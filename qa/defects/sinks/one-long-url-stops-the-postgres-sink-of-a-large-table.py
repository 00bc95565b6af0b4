#!/usr/bin/env python3
"""When a change brings the first key that is too long for the primary key, the sink builds two other indexes on the
whole table, under an exclusive lock. It waits for that only as long as the socket's timeout, plus a millisecond for
each row of the change. So on a large table every try times out, and locks readers out meanwhile. The timeout is 120
s by default. It is 2 s here, with a table that is smaller in proportion. In one control the change has a short key.
In the other the long key comes with a reload, which is given time for all rows."""
import random
from common import broken, build, verdict
from sinks_lib import Postgres, new_store, publish, sync

postgres = Postgres()
build(
    "Pages",
    """record Site(String name, int pages) {} record Page(String url) {}
  public void define(Pipeline p) {
    p.output("pages", p.input(Input.of("sites", Site.class, "name")).flatMap(Page.class, (site, out) -> {
      for (int i = 0; i < site.pages(); i++) out.accept(new Page("https://" + site.name() + "/" + i));
    }), "url");
  }""",
)
new_store("store", "Pages", postgres.create("web") + "&socketTimeout=2")
publish("store", [dict(name=f"site{i}.example", pages=1000) for i in range(2500)])
for _ in range(2):
    if failure := sync("store") and sync("store"):
        broken("the control gave", failure)
    publish("store", [dict(name="short.example", pages=1)])
publish("store", [dict(name="long.example/" + random.Random(1).randbytes(3000).hex(), pages=1)])
failures = []
while len(failures) < 3 and (failure := sync("store")):
    failures.append(failure)
    reader = postgres.attempt("web", "SET lock_timeout = '200ms'; SELECT 1 FROM pages LIMIT 1").stderr.splitlines()[:1]
if failure := sync("store", "--reload"):
    broken("the reload gave", failure)
verdict(
    len(failures) == 3,
    f"{len(failures)} of 3 tries to send one long URL failed"
    + (f": …{failures[-1][-110:]} A reader got {reader}" if failures else ""),
)

#!/usr/bin/env python3
"""The leader opens one session for a step, leaves it idle while the writers copy the rows, and then commits through
it. Poolers, proxies and PostgreSQL's own idle_session_timeout end idle sessions. So a load that takes longer than
that limit fails at its very end, and starts over, for ever. The limit here is 3 seconds, and a slow link makes the
load take about 8. The control has the same link without the limit."""
import time
from common import broken, build, verdict
from sinks_lib import Postgres, link, new_store, publish, sync

postgres = Postgres()
build(
    "Items",
    """record Item(long id, String text) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id")), "id"); }""",
)


def failures(name, limit):
    new_store(name, "Items", postgres.create(name).replace("127.0.0.1", "127.0.0.1:5433"), "--option", "writers=1")
    postgres.sql("postgres", f"ALTER DATABASE {name} SET idle_session_timeout = '{limit}'")
    publish(name, [dict(id=i, text="x" * 170) for i in range(20_000)])
    found = []
    while len(found) < 3 and (failure := sync(name)):
        found.append(failure)
    return found


link(5433, 5432, lambda number, count, sent: time.sleep(count / 500_000))
if control := failures("control", "0"):
    broken("the control gave", control)
found = failures("limited", "3s")
verdict(len(found) == 3, f"{len(found)} of 3 tries to load failed: {found[-1:]}")

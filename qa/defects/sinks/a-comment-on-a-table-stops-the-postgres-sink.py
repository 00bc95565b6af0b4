#!/usr/bin/env python3
"""COMMENT ON TABLE stops the PostgreSQL sink for all its tables. It says that it did not make the table, and advises
to drop it, which takes the users' views, grants and indexes along. `--reload` does not help.

Promises: a caught-up target equals the tables, and a failure names the way out. The manual does not say that the
comment is the sink's.

Trigger: somebody documents a table, as data catalogs do. The control comments on a column.

Cause: PostgresSink.ownTables knows its tables only by their comment, though the stamp's constraint and the
triggers name the sink too. About 40 s.
"""

from common import broken, build, verdict
from servers_lib import ITEMS
from sinks_lib import Postgres, new_store, publish, sync

postgres = Postgres()
build("Items", ITEMS)


def failure_after(store, what):
    new_store(store, "Items", postgres.create(store))
    publish(store, [{"id": 1, "text": "old"}])
    (stop := sync(store)) and broken(stop)
    postgres.sql(store, f"COMMENT ON {what} IS 'What we sell'")
    publish(store, [{"id": 1, "text": "new"}])
    return sync(store) and sync(store, "--reload")


(stop := failure_after("control", "COLUMN items.text")) and broken(stop)
stop = failure_after("store", "TABLE items")
verdict(stop, stop[-200:] or "the sink went on")

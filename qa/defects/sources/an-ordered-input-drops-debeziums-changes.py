#!/usr/bin/env python3
"""An input with `orderedBy` would silently lack rows of Debezium's table. A row at version 3 is deleted, and
inserted again at version 1, which counts as late. So the row must arrive, or the source must refuse the input.
The control's input has no order. About 60 s.
"""

from common import attempt, broken, df, verdict
from sources_lib import Debezium, copier, published, sync

servers = Debezium()
servers.sql("""CREATE TABLE items (id text PRIMARY KEY, n bigint NOT NULL, version bigint NOT NULL);
  ALTER TABLE items REPLICA IDENTITY FULL; INSERT INTO items VALUES ('a', 10, 3);""")
servers.connect({"items": []})
servers.wait_for("items", '"a"')
servers.sql("DELETE FROM items; INSERT INTO items VALUES ('a', 20, 1); INSERT INTO items VALUES ('end', 0, 1);")
servers.wait_for("items", '"end"')
wanted = {"a": 20, "end": 0}

servers.follow("control", "items", copier())
(sync("control") or published("control") != wanted) and broken("the control differs from the table")
df("init", "ordered", *copier(more='.orderedBy("version")', name="Ordered"), "--partitions", "2")
added = attempt(
    "source",
    "add",
    "ordered",
    "src",
    "--from",
    f"kafka://127.0.0.1:9092/{servers.topic('items')}",
    *servers.options("items"),
)
if stop := added.stderr if added.returncode else sync("ordered"):
    "order" in stop.lower() or broken(stop)
    verdict(False, stop)
found = published("ordered")
verdict(found != wanted, f"the database has {wanted}, and the store has {found}")

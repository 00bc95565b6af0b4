#!/usr/bin/env python3
"""Promise: with true settings, a Debezium source equals its table or stops (docs/guides/debezium.md).

Trigger: a nullable column has PostgreSQL's type `name`, as that of `current_user`, and a row is inserted after
the snapshot. The control's column is a text.

Cause: Debezium 3.7.1 reads the value in a snapshot, but sends null for it in a change, without a warning and
although it must fail at what it cannot convert. The event has the bytes of a true null in a text. About 50 s.
"""

from common import verdict
from debezium_lib import Database
from sources_lib import copier

TABLES = {"shop_name": "name", "shop_control": "text"}
database, job = Database(), copier("long id, Optional<String> n")
for table, kind in TABLES.items():
    database.sql(f"""CREATE TABLE {table} (id bigint PRIMARY KEY, n {kind});
        ALTER TABLE {table} REPLICA IDENTITY FULL; INSERT INTO {table} VALUES (1, 'anna')""")
database.connect({"shop": []})
for table in TABLES:
    database.begin(table, job, '"anna"')
    database.sql(f"INSERT INTO {table} VALUES (424242, 'bert')")
    database.wait_for(table, '"id":424242')
database.require_equal("shop_control")
difference = database.difference("shop_name")
verdict(difference, difference or "the source has stopped, or has the value")

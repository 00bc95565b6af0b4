#!/usr/bin/env python3
"""A String field silently gets Base64 in place of its column's text.

Trigger: the converter sends no schemas, and the column has a type that Debezium does not know, here a composite one.
The control has schemas, and its source stops.

Cause: under include.unknown.datatypes=true, which the source requires, Debezium sends such a value as bytes. Without
a schema, they look like any text. About 50 s.
"""

from common import broken, verdict
from debezium_lib import Database
from sources_lib import copier, sync

TABLES = ("shop_pairs", "bare_pairs")
database, job = Database(), copier("long id, Optional<String> n")
database.sql("CREATE TYPE pair AS (a int, b text)")
for table in TABLES:
    database.sql(f"""CREATE TABLE {table} (id bigint PRIMARY KEY, n pair);
        ALTER TABLE {table} REPLICA IDENTITY FULL; INSERT INTO {table} VALUES (424242, (1, 'x'))""")
database.connect({"shop": [], "bare": ["value.converter.schemas.enable=false"]})
for table in TABLES:
    database.wait_for(table, '"id":424242')
    database.follow(table, table, job)
"binary column" in (sync("shop_pairs") or "") or broken("the control did not stop")
difference = database.difference("bare_pairs")
verdict(difference, difference or "the source has stopped, or has the value")

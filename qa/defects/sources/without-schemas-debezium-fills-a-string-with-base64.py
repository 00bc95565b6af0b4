#!/usr/bin/env python3
"""A String field silently gets Base64 in place of its column's text.

Trigger: the column has a type that Debezium does not know, here a composite one. The converter sends no schemas, or
the connector writes bytes as text. The control has neither setting, and its source stops.

Cause: under include.unknown.datatypes=true, which the source requires, Debezium sends such a value as bytes. Under
either setting they look like any text. About 60 s.
"""

from common import attempt, broken, df, verdict
from debezium_lib import Database
from sources_lib import copier, sync

CONNECTORS = {"shop": [], "bare": ["value.converter.schemas.enable=false"], "text": ["binary.handling.mode=base64"]}
database, job = Database(), copier("long id, Optional<String> n")
database.sql("CREATE TYPE pair AS (a int, b text)")
for name in CONNECTORS:
    database.sql(f"""CREATE TABLE {name} (id bigint PRIMARY KEY, n pair);
        ALTER TABLE {name} REPLICA IDENTITY FULL; INSERT INTO {name} VALUES (424242, (1, 'x'))""")
database.connect(CONNECTORS)


def difference(table, settings_of):
    database.wait_for(table, '"id":424242')
    store = f"{table}-as-{settings_of}"
    df("init", store, *job, "--partitions", "2")
    url = f"kafka://127.0.0.1:9092/{database.topic(table)}"
    added = attempt("source", "add", store, "src", "--from", url, *database.options(settings_of))
    if added.returncode:
        CONNECTORS[table][0].split("=")[0] in added.stderr or broken(table, added.stderr)
    elif stop := sync(store):
        ("binary column" if table == "shop" else "no schema") in stop or broken(table, stop)
    else:
        df("run", store)
        return "(1,x)" not in (row := df("get", store, "out")) and f"{store} has {row.strip()}"


difference("shop", "shop") and broken("the control did not stop")
# The last stands for a topic whose events are older than its connector's settings.
found = [it for it in (difference("bare", "bare"), difference("text", "text"), difference("bare", "shop")) if it]
verdict(found, f"{found or 'each source was refused or has stopped'}")

#!/usr/bin/env python3
"""Promise: with true settings, a Debezium source equals its table or stops (docs/guides/debezium.md).

Trigger: a nullable column has PostgreSQL's type `name`, as that of `current_user`, and a row is inserted after
the snapshot. The control's column is a text.

Cause: without include.unknown.datatypes=true, Debezium 3.7.1 reads the value in a snapshot, but sends null for it
in a change, with the bytes of a true null in a text. An array of two dimensions loses its values too. About 50 s.
"""

from common import attempt, df, verdict
from debezium_lib import Database
from sources_lib import copier

TABLES = {"shop_name": "name", "shop_control": "text", "lax_name": "name"}
database, job = Database(), copier("long id, Optional<String> n")
for table, kind in (TABLES | {"shop_grid": "text[]"}).items():
    database.sql(f"CREATE TABLE {table} (id bigint PRIMARY KEY, n {kind}); ALTER TABLE {table} REPLICA IDENTITY FULL")
    database.sql(f"INSERT INTO {table} VALUES (1, '{{anna}}')")
database.connect({"shop": [], "lax": ["include.unknown.datatypes=false"]})
for table in ("shop_name", "shop_control"):
    database.begin(table, job, "anna")
database.begin("shop_grid", copier("long id, Optional<List<String>> n", name="Grid"), "anna")
database.wait_for("lax_name", "anna")
for table in (*TABLES, "shop_grid"):
    database.sql(f"INSERT INTO {table} VALUES (424242, '{{{{a,b}},{{c,d}}}}')")
    database.wait_for(table, '"id":424242')
database.require_equal("shop_control")
database.require_equal("shop_name")

df("init", "lax_name", *job, "--partitions", "2")
url = f"kafka://127.0.0.1:9092/{database.topic('lax_name')}"
added = attempt("source", "add", "lax_name", "src", "--from", url, *database.options("lax_name"))
print(*database.events("lax_name"), sep="\n")
is_refused = added.returncode == 2 and "include.unknown.datatypes" in added.stderr
difference = "" if is_refused else database.difference("lax_name")
difference = difference or database.difference("shop_grid")
verdict(difference, difference or "the source has stopped, or has the value")

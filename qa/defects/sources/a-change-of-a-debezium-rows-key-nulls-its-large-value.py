#!/usr/bin/env python3
"""Without the full identity, an UPDATE of the key sends a delete and a create, and the create has null for a value
that lies out of line: a `bytea` of 12 kB in Base64, or a `numeric` of 22,400 digits. The source must stop, also
if the identity changed later, or if only a partition lacks it. The controls have the full identity. A connector
that follows the guide would itself fail at the number, so that one only warns. The sources get the JSON of one
that follows it, as if the events were older. About 70 s.
"""

from common import verdict
from debezium_lib import BYTES, DIGITS, Database
from sources_lib import copier, each

FULL = "ALTER TABLE {0} REPLICA IDENTITY FULL;"
TEXT, NUMBER = (
    ("bytea", f"{BYTES}::bytea", "translate(encode(n, 'base64'), E'\\n', '')"),
    ("numeric", DIGITS, "n::text"),
)
TABLES = {
    "blob_control": (TEXT, FULL, ""),
    "number_control": (NUMBER, FULL, ""),
    "blob_default": (TEXT, "", ""),
    "number_default": (NUMBER, "", ""),
    "blob_later": (TEXT, FULL, "ALTER TABLE {0} REPLICA IDENTITY DEFAULT;"),
    "blob_parted": (TEXT, FULL + "CREATE TABLE part PARTITION OF {0} DEFAULT;", ""),
}
database, job = Database(), copier("long id, String note, Optional<String> n")
for table, ((kind, value, _), first, _) in TABLES.items():
    parts = "PARTITION BY RANGE (id)" if "PARTITION" in first else ""
    database.sql(f"""CREATE TABLE {table} (id bigint PRIMARY KEY, note text NOT NULL, n {kind}) {parts};
                     {first.format(table)}
                     INSERT INTO {table} VALUES (1, 'first', {value})""")
database.connect(
    {
        "blob": ["binary.handling.mode=base64", "publish.via.partition.root=true"],
        "number": ["event.converting.failure.handling.mode=warn"],
    }
)
with open("blob.json") as file:
    sound = file.read().replace('"base64"', '"bytes"')
for name in "blob", "number":
    with open(f"{name}.json", "w") as file:
        file.write(sound)
each(lambda table: database.begin(table, job, "first"), TABLES)
for table, (_, _, later) in TABLES.items():
    database.sql(f"{later.format(table)} UPDATE {table} SET id = 2, note = 'moved'")
    database.wait_for(table, "moved")

for table in list(TABLES)[:2]:
    database.require_equal(table, TABLES[table][0][2])
wrong = [it for table in list(TABLES)[2:] if (it := database.difference(table, TABLES[table][0][2]))]
verdict(wrong, "; ".join(wrong) or "no store has a false null")

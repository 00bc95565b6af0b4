#!/usr/bin/env python3
"""A table has a stored generated column, and the settings that docs/guides/debezium.md asks for. Debezium's snapshot
has the column, and its later events leave it out. The source publishes null for each row that is inserted or updated.
The control has a plain column. About 40 s."""
from common import broken, verdict
from sources_lib import Debezium, copier, published, sync

database = Debezium()
for name, how in ("shop_control", "DEFAULT 42"), ("shop_generated", "GENERATED ALWAYS AS (n * 2) STORED"):
    database.sql(f"""CREATE TABLE {name} (id bigint PRIMARY KEY, n bigint, total bigint {how});
                     ALTER TABLE {name} REPLICA IDENTITY FULL;
                     INSERT INTO {name} VALUES (1, 111), (2, 222)""")
database.connect({"shop": []})
JOB = copier("long id, long n, Optional<Long> total")


def outcome(name):
    database.follow(name, name, JOB)
    database.wait_for(name, '"n":222')
    database.sql(f"UPDATE {name} SET n = 5 WHERE id = 1; INSERT INTO {name} VALUES (3, 333)")
    database.wait_for(name, '"n":333')
    lines = database.sql(f"SELECT id, total FROM {name} ORDER BY 1")
    return sync(name) or published(name, "total"), dict(map(int, line.split("|")) for line in lines)


found, right = outcome("shop_control")
found == right or broken("the control", found)
found, right = outcome("shop_generated")
print("the last event:", database.log("shop_generated").rsplit(b'"after":', 1)[1].split(b',"source"')[0].decode())
isinstance(found, dict) or "lacks the columns [total]" in found or broken(found)
verdict(isinstance(found, dict) and found != right, f"PostgreSQL has the totals {right}, and the store has {found}")

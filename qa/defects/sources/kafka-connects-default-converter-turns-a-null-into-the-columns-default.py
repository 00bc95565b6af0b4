#!/usr/bin/env python3
"""Under Kafka Connect's default, replace.null.with.default=true, a null is sent as its column's default. The source
must refuse such a connector by its JSON, or publish no false value. The control has `false`. About 40 s.
"""

from common import attempt, broken, df, verdict
from debezium_lib import Database
from sources_lib import copier

database, job = Database(), copier("long id, Optional<Long> n, String note")
for table in ("control", "usual"):
    database.sql(f"""CREATE TABLE {table} (id bigint PRIMARY KEY, n bigint DEFAULT 20, note text);
                     ALTER TABLE {table} REPLICA IDENTITY FULL; INSERT INTO {table} VALUES (1, 5, 'first')""")
database.connect({"control": [], "usual": ["value.converter.replace.null.with.default=true"]})
for table in ("control", "usual"):
    database.wait_for(table, "first")
    database.sql(f"UPDATE {table} SET n = NULL, note = 'newest'")
    database.wait_for(table, "newest")
database.follow("control", "control", job)
database.require_equal("control")
df("init", "usual", *job, "--partitions", "2")
url = f"kafka://127.0.0.1:9092/{database.topic('usual')}"
if (added := attempt("source", "add", "usual", "src", "--from", url, *database.options("usual"))).returncode:
    "replace.null.with.default=false" in added.stderr or broken(added.stderr)
    verdict(False, added.stderr)
wrong = database.difference("usual")
verdict(wrong, wrong or "the store has no false default")

#!/usr/bin/env python3
"""Debezium's default `skipped.operations=t` drops a TRUNCATE, and leaves no trace. So a source must not follow its
topic without the operator's word on that setting. With `none`, the control, it stops at the TRUNCATE."""
from common import attempt, broken, df, verdict
from sources_lib import Debezium, copier, sync

database, job = Debezium(), copier("long id, String n")
for table in ("control", "usual"):
    database.sql(f"""CREATE TABLE {table} (id bigint PRIMARY KEY, n text); ALTER TABLE {table} REPLICA IDENTITY FULL;
                     INSERT INTO {table} VALUES (1, 'earlier')""")
database.connect({"control": [], "usual": ["skipped.operations=t"]})  # The library sets `none` first.
for table in ("control", "usual"):
    database.wait_for(table, "earlier")
    database.sql(f"TRUNCATE {table}; INSERT INTO {table} VALUES (2, 'later')")
    database.wait_for(table, "later")

database.follow("control", "control", job)
"truncates the table" in (sync("control") or "") or broken("the control passed the TRUNCATE")
df("init", "usual", *job, "--partitions", "1")
url = f"kafka://127.0.0.1:9092/{database.topic('usual')}"
added = attempt("source", "add", "usual", "src", "--from", url, "--option", "format=debezium")
verdict(not added.returncode or "skipped.operations=none" not in added.stderr, f"the answer was: {added.stderr}")

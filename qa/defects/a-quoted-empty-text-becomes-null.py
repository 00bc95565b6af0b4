#!/usr/bin/env python3
"""PostgreSQL, DuckDB, Spark and sqlite3 write a null as nothing, and an empty text as two quotes. Both become
absent, so a table's CSV gives other records than its JSON or Parquet. The control is the same table as JSON Lines."""
import json
from common import broken
from ordinary_files_lib import job, judge, read

JAR = job("long id, Optional<String> note", "id")
expected = [{"id": 1, "note": None}, {"id": 2, "note": ""}, {"id": 3, "note": "x"}]
got, said = read(JAR, "data.jsonl", "".join(json.dumps(row) + "\n" for row in expected))
if got != expected:
    broken("the control failed:", got, said)
judge(*read(JAR, "data.csv", 'id,note\n1,\n2,""\n3,x\n'), expected, "empty|quot")

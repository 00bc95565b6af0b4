#!/usr/bin/env python3
"""A database lets its readers see new tables by default. Its owner hides some rows of the sink's table with
row-level security. A deployment adds a field, so the sink replaces the table, and the rule goes without a word: the
reader sees all rows. The control reloads the table."""
from common import attempt, broken, df, verdict
from documented_limits_lib import Postgres, copier, items

database = Postgres()
database.sql("CREATE ROLE reader LOGIN; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO reader")
df("init", "store", *copier())
df("submit", "store", items("a.jsonl", public=1, private=2))
df("run", "store")
df("sink", "add", "store", "db", "--to", database.url)
df("sink", "sync", "store", "db")
database.sql(
    "ALTER TABLE out ENABLE ROW LEVEL SECURITY; CREATE POLICY shown ON out TO reader USING (id = 'public'); CREATE"
    " INDEX mine ON out (n)"
)


def seen():
    return database.attempt("SELECT id FROM out ORDER BY id", "reader").stdout.split()


df("sink", "sync", "store", "db", "--reload")
if seen() != ["public"]:
    broken("the control", seen())
df("deploy", "store", *copier("String id, long n, Optional<String> note", jar="wider.jar"))
df("run", "store")
done = attempt("sink", "sync", "store", "db")
print(
    "exit",
    done.returncode,
    done.stdout.strip(),
    done.stderr.strip(),
    "indexes:",
    database.sql("SELECT indexname FROM pg_indexes WHERE tablename = 'out'"),
)
verdict("private" in seen(), f"after the deployment the reader sees {seen()}")

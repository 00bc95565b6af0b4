"""The guide says: "Your views, grants, policies and indexes stay." When a field goes from int to long, every index and
grant that names its column is dropped without a word. The control adds a field instead."""
from common import broken, df, verdict
from user_trial_lib import copy_job
from sinks_lib import Postgres, new_store, publish, sync


def trial(name, fields):
    new_store(name, "Copy", database.create(name))
    publish(name, [dict(k="a", v="x", n=1)])
    if failure := sync(name):
        broken(failure)
    database.sql(name, f"CREATE INDEX mine ON t (v, n); CREATE ROLE {name}; GRANT SELECT (k, n) ON t TO {name}")
    df("deploy", name, "--jar", copy_job(fields, f"{name}.jar"))
    df("run", name)
    if failure := sync(name):
        broken(failure)
    return database.sql(name, f"SELECT to_regclass('mine'), has_column_privilege('{name}', 't', 'n', 'SELECT')")


copy_job("String k, String v, int n")
database = Postgres()
if (seen := trial("control", "String k, String v, int n, Optional<String> more")) != ["mine|t"]:
    broken("the control gave", seen)
seen = trial("store", "String k, String v, long n")
verdict(seen != ["mine|t"], f"the user's index and grant should give mine|t, and give {seen}")

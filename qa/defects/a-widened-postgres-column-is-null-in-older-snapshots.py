"""A reader's REPEATABLE READ transaction began before the sink changed a table's fields. It "keeps its rows". But if a
field went from int to long, each has NULL there, which no version had. The control adds a field instead."""
import subprocess

from common import broken, df, verdict
from user_trial_lib import copy_job
from sinks_lib import Postgres, new_store, publish, sync


def trial(name, fields):
    new_store(name, "Copy", database.create(name))
    publish(name, [dict(k="a", n=1), dict(k="b", n=2)])
    if failure := sync(name):
        broken(failure)
    reader = subprocess.Popen(database.psql(name), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    reader.stdin.write("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1;\n")
    reader.stdin.flush()
    reader.stdout.readline()
    df("deploy", name, "--jar", copy_job(fields, f"{name}.jar"))
    df("run", name)
    if failure := sync(name):
        broken(failure)
    return reader.communicate("SELECT k, n FROM t ORDER BY k;\n")[0].split()


copy_job("String k, int n")
database = Postgres()
if (seen := trial("control", "String k, int n, Optional<String> more")) != ["a|1", "b|2"]:
    broken("the control gave", seen)
seen = trial("store", "String k, long n")
verdict(seen != ["a|1", "b|2"], f"both versions have a=1 and b=2, and the reader got {seen}")

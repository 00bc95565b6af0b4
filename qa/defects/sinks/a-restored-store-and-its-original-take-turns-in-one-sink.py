#!/usr/bin/env python3
"""A store is restored, and its sink is resumed there, while an idle server of the old store still runs. Within a minute
that server puts the old store's rows back into PostgreSQL, so its readers go back in time. In the control the old
server has been stopped."""
from common import SMALL, attempt, broken, df, until, use_java, verdict
from sources_lib import copier, items, serve
from sinks_lib import Postgres

use_java(f"-Xmx512m {SMALL}")
JOB = copier()
database = Postgres()
URL = database.create("turns")


def held(name):
    return database.sql("turns", f"SELECT * FROM {name}_out ORDER BY id")


for name, port in (("control", 8080), ("both", 8081)):
    old, new = f"{name}-old", f"{name}-new"
    df("init", old, *JOB)
    server = serve(old, port)
    df("submit", server.url, items("a.jsonl", tea=1, milk=1))
    df("run", server.url)
    df("sink", "add", server.url, "db", "--to", URL, "--option", f"prefix={name}_")
    df("sink", "sync", server.url, "db")
    df("backup", old, f"{name}-backup")
    if name == "control":
        server.terminate()
        server.wait()
    done = attempt("restore", f"{name}-backup", new, "--catch-up-from", old, "--take-over")
    if done.returncode:
        broken(done.stderr) if name == "control" else verdict(False, done.stderr)
    df("submit", new, items("b.jsonl", tea=2, milk=None))
    df("run", new)
    done = attempt("sink", "sync", new, "db")
    if name == "both" and done.returncode:
        verdict(False, done.stderr)
    if name == "control" and (done.returncode or held(name) != ["tea|2"]):
        broken("the control", done.stderr)
went_back = until(lambda: held("both") != ["tea|2"], 75)
if held("control") != ["tea|2"]:
    broken("the control")
verdict(went_back, f"the restored store's sink wrote ['tea|2'], and PostgreSQL now has {held('both')}")

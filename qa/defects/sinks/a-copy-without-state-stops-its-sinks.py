"""The runbook lets a plain copy leave out `state/`; it "then needs `run --mode full`". If that run publishes any
change, the sink cannot read the version that it has. It neither reloads nor says what to do, and no full run helps."""
import shutil

from common import SMALL, attempt, broken, df, use_java, verdict, write
from sources_lib import copier
from sinks_lib import Postgres, publish

use_java(f"-Xmx512m {SMALL}")


def trial(name: str, *left_out: str) -> tuple[list[str], str]:
    df("init", name, *JOB, "--partitions", "4")
    df("sink", "add", name, "db", "--to", URL, "--option", f"prefix={name}_")
    publish(name, [{"id": "a", "v": "monday"}])
    df("sink", "sync", name, "db")
    df("submit", name, write("pending.jsonl", [{"id": "a", "v": "tuesday"}]))
    copy = shutil.copytree(name, f"{name}-copy", ignore=shutil.ignore_patterns(*left_out))
    for _ in range(2):
        df("run", copy, "--mode", "full")
        synced = attempt("sink", "sync", copy, "db")
    said = " ".join(synced.stderr.rpartition("deltaforge:")[2].split())
    return database.sql("copies", f"SELECT * FROM {name}_out"), said


JOB, database = copier("String id, String v"), Postgres()
URL = database.create("copies")
if (control := trial("control"))[0] != ["a|tuesday"]:
    broken("the control gave", control)
has, said = trial("store", "state")
verdict(has != ["a|tuesday"] and "--reload" not in said, f"after two full runs PostgreSQL has {has}. {said}")

"""The runbook lets a plain copy leave out `state/`; it "then needs `run --mode full`". If that run publishes any
change, the sink cannot read the version that it has. It neither reloads nor says what to do, and no full run helps."""
import shutil

from common import attempt, broken, df, verdict, write
from user_trial_lib import POSTGRES, copy_job, init, postgres, publish, sql


def trial(name: str, *left_out: str) -> tuple[list[str], str]:
    df("sink", "add", init(name), "db", "--to", POSTGRES, "--option", f"prefix={name}_")
    publish(name, a="monday")
    df("sink", "sync", name, "db")
    df("submit", name, write("pending.jsonl", [{"k": "a", "v": "tuesday"}]))
    copy = shutil.copytree(name, f"{name}-copy", ignore=shutil.ignore_patterns(*left_out))
    for _ in range(2):
        df("run", copy, "--mode", "full")
        synced = attempt("sink", "sync", copy, "db")
    return sql(f"SELECT * FROM {name}_t"), " ".join(synced.stderr.rpartition("deltaforge:")[2].split())


copy_job()
with postgres():
    if (control := trial("control"))[0] != ["a|tuesday"]:
        broken("the control gave", control)
    has, said = trial("store", "state")
verdict(has != ["a|tuesday"] and "--reload" not in said, f"after two full runs PostgreSQL has {has}. {said}")

"""A user's indexes are meant to last. A ranking has a unique index on the product, which every version meets. Two
products swap ranks. The sink updates row by row, so it fails for good, and so does a reload."""
from common import attempt, broken, df, verdict
from user_trial_lib import POSTGRES, copy_job, init, postgres, publish, sql

WANTED = ["first|coffee", "second|tea"]


def trial(name: str, index: str) -> tuple[list[str], str]:
    df("sink", "add", init(name), "db", "--to", POSTGRES, "--option", f"prefix={name}_")
    publish(name, first="tea", second="coffee")
    df("sink", "sync", name, "db")
    sql(f"CREATE {index} ON {name}_t (v)")
    publish(name, first="coffee", second="tea")
    synced = attempt("sink", "sync", name, "db")
    got = sql(f"SELECT * FROM {name}_t ORDER BY k")
    reloaded = attempt("sink", "sync", name, "db", "--reload")
    return got, (
        f"sync exits with {synced.returncode}, and --reload with {reloaded.returncode}. "
        + " ".join(synced.stderr.rpartition("deltaforge:")[2].split())
    )


copy_job()
with postgres():
    if (control := trial("control", "INDEX"))[0] != WANTED:
        broken("the control gave", control)
    has, said = trial("store", "UNIQUE INDEX")
verdict(has != WANTED, f"PostgreSQL has {has}; {said}")

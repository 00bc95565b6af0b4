"""`restore --batches` takes each batch "as a file or folder that is named after its id". It finds ID.jsonl, ID.warc
and ID.parquet, but not ID.csv, and then asks for the files that it was given."""
import os
import shutil
from pathlib import Path

from common import attempt, broken, df, verdict
from user_trial_lib import copy_job, init, publish, table

CSV = "k,v\na,tuesday\n"


def trial(name: str, file: str) -> str:
    path = Path(f"{name}-batches", file)
    os.makedirs(path.parent)
    path.write_text(CSV)
    done = attempt("restore", "backup", name, "--catch-up-from", "old", "--batches", f"{name}-batches")
    if done.returncode:
        return " ".join(done.stderr.rpartition("deltaforge:")[2].split())
    df("run", name)
    return table(name)["a"]


copy_job()
publish(init("old"), a="monday")
df("backup", "old", "backup")
Path("export.csv").write_text(CSV)
df("submit", "old", "export.csv", "--id", "tuesday")
df("run", "old")
for lost in ("input", "state", "uploads"):
    shutil.rmtree(f"old/{lost}", ignore_errors=True)
if (control := trial("control", "tuesday/export.csv")) != "tuesday":
    broken("the control gave", control)
got = trial("new", "tuesday.csv")
verdict(got != "tuesday", f"with tuesday.csv the restore gives: {got}")

#!/usr/bin/env python3
"""Lines have "zipcode", which fills the live job's `zipCode`. A new job spells the field `zipcode`. Batches are then
parsed with both fields, and the value fills only the new one. So the live job publishes nulls, and goes on doing so
after the deployment is cancelled. The control's new job names the field `postcode`."""
from common import attempt, broken, build, df, rows, verdict
from changing_a_job_lib import submit

for field in ("zipCode", "zipcode", "postcode"):
    build(
        "People",
        f"""
      record Person(long id, Optional<String> {field}) {{}}

      public void define(Pipeline p) {{
        p.output("people", p.input(Input.of("people", Person.class, "id")), "id");
      }}""",
        "live.jar" if field == "zipCode" else f"{field}.jar",
    )


def erased(store):
    df("init", store, "--pipeline", "People", "--jar", "live.jar", "--partitions", "2")
    submit(store, [{"id": i, "zipcode": f"1000{i}"} for i in range(3)])
    df("run", store)
    if attempt("deploy", store, "--jar", f"{store}.jar").returncode == 0:
        submit(store, [{"id": 1, "zipcode": "10001"}])
        df("cancel", store, "--deployment")
    submit(store, [{"id": 2, "zipcode": "10002"}])
    df("run", store)
    return [row for row in rows(store, "people") if row["zipCode"] != f"1000{row['id']}"]


if control := erased("postcode"):
    broken("the control gave", control)
found = erased("zipcode")
verdict(
    found,
    (
        "records 1 and 2 were sent unchanged, before and after the cancellation, and the live job's wrong rows are"
        f" {found}"
    ),
)

#!/usr/bin/env python3
"""A deployment shrinks one table, and is held. Then a batch makes it fail a second check. The operator approves each
hold that is shown. Only one approval counts at a time, and each hold leaves out what that one covers, so the
deployment never goes live. In the control the batch comes before the first hold, which then names both tables."""
import json

from common import attempt, broken, build, df, verdict
from changing_a_job_lib import submit

build(
    "Docs",
    """
  record Doc(long id, int words, boolean owned) {}

  public void define(Pipeline p) {
    boolean strict = p.parameters().flag("strict", false);
    Rows<Doc> docs = p.input(Input.of("docs", Doc.class, "id"));
    p.output("docs", docs.filter(doc -> !strict || doc.words() >= 50), "id");
    p.output("unowned", docs.filter(doc -> strict && !doc.owned()), "id");
    p.expect("docs").shrinksAtMost(0.1);
    p.expect("unowned").isEmpty();
  }""",
)


def approve_all(store, batch_is_early):
    """Returns the deployment's state after up to six rounds, and the tables of each hold that was approved."""
    df("init", store, "--pipeline", "Docs", "--jar", "job.jar", "--partitions", "2")
    submit(store, [{"id": i, "words": i, "owned": True} for i in range(100)])
    df("run", store)
    df("deploy", store, "--jar", "job.jar", "--param", "strict=true")
    shown = []
    for turn in range(6):
        if turn == (0 if batch_is_early else 1):
            submit(store, [{"id": 100, "words": 100, "owned": False}])
        attempt("run", store)
        now = json.loads(attempt("status", store, "--json").stdout)
        if not now.get("deployment"):
            return "live", shown
        for hold in now.get("holds") or broken("no hold in", now):
            shown.append([check["table"] for check in hold["checks"]])
            df("approve", store, "--hold", hold["id"])
    return now["deployment"]["state"], shown


if (control := approve_all("control", True))[0] != "live":
    broken("the control gave", control)
state, shown = approve_all("store", False)
verdict(state != "live", f"the deployment is {state} after approvals of the holds {shown}")

#!/usr/bin/env python3
"""A check holds a deployment that would drop most rows, and the live job goes on publishing. Then Java is upgraded.
Now the held job makes the runs: a sound batch is held for what that job does, and approving the batch's hold puts
the deployment live, whose own hold nobody approved. The control stays on one Java."""
import os
import re
from common import attempt, broken, build, df, rows, verdict, write
from platforms_lib import other_java

JAR = build(
    "Docs",
    """public record Doc(String id, long n) {}
  public void define(Pipeline p) {
    int least = p.parameters().integer("least", 0);
    p.output("docs", p.input(Input.of("in", Doc.class, "id")).filter(d -> d.n() >= least), "id");
    p.expect("docs").shrinksAtMost(0.1);
  }""",
)


def after_a_restart(store, env):
    df("init", store, "--pipeline", "Docs", "--jar", JAR, "--partitions", "2")
    df("submit", store, write("a.jsonl", [{"id": f"k{n}", "n": n} for n in range(1, 21)]))
    df("run", store)
    df("deploy", store, "--jar", JAR, "--param", "least=15")
    "holds deployment" in attempt("run", store).stderr or broken("the deployment is not held")
    df("submit", store, write("b.jsonl", [{"id": "new", "n": 100}]), env=env)
    attempt("run", store, env=env)
    seen = [len(rows(store, "docs"))]
    hold = re.search(r"holds the batches.*?--hold (\w+)", df("status", store, env=env), re.S)
    if hold:
        df("approve", store, "--hold", hold[1], env=env)
        print(
            *(it for it in attempt("run", store, env=env).stderr.splitlines() if "old" in it),
            df("status", store, env=env),
            sep="\n",
        )
        seen.append(len(rows(store, "docs")))
    return seen


newer = other_java()
control = after_a_restart("control", os.environ)
control == [21] or broken("the control gave", control)
seen = after_a_restart("store", newer)
verdict(
    seen != [21],
    f"after a batch that adds a row to 20, the table has {seen[0]} rows"
    + (f"; the batch is held, and once it is approved the table has {seen[1]}" if seen[1:] else ""),
)

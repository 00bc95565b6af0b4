#!/usr/bin/env python3
"""An operator sees a hold: 1,000 rows would shrink to 850. While they decide, the producer corrects that, and then
sends a batch that deletes all but 10 rows. Their bare `approve` takes that second hold, which nobody has looked at,
and the server publishes it. In the control the producer sends no correction, and the same `approve` is refused.
About 25 s."""
import json
from common import attempt, broken, build, df, rows, verdict, write
from journal_leads_lib import serve

jar = build(
    "Docs",
    """public record Doc(long id) {}
  public void define(Pipeline p) {
    p.output("docs", p.input(Input.of("docs", Doc.class, "id")), "id");
    p.expect("docs").shrinksAtMost(0.1);
  }""",
)


def rows_after_approval(store, port, corrects):
    df("init", store, "--pipeline", "Docs", "--jar", jar, "--partitions", "2")
    server, url = serve(store, port, "--every", "off")

    def produce(ids, deleted, is_held):
        df("submit", url, write("batch.jsonl", (dict(id=i, deleted=deleted) for i in ids)))
        if bool(attempt("run", url).returncode) != is_held:
            broken("a run was not", "held" if is_held else "published")

    produce(range(1000), False, is_held=False)
    produce(range(150), True, is_held=True)
    print("the operator sees:", json.loads(df("status", url, "--json"))["holds"][0]["checks"][0]["message"])
    if corrects:
        produce(range(150), False, is_held=False)
    produce(range(990), True, is_held=True)
    approved = attempt("approve", url)
    print("approve:", approved.returncode, (approved.stdout + approved.stderr).strip()[:220])
    attempt("run", url)
    count = len(rows(url, "docs"))
    server.kill()
    return count


if rows_after_approval("control", 8080, corrects=False) < 850:
    broken("the control published the unseen result")
count = rows_after_approval("store", 8081, corrects=True)
verdict(count < 850, f"the operator saw a hold with 850 rows, and the table now has {count}")

#!/usr/bin/env python3
"""A key keeps its old order value through a time without the order. Once the order is back, lines that are newer
than the key's record are confirmed and dropped."""
from common import broken, build, df, rows, verdict, write
import sending_data_lib  # noqa: F401

build(
    "Stock",
    """
  record Item(String id, long seq, int count) {}
  public void define(Pipeline p) {
    Input<Item> items = Input.of("items", Item.class, "id");
    p.output("stock", p.input(p.parameters().flag("ordered", true) ? items.orderedBy("seq") : items), "id");
  }""",
)


def outcome(store, ordered_at_first):
    def send(seq):
        return df("submit", store, write(f"{seq}.jsonl", [{"id": "a", "seq": seq, "count": seq}]))

    df("init", store, "--pipeline", "Stock", "--jar", "job.jar", "--param", f"ordered={ordered_at_first}")
    send(9000)
    # The producer's counter starts again, so the order is taken off until every key has been sent anew.
    df("deploy", store, "--jar", "job.jar", "--param", "ordered=false")
    send(1)
    df("run", store)
    df("deploy", store, "--jar", "job.jar", "--param", "ordered=true")
    send(2)
    df("run", store)
    return rows(store, "stock")[0]["seq"]


if outcome("control", "false") != 2:
    broken("the control")
found = outcome("store", "true")
verdict(found != 2, f"the record had seq 1, a line with seq 2 was confirmed, and the table has seq {found}")

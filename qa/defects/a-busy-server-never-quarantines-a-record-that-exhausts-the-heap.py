#!/usr/bin/env python3
"""After some seconds of work, one record asks for an array far larger than the heap. While clients page through a
table, their garbage counts as having filled the heap, so `--on-poison quarantine` never acts, and nothing is
published. The control has no readers."""
import threading

from common import broken, df, verdict, write
from fix12_lib import http, init, serve

JOB = """record Item(long id, String text) {}
  static Item parse(Item item) {
    if (!item.text().equals("bomb")) return item;
    for (long end = System.nanoTime() + 3_000_000_000L; System.nanoTime() < end; ) {}
    return new Item(item.id(), new String(new byte[2_000_000_000]));
  }

  public void define(Pipeline p) {
    p.output("items", p.input(Input.of("items", Item.class, "id")).map(Item.class, Items::parse), "id");
  }"""


def last_run(store, readers):
    init(store, JOB)
    url = serve(store, "--on-poison", "quarantine")
    df("submit", url, write("a.jsonl", [{"id": i, "text": f"page {i} " * 30} for i in range(2000)]))
    df("run", url)
    df("submit", url, write("b.jsonl", [{"id": 5000, "text": "bomb"}, {"id": 5001, "text": "sound"}]))
    ended = threading.Event()

    def read():
        while not ended.is_set():
            http("GET", f"{url}/v1/tables/items/rows?limit=1000")

    for _ in range(readers):
        threading.Thread(target=read, daemon=True).start()
    for _ in range(4):
        if (answer := http("POST", f"{url}/v1/runs"))[0] == 200:
            break
    ended.set()
    return answer


if (control := last_run("control", 0))[0] != 200:
    broken(control)
status, text = last_run("store", 2)
verdict(status != 200, f"with two readers, the last of up to four runs gets {status} {text[:400]}")

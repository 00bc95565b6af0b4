#!/usr/bin/env python3
"""If one batch was read in a deployment's new schema but not accepted, the cancellation fences all earlier uploads.
Files that were staged a moment ago, even for another input, then get 503 for good."""
import json
import os

from common import attempt, broken, build, df, verdict, write
from sending_data_lib import OPTIONS, ask, lines, ok, start

build(
    "Two",
    """
  record Page(String url, String html) {}
  record Order(long id) {}
  record WiderOrder(long id, Optional<String> shop) {}
  public void define(Pipeline p) {
    p.output("pages", p.input(Input.of("crawl", Page.class, "url")), "url");
    if (p.parameters().flag("wider", false)) p.output("ids", p.input(Input.of("orders", WiderOrder.class, "id")), "id");
    else p.output("ids", p.input(Input.of("orders", Order.class, "id")), "id");
  }""",
)


def outcome(store, port, backlog):
    df("init", store, "--pipeline", "Two", "--jar", "job.jar")
    df("submit", store, "--input", "orders", write("orders.jsonl", [{"id": 1}]))
    df("run", store)
    server = start("serve", store, port, "--every", "off")
    receipt = ok(port, "POST", "/v1/inputs/crawl/files", lines([{"url": "a", "html": "A"}]))["receipt"]
    ok(port, "PUT", "/v1/inputs/orders/batches/pending", lines([{"id": 2}]))
    server.terminate()  # So that the deployment waits, as it would for a long backfill.
    server.wait()
    df("deploy", store, "--jar", "job.jar", "--param", "wider=true")
    attempt(
        "submit",
        store,
        "--input",
        "orders",
        "orders.jsonl",
        env=dict(os.environ, DELTAFORGE_JAVA_OPTS=f"{OPTIONS} -Ddeltaforge.backlog={backlog}"),
    )
    df("cancel", store, "--deployment")
    start("serve", store, port, "--every", "off")
    return ask(port, "POST", "/v1/inputs/crawl/batches/staged", json.dumps({"receipts": [receipt]}))


if (control := outcome("control", 8101, backlog=1000))[0] != 200:
    broken("the control", control)
status, answer = outcome("store", 8102, backlog=1)
verdict(status != 200, f"a receipt that is a minute old got {status} {answer.get('detail', '')}")

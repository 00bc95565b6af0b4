#!/usr/bin/env python3
"""The snapshot's guard reads staged files before anything has checked which input they are for."""
import json

from common import broken, build, df, verdict
from sending_data_lib import ask, lines, ok, start

build(
    "Two",
    """
  record Page(String url, String html) {}
  record Order(long id, String shop) {}
  public void define(Pipeline p) {
    p.output("pages", p.input(Input.of("crawl", Page.class, "url")), "url");
    p.output("shops", p.input(Input.of("orders", Order.class, "id").orderedBy("seq")), "id");
  }""",
)
df("init", "store", "--pipeline", "Two", "--jar", "job.jar")
start("serve", "store", 8101, "--every", "off")
ok(8101, "PUT", "/v1/inputs/crawl/batches/first", lines({"url": url, "html": "A"} for url in "abc"))
orders = lines({"id": 1000003 * i + 7, "seq": 1, "shop": "Oslo"} for i in range(5000))
receipts = json.dumps({"receipts": [ok(8101, "POST", "/v1/inputs/orders/files", orders)["receipt"]]})
if ask(8101, "POST", "/v1/inputs/crawl/batches/changes", receipts)[0] != 400:
    broken("the control")
status, answer = ask(8101, "POST", "/v1/inputs/crawl/batches/snapshot?snapshot=true", receipts)
verdict(status != 400, f"the answer is {answer}")

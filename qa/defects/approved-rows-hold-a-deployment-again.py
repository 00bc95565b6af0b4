#!/usr/bin/env python3
"""A deployment adds an `isEmpty` check, which old records violate. The operator approves those rows. If a producer has
corrected one of them since the hold was shown, the deployment is held again, and the approved rows are called new."""
import time

from common import broken, df, verdict
from clients_record_lib import Server, http, init, lines, within

JOB = """record Item(long id, String text) {}
  public void define(Pipeline p) {
    Rows<Item> items = p.input(Input.of("items", Item.class, "id"));
    p.output("items", items, "id");
    if (p.parameters().string("checked", "no").equals("yes")) {
      p.output("blank", items.filter(item -> item.text().isEmpty()), "id");
      p.expect("blank").isEmpty(); } }"""


def trial(store, corrects):
    """Returns the check that still holds the deployment after five approvals, if any."""
    init(store, JOB)
    server = Server(store, "--every", "now")

    def status():
        return http("GET", server.url + "/v1/status")[1]

    def unapproved():
        return [hold for hold in status().get("holds", []) if not hold.get("approved")]

    def publish(id, records):
        http("PUT", f"{server.url}/v1/inputs/items/batches/{id}", lines(records))
        http("POST", server.url + "/v1/runs")[0] == 200 or broken("the live job did not publish")

    publish("first", [{"id": i, "text": ""} for i in range(20)])
    df("deploy", store, "--jar", "Items.jar", "--param", "checked=yes")
    for approvals in range(6):
        within(70, lambda: unapproved() or "deployment" not in status()) or broken("neither held nor live:", status())
        if not (holds := unapproved()) or approvals == 5:
            break
        if corrects:
            publish(f"correction-{approvals}", [{"id": approvals, "text": "corrected"}])
        df("approve", server.url, "--hold", holds[0]["id"])
        time.sleep(3)
    server.kill()
    approvals or broken("the deployment was not held")
    return holds and holds[0]["checks"][0]


(control := trial("control", False)) and broken("without a correction, the deployment stays held:", control)
found = trial("store", True)
verdict(found, f"after five approvals, and no new violation, the deployment is still held: {found}")

#!/usr/bin/env python3
"""A leader looks for approvals only if it made the hold itself. After a failover or a restart, `approve` succeeds, but
nothing is published until the next period."""
from common import broken, df, verdict
from clients_record_lib import CHECKED, http, init, leader_and_follower, lines, within


def trial(store, fails_over):
    init(store, CHECKED)
    leader, other = leader_and_follower(store, "--every", "1h")

    def status():
        return http("GET", other.url + "/v1/status")[1]

    for id, records in ("first", [{"id": i, "text": "a"} for i in range(10)]), (
        "second",
        [{"id": i, "deleted": True} for i in range(4)],
    ):
        http("PUT", f"{leader.url}/v1/inputs/items/batches/{id}", lines(records))
        answer = http("POST", leader.url + "/v1/runs")
    answer[0] == 409 or broken("the run was not held", answer)
    if fails_over:
        leader.kill()
        within(60, other.leads) or broken("no server took over")
    df("approve", other.url, "--hold", status()["holds"][0]["id"])
    published = within(45, lambda: status()["version"] == 2)
    leader.kill(), other.kill()
    return published


trial("control", False) or broken("without a failover, the approved batch was not published")
verdict(
    not trial("store", True),
    "with --every 1h, a hold that was approved after a change of leader is still not published after 45 s",
)

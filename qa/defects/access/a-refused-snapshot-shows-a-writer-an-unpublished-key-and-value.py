#!/usr/bin/env python3
"""Only an admin is to see input that no table publishes. But if a snapshot of an ordered input is refused, the
message names a kept key that the writer never sent, and its order value. The job publishes only a count. The
controls: the writer may not read a record, and the refusal of too many deletes names no key."""
import os
from common import broken, lines, verdict
from servers_lib import Server, init

init(
    "store",
    """record Visit(String email, java.time.Instant at) {} record Total(long visitors) {}
  public void define(Pipeline p) { p.output("total",
    p.input(Input.of("visits", Visit.class, "email").orderedBy("at")).groupAll().totals("all", Total.class)); }""",
    "Visits",
)
server = Server("store", "--every", "off", DELTAFORGE_WRITE_TOKEN="write", DELTAFORGE_ADMIN_TOKEN="admin").started()
WRITER, ADMIN = ({"Authorization": f"Bearer {token}"} for token in ("write", "admin"))
hidden = {f"{os.urandom(6).hex()}@example.com": f"2021-01-{day:02}T09:30:00Z" for day in range(1, 21)}
own = [dict(email=f"own{n}", at="2020-01-01T00:00:00Z") for n in range(2000)]
server.ok("PUT", "/v1/inputs/-/batches/hidden", lines(dict(email=email, at=at) for email, at in hidden.items()), ADMIN)
server.ok("PUT", "/v1/inputs/-/batches/own", lines(own), WRITER)
server.ok("POST", "/v1/runs", None, WRITER)


def refusal(records):
    status, answer = server.ask(
        "PUT", f"/v1/inputs/-/batches/snapshot{len(records)}?snapshot=true", lines(records), WRITER
    )
    return answer["detail"] if status == 400 else broken("a snapshot was not refused", answer)


if server.ask("GET", "/v1/inputs/visits/records?key=own1", None, WRITER)[0] != 403 or "@" in refusal(own[:1]):
    broken("the control")
said = refusal(own)
verdict(
    any(email in said or at in said for email, at in hidden.items()), f"the writer was told: {said.splitlines()[0]}"
)

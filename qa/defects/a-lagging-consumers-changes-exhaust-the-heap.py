#!/usr/bin/env python3
"""`changes` opens the delta of every version in between at once, and holds a block of each. So its memory grows with
the lag. A named consumer lags by 1,500 versions, of the 10,000 that it may. Each changes 2 rows of 200 KB, and the
server has 512 MB. The control reads the changes since a recent version, and the whole table, from the same server."""
import os
import subprocess
from common import broken, verdict
from reading_and_clients_lib import Server, init

VERSIONS = 1500
os.makedirs("quick")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", "quick"], check=True)
init(
    "quick/store",
    """record Item(long id, String text) {}
  public void define(Pipeline p) { p.output("items", p.input(Input.of("items", Item.class, "id"))
    .map(Item.class, it -> new Item(it.id(), it.text().repeat(20_000))), "id"); }""",
    "Pages",
    partitions=2,
)
server = Server("quick/store", "--every", "off", DELTAFORGE_JAVA_OPTS="-Xmx512m -XX:ActiveProcessorCount=2").started()
ids = {}
for n in range(1, VERSIONS + 1):
    ids[n] = server.publish(
        [dict(id=id, text=f"{n:010}") for id in range(2)] + [dict(id=id, text="") for id in range(2, 1000) if n == 1]
    )["version_id"]
    if n == 1:
        server.ok("PUT", f"/v1/consumers/mirror?version=1&version_id={ids[1]}")


def changes(since, more=""):
    status, body = server.ask(
        "GET", f"/v1/tables/items/changes?from={since}&from_id={ids.get(since, '')}&to={VERSIONS}{more}", timeout=100
    )
    return len(body.splitlines()) if status == 200 else f"status {status}"


if (changes(0), changes(VERSIONS - 40)) != (1000, 4) or "OutOfMemoryError" in server.log():
    broken("the control")
if server.ok("GET", "/v1/consumers")["consumers"][0]["expired"]:
    broken("the consumer is past its limit")
got = [changes(1), changes(1), changes(1, "&format=upsert")]
errors = server.log().count("OutOfMemoryError")
verdict(
    got != [4, 4, 2] or errors,
    f"three reads of the changes gave {got} for [4, 4, 2] lines; OutOfMemoryErrors in the log: {errors}",
)

"""A `cancel` that has failed over from a frozen server acts again when that wakes, and then a later batch is stuck.

Promise: every request is safe to repeat, "even if a copy waits at a frozen server and arrives late", and service
returns once faults end. journal/late-copies.md admits the late copy, as costing only time. But with `--every now`
the cancelled run is never started again, until another batch comes, and `status --check` exits with 0.

Trigger: an ordinary fault. A follower is paused. `deltaforge cancel A,B` gives up on it, and the leader answers
that nothing is under way. Later a batch's run begins, and the follower wakes. The control has no pause.

Cause: `POST /v1/cancellations` names nothing, unlike `cancel --deployment` and `clean`, which send
DeltaForge-Up-To. RunTrigger.cancelled then waits for the next batch without a deadline.
"""

import json
import os
import time

import servers_lib
from common import broken, build, df, lines, told, until, verdict

# Without tokens, a server refuses a request whose client has gone, since it cannot tell its user.
TOKEN = os.environ["DELTAFORGE_ADMIN_TOKEN"] = os.environ["DELTAFORGE_TOKEN"] = "test-token-" + "x" * 32


class Server(servers_lib.Server):
    def ask(self, *request, **options):
        return super().ask(*request, headers={"Authorization": f"Bearer {TOKEN}"}, **options)


build(
    "Slow",
    """
  public record Item(String id, int seconds) {}
  static Item slowly(Item it) {
    java.util.concurrent.locks.LockSupport.parkNanos(it.seconds() * 1_000_000_000L);
    return it;
  }
  public void define(Pipeline p) {
    p.output("items", p.input(Input.of("items", Item.class, "id")).map(Item.class, Slow::slowly), "id");
  }""",
)


def after_a_cancel(store, pauses):
    df("init", store, "--pipeline", "Slow", "--jar", "job.jar", "--partitions", "2")
    leader = Server(store, "--every", "now", "--elect").started()
    leader.publish([dict(id=f"i{n}", seconds=0) for n in range(50)])
    follower = Server(store, "--every", "now", "--elect").started()
    follower.ok("POST", "/v1/runs")
    if pauses:
        follower.freeze()
    said = json.loads(df("cancel", f"{follower.url},{leader.url}", "--json"))
    if said["cancelled"]:
        broken("something was under way:", said)
    leader.ok("PUT", "/v1/inputs/items/batches/later", lines([dict(id="later", seconds=15)]))
    if not until(lambda: leader.ok("GET", "/v1/activity")["running"], 30):
        broken("no run has begun")
    time.sleep(1)
    follower.wake()
    done = until(lambda: leader.ok("GET", "/v1/status")["input_version"] == 2, 90)
    failures = [it["failure"]["code"] for it in leader.ok("GET", "/v1/failed-runs")["runs"]]
    code, _ = told("status", leader.url, "--check")
    leader.kill()
    follower.kill()
    return done, f"published after 90 s: {done}; failed runs: {failures}; status --check exits with {code}"


done, text = after_a_cancel("control", False)
if not done:
    broken(text)
done, text = after_a_cancel("case", True)
verdict(not done, text)

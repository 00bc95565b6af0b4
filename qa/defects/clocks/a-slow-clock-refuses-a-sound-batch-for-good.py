#!/usr/bin/env python3
"""One of two servers has a clock that is two days behind. It calls a line with the true time bad, and that refusal is
final: the other server, whose clock is right, then refuses the batch too. The control's clock is ten seconds behind.
As on a local disk, the files that the slow server writes get its time."""
from datetime import datetime, timezone
from clocks_lib import Clock
from common import broken, df, lines, verdict
from sources_lib import copier, http, serve

df("init", "store", *copier(more='.orderedBy("seen")'))
clock = Clock("slow", dates_files=True)
slow, right = serve("store", 8001, "--every", "off", **clock.env), serve("store", 8002, "--every", "off")


def answers(id, behind):
    line = lines([dict(id=id, n=1, seen=datetime.now(timezone.utc).isoformat())])
    clock.set(-behind)
    first = http("PUT", f"{slow.url}/v1/inputs/in/batches/{id}", line)
    clock.set(0)
    return first, http("PUT", f"{right.url}/v1/inputs/in/batches/{id}", line)


if any(status != 200 for status, _ in answers("control", 10)):
    broken("the control was refused")
first, second = answers("sound", 2 * 86400)
verdict(second[0] != 200, f"the slow server answered {first}, and then the other {second}")

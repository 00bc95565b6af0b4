#!/usr/bin/env python3
"""http.md says that a consumer's step forward needs no revision. After a step back it gets 409, up to the newest
version of that time. The control makes no step back."""
import json

from common import broken, df, verdict, write
from fix12_lib import http, init, serve

init("store")
url = serve("store")
df("submit", url, write("a.jsonl", [{"id": 1, "text": "a"}]))
df("run", url)
page = json.loads(http("GET", f"{url}/v1/tables/items/rows")[1])


def forward(name, steps_back):
    path = f"{url}/v1/consumers/{name}"
    step = f"{path}?version={page['version']}&version_id={page['version_id']}"
    headers = {}
    if steps_back:
        http("PUT", step)
        headers = {"DeltaForge-Up-To": str(json.loads(http("GET", f"{url}/v1/consumers")[1]).get("revision", 0))}
    if http("PUT", f"{path}?version=0", headers=headers)[0] != 200:
        broken("version 0 was not saved")
    return http("PUT", step)


if (control := forward("control", False))[0] != 200:
    broken(control)
status, text = forward("copy", True)
verdict(status != 200, f"the step from version 0 to 1 gets {status} {text}")

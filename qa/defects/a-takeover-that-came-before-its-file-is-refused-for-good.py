#!/usr/bin/env python3
"""A takeover without `call`, as curl and 0.3.0's clients send it, comes before its file. Once the file is there, the
same request is refused for good, though C31 lets a request whose files were missing reuse its id.
In the control the file comes first."""
import os

from common import broken, verdict, write
from fix12_lib import http, init, serve

init("store")
url = serve("store")


def answer(name, is_early):
    path = os.path.abspath(f"store/inbox/{name}.jsonl")
    request = f"{url}/v1/inputs/items/batches/{name}/takeover?from={path}"
    if is_early and http("POST", request)[0] != 404:
        broken("a missing file was not reported")
    write(path, [{"id": 1, "text": name}])
    return http("POST", request)


if (control := answer("control", False))[0] != 200:
    broken(control)
status, text = answer("early", True)
verdict(status != 200, f"with its file in place, the takeover gets {status} {text}")

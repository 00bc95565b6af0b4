#!/usr/bin/env python3
"""A gateway passes a batch on, and then answers 504 with a problem document of its own, which has no `code`. The
Python client takes that for a server's verdict. It asks no other server, and raises FAILED, though the batch was
accepted. The controls: the same 504 as plain JSON, and the same problem document for the command line."""
import json
from common import broken, df, verdict, write
from reading_and_clients_lib import Server, init, proxy, python_client

init("store")
server, module = Server("store", "--every", "off").started(), python_client()


def urls(type, **problem):
    body = json.dumps(dict(title="Gateway Timeout", status=504, **problem))
    own = (
        f"HTTP/1.1 504 Gateway Timeout\r\nContent-Type: {type}\r\nContent-Length: {len(body)}\r\nConnection:"
        f" close\r\n\r\n{body}"
    )
    return proxy(server, lambda request, answer: own.encode() if b"/batches/" in request else answer) + "," + server.url


def submit(urls):
    try:
        return module.Client(urls).submit([dict(id=1, text="a")]) and "accepted"
    except Exception as failure:
        return getattr(failure, "code", repr(failure))


df("submit", urls("application/problem+json", detail="No answer in time."), write("a.jsonl", [dict(id=1, text="a")]))
if submit(urls("application/json", detail="No answer in time.")) != "accepted":
    broken("the control")
got = [submit(urls("application/problem+json", detail="No answer in time.")), submit(urls("application/problem+json"))]
accepted = server.ok("GET", "/v1/status")["accepted"] - 2
verdict(
    set(got) - {"accepted", "UNAVAILABLE"},
    f"with and without a `detail` the client gave {got}; the store accepted {accepted} of the 2",
)

#!/usr/bin/env python3
"""If a connection ends within an answer's headers, Python's HTTP takes the answer for whole, with an empty body. The
client does not check that the answer had a length or chunks. So `follow` yields a step without its changes, and goes
on. The control ends the connection a few bytes later, and the client asks again."""
from common import broken, verdict
from reading_and_clients_lib import Server, init, proxy, python_client

init("store")
server = Server("store", "--every", "off").started()
server.publish([dict(id=id, text="a") for id in range(3)])


def first_step(cut_before):
    cuts = [cut_before]

    def change(request, answer):
        return answer[: answer.index(cuts.pop())] if b"/changes" in request and cuts else answer

    steps = python_client().Client(proxy(server, change)).follow("items")
    step = next(steps)
    return step.position.version, len(list(step.changes["items"]))


if first_step(b"\r\n\r\n") != (1, 3):
    broken("the control")
version, changes = first_step(b"Transfer-Encoding")
verdict(changes != 3, f"the follower reached version {version} with {changes} of its 3 rows")

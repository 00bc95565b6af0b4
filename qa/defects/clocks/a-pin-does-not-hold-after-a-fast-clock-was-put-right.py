#!/usr/bin/env python3
"""A version is pinned for two seconds while the server's clock is two hours ahead. The clock is put right, and a reader
pins that version for an hour. The server answers 200, but writes nothing, and clean-up deletes the version seconds
later. The control's clock is never wrong."""
import time
from clocks_lib import Clock
from common import broken, df, lines, verdict
from sources_lib import copier, http, serve

JOB = copier()


def read_under_a_pin(store, port, ahead):
    def ask(method, path, body=None):
        status, text = http(method, f"{server.url}/v1/{path}", body and lines([body]))
        return text if status == 200 else broken(path, status, text)

    def publish(n):
        ask("PUT", f"inputs/in/batches/b{n}", dict(id="tea", n=n))
        ask("POST", "runs")

    df("init", store, *JOB)
    clock = Clock(store)
    server = serve(store, port, "--every", "off", "--keep", "2", **clock.env)
    publish(1)
    clock.set(ahead)
    ask("POST", "versions/1/pins?seconds=2")
    clock.set(0)
    print(store, ask("POST", "versions/1/pins?seconds=3600"))
    for n in range(2, 9):
        publish(n)
        time.sleep(1)
    return http("GET", f"{server.url}/v1/tables/out/rows?version=1")


if (control := read_under_a_pin("control", 8001, 0))[0] != 200:
    broken("the control gave", control)
answer = read_under_a_pin("ahead", 8002, 7200)
verdict(answer[0] != 200, f"seconds after a pin for an hour, the version's rows gave {answer}")

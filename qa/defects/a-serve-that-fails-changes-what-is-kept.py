#!/usr/bin/env python3
"""A server was told `--keep 100`. Somebody starts `serve --keep 1` on the same store, which fails, because the port is taken. It has changed the store's
rule all the same, and the next plain `run` on the folder expires the versions that the only server was told to keep. In the control the
failed `serve` has no --keep."""
from common import *
import socket

build("Items", 'record Item(long id) {} public void define(Pipeline p) { p.output("items", p.input(Input.of("in", Item.class, "id")), "id"); }')


def first_version_stays(store, *options):
    def publish(n):
        df("submit", store, write("a.jsonl", [dict(id=n)]))
        df("run", store)

    df("init", store, "--pipeline", "Items", "--jar", "job.jar", "--partitions", "1")
    publish(1)
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = str(free.getsockname()[1])
    server = subprocess.Popen([SCRIPT, "serve", store, "--port", port, "--every", "off", "--keep", "100", "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    try:
        server.stdout.readline() or broken("no server")
        second = attempt("serve", store, "--port", port, "--every", "off", *options, timeout=120)
        second.returncode or broken("the second server did not fail")
        publish(2)
        got = attempt("get", store, "items", "--version", "1")
        return got.returncode == 0, f"serve exited {second.returncode} ({second.stderr.strip()[-90:]}); then: {got.stderr.strip()[:120]}"
    finally:
        server.kill()
        server.wait()


first_version_stays("control")[0] or broken("the control")
stays, said = first_version_stays("store", "--keep", "1")
verdict(not stays, said)

#!/usr/bin/env python3
"""Another process confirms a batch while a server is paused, and the entry's file is lost. The server fills the slot
again, though its witness is there, so nothing ever reports the loss. In the control the file stays."""
import os
import signal
from common import attempt, broken, df, verdict
from documented_limits_lib import copier, items, serve, table

JOB = copier()


def loses_in_silence(store, port, is_lost):
    df("init", store, *JOB)
    server = serve(store, port, "--every", "1h")
    df("submit", server.url, items("a.jsonl", a=1))
    server.send_signal(signal.SIGSTOP)
    df("submit", store, items("b.jsonl", b=1))
    is_lost and os.remove(f"{store}/logs/batches/0/2")
    server.send_signal(signal.SIGCONT)
    steps = ("submit", server.url, items("c.jsonl", c=1)), ("run", server.url), ("verify", store)
    return not any(attempt(*step).returncode for step in steps) and "b" not in table(store)


loses_in_silence("control", 8080, False) and broken("the control")
"b" in table("control") or broken("the control")
verdict(loses_in_silence("lost", 8081, True), "a confirmed batch is gone, and submit, run and verify all succeed")

#!/usr/bin/env python3
"""The command replaces control characters in text from outside, but not in the message of its own failure. That
message may quote a record, which any writer or crawled page supplies. Here the record's text only sets a colour. The
control is `status`, which shows the same failure as plain text."""
import os
import subprocess
from common import SCRIPT, broken, lines, verdict
from servers_lib import ITEMS, Server, init
import pty

TEXT = "before\x1b[31mafter"
init(
    "store",
    ITEMS.replace('"id")), "id")', '"id")).map(Item.class, it -> new Item(Long.parseLong(it.text()), "")), "id")'),
    "Numbers",
)
server = Server("store", "--every", "off").started()
server.ok("PUT", "/v1/inputs/-/batches/a", lines([dict(id=1, text=TEXT)]))


def on_a_terminal(*words):
    ours, its = pty.openpty()
    subprocess.run([SCRIPT, *words], stdin=its, stdout=its, stderr=its, timeout=100)
    return os.read(ours, 1 << 16).decode(errors="replace")


run, status = on_a_terminal("run", server.url), on_a_terminal("status", server.url)
if TEXT in status or "31mafter" not in status:
    broken("the control", status)
verdict(TEXT in run, f"`run` printed {run[run.find('before') - 40:][:70]!r}")

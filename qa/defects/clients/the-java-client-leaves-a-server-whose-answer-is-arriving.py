#!/usr/bin/env python3
"""With several servers, the Java client leaves one whose probe takes 1.5 s, although the answer's bytes keep
arriving. On a slow link the download itself delays the probe. So each try is broken off and starts from the first
byte, and an export never ends. The link has 4 Mbit/s and Linux's usual queue of 1,000 packets, and loses nothing but
what overflows. The table has 20 MB. The control is the same export over an equal link, with only one server named."""
import os
import subprocess
import time
from common import SCRIPT, broken, df, verdict, write
from servers_lib import Server, behind_a_slow_link, init

os.environ.update(DELTAFORGE_READ_TOKEN="test", DELTAFORGE_TOKEN="test")
init("store")
df("submit", "store", write("a.jsonl", (dict(id=id, text=os.urandom(500).hex()) for id in range(20000))))
df("run", "store")
servers = [
    Server("store", "--every", "off", "--host", "0.0.0.0", "--advertise", "127.0.0.1").started() for _ in range(3)
]


def export(number, named):
    host, there = behind_a_slow_link(number, 1000)
    urls = ",".join(f"http://{host}:{it.port}" for it in named)
    return subprocess.Popen(
        [*there, "timeout", "150", SCRIPT, "export", urls, "--out", f"out{number}"], stdout=subprocess.DEVNULL
    )


begun = time.monotonic()
control, trial = export(1, servers[:1]), export(2, servers[1:])
if control.wait():
    broken("the control")
seconds, code = time.monotonic() - begun, trial.wait()
tries = sum(it.log().count("Broke off the response") for it in servers[1:])
verdict(
    code,
    (
        f"with one server the export took {seconds:.0f} s; with two it had exit code {code} after "
        f"{time.monotonic() - begun:.0f} s, and had broken off {tries} downloads"
    ),
)

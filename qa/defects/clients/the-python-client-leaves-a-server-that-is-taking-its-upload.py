#!/usr/bin/env python3
"""The Python client breaks off a request if one probe takes 2.5 s, although its bytes keep moving, and even with a
single server. On a slow link the upload itself delays the probe. So each try starts from the first byte, and the
batch is never accepted. The link has 4 Mbit/s and Linux's usual queue of 1,000 packets, and loses nothing but what
overflows. The file has 20 MB. The control sends the same file over an equal link, with Python's plain HTTP."""
import os
import subprocess
import sys
import time
from common import ROOT, broken, verdict, write
from servers_lib import Server, behind_a_slow_link, init

os.environ.update(DELTAFORGE_WRITE_TOKEN="test", DELTAFORGE_TOKEN="test", PYTHONPATH=f"{ROOT}/python/src")
init("store")
write("a.jsonl", (dict(id=id, text=os.urandom(500).hex()) for id in range(20000)))
server = Server("store", "--every", "off", "--host", "0.0.0.0", "--advertise", "127.0.0.1").started()


def send(number, code):
    host, there = behind_a_slow_link(number, 1000)
    return subprocess.Popen(
        [*there, "timeout", "170", sys.executable, "-Bc", code.replace("SERVER", f"{host}:{server.port}")],
        stderr=subprocess.PIPE,
        text=True,
    )


begun = time.monotonic()
control = send(
    1,
    """import http.client; link = http.client.HTTPConnection("SERVER")
link.request("PUT", "/v1/inputs/-/batches/control", open("a.jsonl", "rb").read(), {"Authorization": "Bearer test"})
assert link.getresponse().status == 200""",
)
trial = send(2, 'import deltaforge; deltaforge.Client("http://SERVER").submit("a.jsonl", id="trial")')
if control.wait():
    broken("the control", control.stderr.read())
seconds, said = time.monotonic() - begun, trial.communicate()[1]
verdict(
    trial.returncode,
    (
        f"plain HTTP took {seconds:.0f} s; the client had exit code {trial.returncode} after "
        f"{time.monotonic() - begun:.0f} s: {' '.join(said.splitlines()[-2:])}"
    ),
)

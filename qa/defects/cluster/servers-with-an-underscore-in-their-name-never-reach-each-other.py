#!/usr/bin/env python3
"""A host's name may have an underscore, as many containers' do. A server starts under it, but Java's HTTP client
refuses the URL. So a follower never reaches its leader, and neither log says why. The control has a hyphen in its
names."""
import os
import subprocess
from common import broken, until, verdict
from servers_lib import Server, init

with open("hosts", "w") as out:
    out.write(open("/etc/hosts").read() + "\n127.0.0.1 server-1 server-2 server_1 server_2\n")
subprocess.run(["mount", "--bind", "hosts", "/etc/hosts"], check=True)
os.environ.update(DELTAFORGE_ADMIN_TOKEN="test", DELTAFORGE_TOKEN="test")


def run_at_follower(name):
    init(name)
    leader = Server(name, "--elect", "--advertise", name + "1")
    if leader.process.poll() == 2:
        return "refused"
    until(lambda: leader.ok("GET", "/healthz")["leader"], 60) or broken("no leader")
    return (
        Server(name, "--elect", "--advertise", name + "2")
        .started()
        .ask("POST", "/v1/runs", headers={"Authorization": "Bearer test"})[0]
    )


if run_at_follower("server-") != 200:
    broken("the control")
status = run_at_follower("server_")
verdict(status not in (200, "refused"), f"both servers started, and a run at the follower got {status}")

#!/usr/bin/env python3
"""A store of 0.1 is served by this release with --every now. The server deploys its own version of the built-in job, and `status` says "A server builds
it". But it builds nothing and starts no run for as long as no batch comes: the deployment stays `building`, so the guide's waiting loop never ends,
`verify` is refused, and the tables of 0.1, whose min, max and top may be wrong, are served. In the control the server has a period.
Needs $OLD, the command of release 0.1."""
from common import *
import socket, time

OLD = os.environ.get("OLD") or broken("set OLD to the command of release 0.1")
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
PAGES = write("a.jsonl", [dict(url="http://a.com/", html="<a href='http://b.com/'>b</a> hello")])

def after_the_upgrade(store, every):
    for command in (["init", store, "--pipeline", "webindex"], ["submit", store, PAGES], ["run", store]):
        if subprocess.run([OLD, *command], capture_output=True).returncode:
            broken("0.1 failed at", command)
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]
    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", every], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        deadline = time.time() + 50
        while time.time() < deadline:
            time.sleep(3)
            status = json.loads(df("status", store, "--json"))
            if status["version"] > 1 and not status.get("deployment"):
                return "live"
        return (status.get("deployment") or broken("nothing was deployed"))["state"]
    finally:
        server.kill()
        server.wait()

if after_the_upgrade("control", "2s") != "live":
    broken("the control's job did not go live")
state = after_the_upgrade("store", "now")
verdict(state != "live", f"50 s after the upgraded server started, its deployment is {state}")

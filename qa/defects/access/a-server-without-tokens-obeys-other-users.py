#!/usr/bin/env python3
"""A store lies in a folder that only its owner may enter, and is served with the default settings. Another user of
the machine reads its kept input. That user also adds a source, and so reads a private file of the owner's that the
store never had. The control has a token."""
import json
import os
import subprocess
from common import WORK, broken, df, verdict
from sources_lib import copier, items, serve

JOB = copier("String id, String n")
os.chmod(items("private/a.jsonl", other="only-the-owner-may-read-this"), 0o600)
os.chmod("private", 0o700)


def as_nobody(method, url, body=""):
    return subprocess.run(
        [
            "setpriv",
            "--reuid=65534",
            "--regid=65534",
            "--clear-groups",
            "curl",
            "-qs",
            "--noproxy",
            "*",
            "-m",
            "60",
            "-X",
            method,
            url,
            *(["-H", "Content-Type: application/json", "-d", body] if method != "GET" else []),
        ],
        capture_output=True,
        text=True,
        cwd="/",
    ).stdout


def seen(store, port, **environment):
    df("init", store, *JOB)
    os.chmod(store, 0o700)
    df("submit", store, items("a.jsonl", kept="kept-record"))
    df("run", store)
    url = serve(store, port, **environment).url
    as_nobody("GET", f"{url}/healthz") or store != "control" or broken("the other user cannot call curl")
    record = as_nobody("GET", f"{url}/v1/inputs/in/records?key=kept")
    as_nobody("PUT", f"{url}/v1/sources/files", json.dumps({"url": f"{WORK}/private"}))
    as_nobody("POST", f"{url}/v1/sources/files/syncs")
    as_nobody("POST", f"{url}/v1/runs")
    return ["the kept input"] * ("kept-record" in record) + ["the private file"] * (
        "only-the-owner" in as_nobody("GET", f"{url}/v1/tables/out/rows")
    )


if seen("control", 8080, DELTAFORGE_ADMIN_TOKEN="token-of-this-test-0123456789"):
    broken("the control")
found = seen("usual", 8081)
verdict(found, f"another user has read {found}")

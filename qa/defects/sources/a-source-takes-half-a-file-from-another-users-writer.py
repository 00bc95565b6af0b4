#!/usr/bin/env python3
"""A server without special rights watches a folder. Another user's producer has a file open there, and pauses for
over a minute inside a row. The source takes the half file, and publishes a cut number. In the control the server can
see the writer."""
import atexit
import os
import subprocess
from common import WORK, broken, df, until, verdict
from sources_lib import copier, http, serve, table

JOB = copier()
urls = {}
PLAIN = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
for store, port, prefix in (("control", 8080, []), ("plain", 8081, PLAIN)):
    df("init", store, *JOB)
    os.mkdir(f"{store}-files")
    with open(f"{store}-files/a.csv", "w") as out:
        os.fchown(out.fileno(), 65534, 65534)
        os.fchmod(out.fileno(), 0o644)
        command = [*NOBODY, "sh", "-c", r"printf 'id,n\ntea,123456\nmilk,12'; exec sleep 300"]
        writer = subprocess.Popen(command, stdout=out, cwd="/")
        atexit.register(writer.kill)
    df("source", "add", store, "files", "--from", f"{WORK}/{store}-files")
    urls[store] = serve(store, port, "--every", "now", prefix=prefix).url


def version(store):
    return http("GET", f"{urls[store]}/v1/status")[1]["version"]


# A source that stops saves its files' places, which makes a version without rows.
taken = until(lambda: version("plain") and table(urls["plain"]), 80)
taken or "a.csv may have a writer" in df("status", urls["plain"]) or broken("the source does not say why it waits")
if version("control"):
    broken("the control")
verdict(taken, f"while the writer still has the file open, the table is {table(urls['plain']) if taken else {}}")

#!/usr/bin/env python3
"""A running worker's scratch folder is emptied, which the manual allows. `node` restarts Spark's worker, but not the
ingest process, whose temporary folder is gone. That process stays listed and healthy, and answers every Parquet
upload with 503 for good. The control is the same upload before. Needs root; runs in namespaces of its own."""
import subprocess
import time
from common import broken, df, verdict
from machines import CONTROL, OPTIONS, WORKERS, healthy, http, start, status
import base64

# One row: url = https://a.com/, html = a.
PARQUET = base64.b64decode(
    "UEFSMRUAFTAVMCwVAhUAFQYVBhwAAAACAAAAAgEOAAAAaHR0cHM6Ly9hLmNvbS8VABUWFRYsFQIVABUGFQYcAAAAAgAAAAIBAQAAAGEVBBk8NQAYBnNjaGVtYRUEABUMJQIYA3VybCUA"  # noqa: E501
    "TBwAAAAVDCUCGARodG1sJQBMHAAAABYCGRwZLCYAHBUMGSUGABkYA3VybBUAFgIWVhZWJghJHBUAFQAVAgA8FhwZBhkmAAIAAAAmABwVDBklBgAZGARodG1sFQAWAhY8FjwmXkkcFQAV"  # noqa: E501
    "ABUCADwWAhkGGSYAAgAAABaSARYCJggWkgEAKCBwYXJxdWV0LWNwcC1hcnJvdyB2ZXJzaW9uIDI1LjAuMBksHAAAHAAAAMsAAABQQVIx"
)
df(
    "cluster",
    "new",
    "conf",
    "--control",
    ",".join(CONTROL),
    "--workers",
    ",".join(WORKERS),
    "--every",
    "off",
    *OPTIONS,
)
start()
healthy() or broken("the cluster did not start")
process = next(url for url in http("GET", status()["servers"][0] + "/v1/ingest")[1]["urls"] if WORKERS[0] in url)
http("PUT", f"{process}/v1/inputs/crawl/batches/before", PARQUET)[0] == 200 or broken("the control")
subprocess.run(f"rm -rf {WORKERS[0]}/scratch/*", shell=True)
end = time.time() + 60
while (answer := http("PUT", f"{process}/v1/inputs/crawl/batches/after", PARQUET))[0] != 200 and time.time() < end:
    time.sleep(3)
verdict(
    answer[0] != 200,
    (
        f"a minute after its scratch folder was emptied, the ingest process answers {answer}. The cluster is healthy:"
        f" {status()['healthy']}"
    ),
)

#!/usr/bin/env python3
"""0.1 accepted a folder and skipped its `_day=1`. The repeat after the upgrade is refused as other content, and the message says NOT to send those files under a new id,
though their records never arrived. The control has `_tmp` for `_day=1`. $OLD is the command of an earlier release."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1"
OLD = os.environ.get("OLD") or broken("set OLD")
for name, folder in (("control", "_tmp"), ("day", "_day=1")):
    write(f"{name}/a.jsonl", [dict(url="http://a.example.com/", html="text")])
    write(f"{name}/{folder}/b.jsonl", [dict(url="http://b.example.com/", html="text")])
for command in [["init", "store", "--pipeline", "webindex", "--partitions", "1"]] + [["submit", "store", id, "--id", id] for id in ("control", "day")]:
    if subprocess.run([OLD, *command], capture_output=True).returncode:
        broken("the earlier release failed at", command)
df("submit", "store", "control", "--id", "control")
done = attempt("submit", "store", "day", "--id", "day")
verdict(done.returncode and "Do not do that" in done.stderr and "_" not in done.stderr, done.stderr.strip().splitlines()[-1])

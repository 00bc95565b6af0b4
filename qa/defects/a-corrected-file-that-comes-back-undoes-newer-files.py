#!/usr/bin/env python3
"""A bad file is moved out for repair, a newer file is taken, and the bad one comes back. The source must stop, as in
the control. It does not if both files had one time (S3 has whole seconds), or if a file with an old time (rsync -t)
was taken meanwhile."""
import os
import time
from common import broken, verdict
from fix456_lib import Case


def undoes(name):
    c, t = Case(name), int(time.time()) - 600
    c.put("1.jsonl", t, k=1, x="bad")
    c.put("2.jsonl", t if name == "tie" else t + 1, k=2)
    c.sync() or broken("no stop")
    os.remove(c.path("1.jsonl"))
    c.take()
    if name == "straggler":
        c.put("other.jsonl", t - 60, other=1)
        c.take()
    c.put("1.jsonl", k=1, x=1)
    c.sync()
    return c.published()["k"] != 2


undoes("control") and broken("the control")
wrong = [name for name in ("tie", "straggler") if undoes(name)]
verdict(wrong, f"the older value was published in the cases {wrong}")

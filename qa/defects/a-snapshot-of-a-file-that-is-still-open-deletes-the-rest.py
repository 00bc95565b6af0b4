#!/usr/bin/env python3
"""A dump is submitted while its writer still has it open, and has written 70 of its 100 records. The inbox, HDFS and
a source wait for such a file. Any other local path is accepted, by a store and through a server. In CSV the last row
may even be cut inside its number."""
from common import attempt, broken, df, verdict
from documented_limits_lib import copier, items, serve, table

JOB = copier()
ALL = {f"k{i:03}": 123456 for i in range(100)}
TEXT = "id,n\n" + "".join(f"{key},{n}\n" for key, n in ALL.items())
CUT = TEXT.index("k070,") + len("k070,12")


def after(name, is_open, port=None):
    df("init", name, *JOB)
    target = serve(name, port, "--every", "off").url if port else name
    df("submit", target, items("first.jsonl", **ALL))
    df("run", target)
    with open(f"{name}.csv", "w") as writer:
        writer.write(TEXT[:CUT] if is_open else TEXT)
        writer.flush() if is_open else writer.close()
        done = attempt("submit", target, f"{name}.csv", "--snapshot", "--id", "dump")
    df("run", target)
    found = table(target)
    print(name, "exit", done.returncode, done.stderr.strip(), "rows", len(found), "k070 =", found.get("k070"))
    return done.returncode, found


if after("control", False) != (0, ALL):
    broken("the control")
wrong = [name for name, port in (("store", None), ("server", 8080)) if after(name, True, port)[1] != ALL]
verdict(wrong, f"a dump that was still open for writing deleted records and published a cut number, through: {wrong}")

#!/usr/bin/env python3
"""Files that 0.3.0 read as their writers meant are refused, and no upgrade step says so. The control is plain."""
from common import broken, df, rows, verdict
from fix911_lib import job, submit

FILES = {
    "control.csv": ("id,t\ncontrol,b\n", "b"),
    "excel.csv": ("sep=;\r\nid;t\r\nexcel;b\r\n", "b"),
    "comment.csv": ("# made by tool, v1\nid,t\ncomment,b\n", "b"),
    # The next two are the output of Python's csv.writer.
    "address.csv": ('id,t\r\naddress,"12 High St\nLondon, UK"\r\n', "12 High St\nLondon, UK"),
    "user.tsv": ("id\tt\r\nuser\tCORP\\bob\r\n", "CORP\\bob"),
}
df("init", "store", *job("String t", "job.jar"))
for name, (text, _) in FILES.items():
    print(name, submit("store", name, text).stderr.strip())
df("run", "store")
found = {row["id"]: row["t"] for row in rows("store", "out")}
missing = [name for name, (_, meant) in FILES.items() if found.get(name[:-4]) != meant]
"control.csv" not in missing or broken("the control")
verdict(missing, f"sound files that were not read: {missing}")

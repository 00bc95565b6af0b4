#!/usr/bin/env python3
"""The Parquet library keeps the path of every column that it has ever seen in a static map. So well-formed uploads, one at a time, each with an
undeclared column of another long name, fill the server's heap for good. The control sends the same name each time."""
from common import *
import re, socket, struct, threading, time, urllib.error, urllib.request
from heap_lib import ID, ONE_ID, ONE_TAG, TAGS, exhausted, parquet, put, serve
def trial(name, differs):
    server, url = serve("store", heap="-Xmx256m")
    for i in range(200):
        column = str(i * differs).ljust(1_200_000, "x")
        path = parquet("p.parquet", [{4: "post", 5: 3}, ID, TAGS, {1: 6, 3: 0, 4: column}], [ONE_ID, (["tags"], 1, ONE_TAG), ([column], 1, ONE_ID[2])])
        code = put(url, f"{name}{i}", path)[0]
        if code not in (200, 400) or exhausted(server):
            break
    bad = code not in (200, 400) or exhausted(server)
    told = f"{name}: upload {i + 1} got {code}, heap exhausted: {exhausted(server)}"
    server.kill()
    return bad, told


bad, told = trial("control", False)
print(told)
if bad:
    broken("the control failed")
verdict(*trial("other-names", True))

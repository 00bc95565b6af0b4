#!/usr/bin/env python3
"""`submit` to a server takes half of a file that is open for writing, if the writer opened it while earlier files of
the batch were on their way. With --snapshot, the records in the other half are deleted.

Promise: a batch is accepted whole or not at all. A file that has a writer, or changes, is otherwise refused.

Trigger: 70 files, a server that is down for a moment, and a producer that writes one file again with the same
lines, and is half-way. The control does that to the first file, and is refused. In the case it is the last file.

Cause: the client's Uploads.submit looks for writers once, and forgets the files' states. Uploads.bodyOf takes a
new FileState when a file's turn comes, 16 at a time, so every change up to then passes. About 50 s.
"""

import subprocess
import time

from common import SCRIPT, broken, df, lines, rows, verdict, write
from servers_lib import Server, init


def records(file):
    return [{"id": 100 * file + n, "text": "x"} for n in range(10)]


def rows_after(store, port, file):
    init(store)
    paths = [write(f"{store}-parts/part-{n:02}.jsonl", records(n)) for n in range(70)]
    df("submit", store, f"{store}-parts")
    command = [SCRIPT, "submit", f"http://127.0.0.1:{port}", f"{store}-parts", "--snapshot"]
    sending = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(8)
    with open(paths[file], "wb", buffering=0) as producer:
        producer.write(lines(records(file)[:5]))
        server = Server(store, "--every", "off", port=port).started()
        said = " ".join(sending.communicate()[0].split())
        producer.write(lines(records(file)[5:]))
    df("run", server.url)
    return sending.returncode, len(rows(server.url, "items")), said


code, count, said = rows_after("control", 8400, 0)
(code and count == 700) or broken("the control:", code, count, said)
code, count, said = rows_after("store", 8401, 69)
verdict(count != 700, f"submit exited {code} ({said[:200]}), and {count} of 700 records are left")

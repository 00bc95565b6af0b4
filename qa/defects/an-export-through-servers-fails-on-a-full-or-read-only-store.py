#!/usr/bin/env python3
"""An export through servers first writes a pin, and gives up if it cannot. So it fails on a store whose disk is
full, or that is read-only, while the server answers every read. The controls: the same export before, and an export
of the store itself."""
import os
import subprocess
from common import SCRIPT, broken, df, rows, verdict, write
from reading_and_clients_lib import Server, init

exports = {}
for case in ("full", "read-only"):
    os.makedirs(case)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", case], check=True)
    init(f"{case}/store")
    df("submit", f"{case}/store", write("a.jsonl", [dict(id=id, text="a") for id in range(10)]))
    df("run", f"{case}/store")
    if case == "read-only":
        subprocess.run(["mount", "-o", "remount,ro", case], check=True)
    server = Server(f"{case}/store", "--every", "off").started()
    if case == "full":
        df("export", server.url, "--out", "before")
        subprocess.run(["dd", "if=/dev/zero", "of=full/filler", "bs=4k", "count=20000"], capture_output=True)
    df("export", f"{case}/store", "--out", f"direct-{case}")
    if (
        len(rows(server.url, "items")) != 10
        or len(server.ok("GET", "/v1/tables/items/splits/0?of=1&version=1").splitlines()) != 10
    ):
        broken("the control")
    exports[case] = subprocess.Popen(
        ["timeout", "150", SCRIPT, "export", server.url, "--out", f"out-{case}"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
said = {case: export.communicate()[0] for case, export in exports.items()}
failed = {case: " ".join(said[case].split())[:150] for case, export in exports.items() if export.returncode}
verdict(failed, f"exports that failed: {failed}")

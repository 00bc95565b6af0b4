#!/usr/bin/env python3
"""Files under a Delta Lake table are refused, since its log may have removed them. Only the Java side looks for that
log. A loop over the table's files with the Python client brings a deleted row back. The control is the command line,
which refuses."""
import glob
import os
import shutil
from common import attempt, broken, df, verdict, write
from reading_and_clients_lib import Server, init, python_client

init("maker")
os.makedirs("table")
for number, records in enumerate(
    [[dict(id=1, text="kept"), dict(id=2, text="deleted since")], [dict(id=2, deleted=True)]]
):
    df("submit", "maker", write("a.jsonl", records))
    df("run", "maker")
    df("export", "maker", "--format", "parquet", "--out", f"out{number}")
    shutil.copy(*glob.glob(f"out{number}/items/*.parquet"), f"table/part-{number}.parquet")
    write(
        f"table/_delta_log/{number:020}.json",
        [dict(remove=dict(path="part-0.parquet"))] * number + [dict(add=dict(path=f"part-{number}.parquet"))],
    )

init("store")
server, module = Server("store", "--every", "off").started(), python_client()
if attempt("submit", server.url, "table/part-0.parquet").returncode != 2:
    broken("the control")
client = module.Client(server.url)
try:
    for file in sorted(glob.glob("table/*.parquet")):
        client.submit(file)
except (module.DeltaForgeError, ValueError) as refusal:
    verdict(False, f"refused: {refusal}")
client.run()
verdict(client.get("items", 2).rows, f"all files were accepted, and the table has {client.get('items').rows}")

#!/usr/bin/env python3
"""A takeover comes before its file. Without `call` it must be told to add one, and spend nothing. With a new `call` it
must be accepted once the file is there, while a late copy of the first call stays refused."""
import os

from common import broken, verdict, write
from servers_lib import Server, init

init("store", partitions=1)
server = Server("store").started()
path = os.path.abspath("store/inbox/early.jsonl")
request = f"/v1/inputs/items/batches/early/takeover?from={path}"
bare = server.ask("POST", request)
if server.ask("POST", request + "&call=1")[0] != 404:
    broken("a missing file was not reported")
write(path, [{"id": 1, "text": "early"}])
late, again = server.ask("POST", request + "&call=1"), server.ask("POST", request + "&call=2")
verdict(
    bare[0] != 400 or "call=" not in str(bare[1]) or late[0] == 200 or again[0] != 200,
    f"without a call: {bare}; a late copy: {late}; a new call: {again}",
)

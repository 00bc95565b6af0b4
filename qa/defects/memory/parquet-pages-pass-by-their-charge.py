#!/usr/bin/env python3
"""Three small Parquet files make the reader allocate what ParquetPages.memoryNeeded never charged: a dictionary in a column of no values,
a page whose header is of both kinds, and page headers with long statistics, which are kept for each column. Each exhausts a heap of 1 GB."""
from common import *
import re, socket, struct, threading, time, urllib.error, urllib.request
from heap_lib import I64, ID, ONE_ID, ONE_TAG, TAGS, dictionary, exhausted, parquet, put, run, serve, sized, thrift, varint
ROOT = {4: "post", 5: 2}
N = 1_000_000_000
deltas = sized(run(N, 1)) + sized(run(N, 1)) + varint(128) + varint(4) + varint(N) + bytes(9)
both = thrift({1: 0, 2: len(deltas), 3: len(deltas), 5: {1: N, 2: 6, 3: 3, 4: 3}, 7: {1: 0, 2: 0}})[1] + deltas


def with_statistics(path, length, columns=800):
    """All columns of the group `meta` lie in the same page."""
    value, body = sized(run(1, 1)) + sized(b"t"), b"PAR1" + ONE_ID[2] + ONE_TAG
    chunk = lambda names, at: {2: I64(at), 3: {1: 6, 2: [0], 3: names, 4: 0, 5: I64(1), 6: I64(9), 7: I64(9), 9: I64(at)}}
    chunks = [chunk(["id"], 4), chunk(["tags"], 4 + len(ONE_ID[2]))] + [chunk(["meta", f"c{i}"], len(body)) for i in range(columns)]
    body += thrift({1: 0, 2: len(value), 3: len(value), 5: {1: 1, 2: 0, 3: 3, 4: 3, 5: {1: "x" * length, 2: "x" * length}}})[1] + value
    schema = [{4: "post", 5: 3}, ID, TAGS, {3: 0, 4: "meta", 5: columns}] + [{1: 6, 3: 1, 4: f"c{i}"} for i in range(columns)]
    footer = thrift({1: 1, 2: schema, 3: I64(1), 4: [{1: chunks, 2: I64(len(body)), 3: I64(1)}]})[1]
    with open(path, "wb") as out:
        out.write(body + footer + struct.pack("<i", len(footer)) + b"PAR1")
    return path


found = []
for i, path in enumerate([with_statistics("control.parquet", 10),
                          parquet("no-values.parquet", [ROOT, ID, TAGS], [ONE_ID, (["tags"], 0, dictionary(2 * N, sized(b"x")))]),
                          parquet("both-kinds.parquet", [ROOT, ID, TAGS], [ONE_ID, (["tags"], N + 1, ONE_TAG + both)]),
                          with_statistics("statistics.parquet", 1_000_000)]):
    server, url = serve("store")
    code = put(url, f"b{i}", path)[0]
    told = f"{path} ({os.path.getsize(path)} bytes) got {code}, heap exhausted: {exhausted(server)}"
    print(told)
    if i == 0 and code != 200:
        broken("the control was not accepted")
    if exhausted(server) or code not in (200, 400):
        found.append(told)
    server.kill()
verdict(found, "; ".join(found) or "no file exhausted the heap")

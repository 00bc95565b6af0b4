#!/usr/bin/env python3
"""`curl -d @FILE` drops a file's line ends. The one line that is left names the key, so it counts as a header. It
lacks a required column, but that is checked only at the first row. The answer is 200 without a warning, and no
record arrives. The control keeps the line ends."""
from common import broken
from ordinary_files_lib import job, judge, new_store, serve, table

import urllib.error
import urllib.request

TEXT = "id,name,qty\n1,Nuts,7\n2,Bolts,3\n"
JAR = job("long id, String name, int qty", "id")


def upload(text):
    server = serve(new_store(JAR))
    try:
        answer = urllib.request.urlopen(
            urllib.request.Request(f"{server}/v1/inputs/in/batches/b?name=data.csv", text.encode(), method="PUT")
        ).read()
    except urllib.error.HTTPError as refusal:
        return None, refusal.read().decode()
    return table(server), answer.decode()


expected, said = upload(TEXT)
if len(expected or []) != 2:
    broken("the control failed:", expected, said)
judge(*upload(TEXT.replace("\n", "")), expected, "qty|header|line end|no rows|no records")

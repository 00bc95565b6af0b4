#!/usr/bin/env python3
"""A `double` may be NaN or infinite, and JSON has those in quotes. The Python client writes them bare, which is not
JSON. So one such value refuses a sound batch. The control sends the same values as text."""
from common import verdict
from reading_and_clients_lib import ITEMS, Server, init, python_client

init("store", ITEMS.replace("String text", "double score"), "Scores")
module = python_client()
client = module.Client(Server("store", "--every", "off").started().url)
WORDS = ["Infinity", "-Infinity", "NaN"]
client.submit(dict(id=id, score=word) for id, word in enumerate(WORDS))
try:
    client.submit(dict(id=id, score=float(word)) for id, word in enumerate(WORDS))
except module.DeltaForgeError as refusal:
    verdict(True, f"{refusal.code}: {refusal.detail.splitlines()[0]}")
verdict(False, "the floats were accepted")

#!/usr/bin/env python3
"""All of one customer's records are deleted, most others are replaced, a full run follows, and every older version
is expired. Pieces of the deleted text are still in the store's dictionary, in the clear, and go into each new
backup. In the control they came in the second batch, after the dictionary was made."""
import glob
from common import broken, df, verdict
from documented_limits_lib import copier, items
import random

JOB = copier("String id, String n")
random.seed(1)
WORDS = ["".join(random.choices("abcdefghijklmnop", k=6)) for _ in range(3000)]


def texts(prefix, count):
    return {f"{prefix}{i}": " ".join(random.choices(WORDS, k=300)) for i in range(count)}


HERS = texts("ada", 200)
others, hers = items("others.jsonl", **texts("k", 2000)), items("hers.jsonl", **HERS)


def survivors(store, *batches):
    df("init", store, *JOB)
    for files in (*batches, [items("erase.jsonl", **dict.fromkeys(HERS), **texts("k", 1500))]):
        df("submit", store, *files)
        df("run", store)
    df("run", store, "--mode", "full", "--keep", "1", "--keep-for", "0")
    df("backup", store, f"{store}-backup")
    kept = "".join(
        open(path, encoding="latin-1").read() for path in glob.glob(f"{store}-backup/**/*.dict", recursive=True)
    )
    return sum(any(text[at: at + 35] in kept for at in range(0, len(text) - 35, 7)) for text in HERS.values())


if survivors("control", [others], [hers]):
    broken("the control")
count = survivors("first", [others, hers])
verdict(
    count,
    f"a backup that was made after the deleted records had expired has five words in a row from {count} of the 200",
)

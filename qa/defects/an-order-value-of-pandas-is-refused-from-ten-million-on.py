#!/usr/bin/env python3
"""pandas holds whole numbers as doubles once one is missing. A `long` takes those, and so does an order, but only
below ten million. From there the batch is refused as having no whole number. The control has smaller numbers."""
import common  # noqa: F401
from ordinary_files_lib import DOUBLE, INT64, TEXT, compare, job, parquet


def file(first):
    return parquet(
        ("id", INT64, [1, 1, 2]), ("name", TEXT, ["new", "old", "other"]), ("seq", DOUBLE, [first + 1, first, None])
    )


compare(
    job("long id, String name", "id", option='.orderedBy("seq")'),
    "data.parquet",
    clean=file(9_000_000),
    real=file(1_760_000_000),
    cause=None,
    count=2,
)

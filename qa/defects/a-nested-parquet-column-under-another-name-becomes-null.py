#!/usr/bin/env python3
"""A file that lacks an optional column gets a warning, but only at the top level. Inside a group, `zip_code` for the
field `zipCode` gives null in every row without a word. The control has the field's name."""
import common  # noqa: F401
from ordinary_files_lib import INT64, TEXT, compare, job, parquet


def file(name):
    return parquet(
        ("id", INT64, [1, 2]), ("address.city", TEXT, ["Oslo", "Bern"]), (f"address.{name}", TEXT, ["0150", "3011"])
    )


compare(
    job("long id, Address address", "id", "record Address(String city, Optional<String> zipCode) {}"),
    "data.parquet",
    clean=file("zipCode"),
    real=file("zip_code"),
    cause="zipCode",
    count=2,
)

#!/usr/bin/env python3
"""After a join, pyarrow writes a table with two columns of one name. CSV says so, but Parquet is called corrupt,
with the library's exception. The control renames one column."""
import common  # noqa: F401
from ordinary_files_lib import INT64, TEXT, compare, job, parquet


def file(name):
    return parquet(("id", INT64, [1, 2]), ("name", TEXT, ["Nuts", "Bolts"]), (name, INT64, [1, 2]))


compare(
    job("long id, String name", "id"),
    "data.parquet",
    clean=file("other"),
    real=file("id"),
    cause="^(?!.*Exception).*(twice|two columns|duplicate|more than once|several)",
    count=2,
)

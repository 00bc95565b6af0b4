#!/usr/bin/env python3
"""Two exports are joined, and the second has its columns in another order. Only an exact repeat of the header is
refused. So the second header becomes a record, and all rows after it have key and value swapped. The control has one
header."""
import common  # noqa: F401
from ordinary_files_lib import compare, job

compare(
    job("String code, String city", "code"),
    "data.csv",
    clean="code,city\nOSL,Oslo\nBRN,Bern\n",
    real="code,city\nOSL,Oslo\ncity,code\nBern,BRN\n",
    cause="header|joined",
    count=2,
)

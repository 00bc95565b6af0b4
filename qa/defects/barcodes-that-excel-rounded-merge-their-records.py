#!/usr/bin/env python3
"""Excel saves a barcode as 4.00638E+12. That is refused in a `long`, but kept in a `String`, which is how codes are
declared. Three records get one key, and two are lost. The control has all digits."""
import common  # noqa: F401
from ordinary_files_lib import compare, job

compare(
    job("String barcode, String name", "barcode"),
    "data.csv",
    clean="barcode,name\r\n4006380000011,Pen\r\n4006380000028,Pencil\r\n4006380000035,Ruler\r\n12345670,Clip\r\n",
    real="barcode,name\r\n4.00638E+12,Pen\r\n4.00638E+12,Pencil\r\n4.00638E+12,Ruler\r\n12345670,Clip\r\n",
    cause="round|digits|spreadsheet",
    count=4,
)

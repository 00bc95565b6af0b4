#!/usr/bin/env python3
"""SQL shells such as sqlcmd draw a rule of dashes under the header. If all declared fields are texts, that rule
becomes a record. The control lacks it."""
import common  # noqa: F401
from ordinary_files_lib import compare, job

compare(
    job("String code, String city", "code"),
    "data.csv",
    clean="code,city\r\nOSL,Oslo\r\nBRN,Bern\r\n",
    real="code,city\r\n----,----\r\nOSL,Oslo\r\nBRN,Bern\r\n",
    cause="dash|rule|underlin|----|row 2",
    count=2,
)

#!/usr/bin/env python3
"""A report starts with the row `Date,2026-02-01`. That names the key, so it is taken for the header, though a row
below names all fields. The refusal blames a sound row. The control's title says `Printed`."""
import common  # noqa: F401
from ordinary_files_lib import compare, job

TEXT = "Date,2026-02-01,\r\n,,\r\nDate,Visits,Orders\r\n2026-01-30,120,4\r\n2026-01-31,95,2\r\n"
compare(
    job("java.time.LocalDate date, long visits, long orders", "date"),
    "data.csv",
    clean=TEXT.replace("Date", "Printed", 1),
    real=TEXT,
    cause="header",
    count=2,
)

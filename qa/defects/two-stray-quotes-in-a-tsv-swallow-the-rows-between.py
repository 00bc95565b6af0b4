#!/usr/bin/env python3
"""`sqlite3 -tabs`, PostgreSQL's text format and most TSV writers quote nothing. A text that starts with a quote then
opens a quoted cell, and a later one that ends with a quote closes it. All rows between them become one cell, without
a word. The control has the same rows, quoted as in RFC 4180."""
import common  # noqa: F401
from ordinary_files_lib import compare, job

compare(
    job("long id, String title, int qty", "id"),
    "data.tsv",
    clean='id\ttitle\tqty\n1\t"""Live at the"\t10\n2\tPlain\t20\n3\tOther\t30\n4\t"Single 12"""\t40\n5\tLast\t50\n',
    real='id\ttitle\tqty\n1\t"Live at the\t10\n2\tPlain\t20\n3\tOther\t30\n4\tSingle 12"\t40\n5\tLast\t50\n',
    cause="quot",
    count=5,
)

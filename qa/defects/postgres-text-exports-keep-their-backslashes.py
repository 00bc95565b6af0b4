#!/usr/bin/env python3
r"""PostgreSQL's `COPY … TO … (HEADER)` writes a null as \N, a line end as \n and a backslash twice. The reader takes \N for null in a number, so the file is accepted.
But texts keep all their escapes, and a null text becomes the two characters \N. The control has the same rows, quoted as in RFC 4180."""  # noqa: E501
import common  # noqa: F401
from ordinary_files_lib import compare, job

compare(
    job("long id, String text, Optional<String> note, Optional<Long> qty", "id"),
    "data.tsv",
    clean='id\ttext\tnote\tqty\n1\t"two\nlines"\t\t\n2\tC:\\data\tok\t5\n',
    real="id\ttext\tnote\tqty\n1\ttwo\\nlines\t\\N\t\\N\n2\tC:\\\\data\tok\t5\n",
    cause=r"backslash|escap|\\N",
    count=2,
)

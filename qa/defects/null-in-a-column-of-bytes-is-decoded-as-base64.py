#!/usr/bin/env python3
"""An Optional that is no text is absent if its cell is NULL. In an `Optional<byte[]>` that word is decoded as
Base64, and gives three bytes. The control leaves the cells empty."""
import common  # noqa: F401
from ordinary_files_lib import compare, job

compare(
    job("long id, Optional<byte[]> digest, Optional<Long> size", "id"),
    "data.csv",
    clean="id,digest,size\n1,AQID,3\n2,,\n",
    real="id,digest,size\n1,AQID,3\n2,NULL,NULL\n",
    cause="NULL",
    count=2,
)

"""Reads Iceberg tables with pyiceberg, for the sink's tests.

Each line of input has a table's folder or metadata file, a tab, and a branch or tag. The answer is one line: the
rows as a JSON array, or the error as a JSON string.
"""

import json
import os
import sys
import traceback
from decimal import Decimal

from pyiceberg.table import StaticTable  # type: ignore[import]

S3_VARIABLES = {
    "s3.endpoint": "AWS_ENDPOINT_URL",
    "s3.region": "AWS_REGION",
    "s3.access-key-id": "AWS_ACCESS_KEY_ID",
    "s3.secret-access-key": "AWS_SECRET_ACCESS_KEY",
}


def read(location: str, ref: str) -> object:
    properties = {name: os.environ[it] for name, it in S3_VARIABLES.items()} if location.startswith("s3:") else {}
    table = StaticTable.from_metadata(location, properties)
    rows = table.scan(snapshot_id=table.refs()[ref].snapshot_id).to_arrow()
    # Python has no date before the year 1.
    for index, field in enumerate(rows.schema):
        if field.type == "date32":
            rows = rows.set_column(index, field.name, rows[index].cast("string"))
    return rows.to_pylist()


def plain(value: object) -> object:
    if isinstance(value, Decimal):
        return int(value) if value == int(value) else float(value)
    return str(value)


for line in sys.stdin:
    try:
        answer = read(*line.rstrip("\n").split("\t"))
    except Exception:
        answer = traceback.format_exc()
    print(json.dumps(answer, default=plain).replace(": NaN", ': "NaN"'), flush=True)

"""Turns records into JSON and back, with every digit of their decimals."""
import base64
import datetime
import decimal
import json
import uuid
from collections.abc import Mapping
from typing import Any

Row = dict[str, Any]


def parse(text: bytes) -> Row:
    row: Row = json.loads(text, parse_float=decimal.Decimal)
    return row


def line_of(record: Mapping[str, Any]) -> bytes:
    if not isinstance(record, Mapping):
        raise TypeError(f"A record must be a dict, not a {type(record).__name__}. Nothing was sent.")
    return _json_of(record).encode() + b"\n"


def text_of(value: object) -> str:
    """Returns a key's field as a query has it: as its JSON, but a string without quotes."""
    text = _json_of(value)
    return str(json.loads(text)) if text.startswith('"') else text


def _json_of(value: object) -> str:
    """The json module could write a Decimal only as a string or a float."""
    if isinstance(value, (str, int, float)) or value is None:
        return json.dumps(value)
    if isinstance(value, decimal.Decimal):
        return str(value)
    if isinstance(value, Mapping):
        names = (name if isinstance(name, str) else text_of(name) for name in value)
        return "{" + ",".join(f"{json.dumps(name)}:{_json_of(it)}" for name, it in zip(names, value.values())) + "}"
    if isinstance(value, (list, tuple, set, frozenset)):
        return "[" + ",".join(map(_json_of, value)) + "]"
    if isinstance(value, datetime.date):
        return json.dumps(value.isoformat())
    if isinstance(value, uuid.UUID):
        return json.dumps(str(value))
    if isinstance(value, bytes):
        return json.dumps(base64.b64encode(value).decode())
    raise TypeError(f"A record cannot hold a {type(value).__name__}. Nothing was sent.")

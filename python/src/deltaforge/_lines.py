"""Turns records into JSON and back, with every digit of their decimals."""
import base64
import datetime
import decimal
import json
import uuid
from collections.abc import Callable, Mapping
from typing import Any

Row = dict[str, Any]
# The names and indexes that lead to a value in a record.
Place = tuple[str | int, ...]
# The json module writes these as `_json_of` does, in under half the time.
_PLAIN_TYPES = frozenset({str, int, float, bool, type(None), list, dict})
_PLAIN = json.JSONEncoder(separators=(",", ":"), allow_nan=False)


def parse(text: bytes) -> Row:
    row: Row = json.loads(text, parse_float=decimal.Decimal)
    return row


def line_of(record: Mapping[str, Any], is_float: Callable[[Place], bool]) -> bytes:
    """Asks `is_float` about each NaN or infinity. Elsewhere, as for pandas' missing text, a server must refuse it."""
    if not isinstance(record, Mapping):
        raise TypeError(f"A record must be a dict, not a {type(record).__name__}. Nothing was sent.")
    if _PLAIN_TYPES.issuperset(map(type, record.values())):
        try:
            return _PLAIN.encode(record).encode() + b"\n"
        except (TypeError, ValueError):
            pass  # It has a NaN, or a nested value of another type.
    return _json_of(record, is_float, ()).encode() + b"\n"


def text_of(value: object) -> str:
    """Returns a key's field as a query has it: as its JSON, but a string without quotes."""
    text = _json_of(value, lambda place: True, ())
    return str(json.loads(text)) if text.startswith('"') else text


def has_float_at(field: Row, place: Place) -> bool:
    """Looks up a place in a field's schema."""
    if not place:
        return field["type"] in ("float", "double")
    if field["type"] == "map" and isinstance(place[0], int):
        return has_float_at({**field, "type": "record"}, place[1:])
    name = {"list": "element", "set": "element", "map": "value"}.get(field["type"], str(place[0]))
    found = [it for it in field.get("fields", ()) if it["name"].lower() == name.lower()]
    return bool(found) and all(has_float_at(it, place[1:]) for it in found)


def _json_of(value: object, is_float: Callable[[Place], bool], place: Place) -> str:
    """The json module could write a Decimal only as a string or a float."""
    if isinstance(value, (str, int)) or value is None:
        return json.dumps(value)
    if isinstance(value, (float, decimal.Decimal)):
        text = json.dumps(value) if isinstance(value, float) else str(value)
        return f'"{text}"' if text in ("NaN", "Infinity", "-Infinity") and is_float(place) else text
    if isinstance(value, Mapping):
        names = (name if isinstance(name, str) else text_of(name) for name in value)
        return "{" + ",".join(
            f"{json.dumps(name)}:{_json_of(it, is_float, (*place, name))}" for name, it in zip(names, value.values())
        ) + "}"
    if isinstance(value, (list, tuple, set, frozenset)):
        return "[" + ",".join(_json_of(it, is_float, (*place, index)) for index, it in enumerate(value)) + "]"
    if isinstance(value, datetime.date):
        return json.dumps(value.isoformat())
    if isinstance(value, uuid.UUID):
        return json.dumps(str(value))
    if isinstance(value, bytes):
        return json.dumps(base64.b64encode(value).decode())
    raise TypeError(f"A record cannot hold a {type(value).__name__}. Nothing was sent.")

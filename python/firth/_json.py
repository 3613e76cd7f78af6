"""Prints dicts as JSON, and the same ones always alike, since a bad row's bytes are compared."""

import base64
import datetime
import decimal
import json
import math
from typing import Any

import pyarrow as pa

from firth._schemas import former_names
from firth._values import plain


def as_lines(rows: list[Any], schema: pa.Schema, adds_fields: bool) -> bytes:
    row_type = pa.struct(schema)
    lines = "".join(_text(row, row_type, adds_fields) + "\n" for row in plain(rows))
    return lines.encode(errors="backslashreplace")


def _text(value: Any, kind: pa.DataType | None, adds_fields: bool) -> str:
    if isinstance(value, dict):
        return _object(value.items(), kind, adds_fields)
    if isinstance(value, list | tuple):
        if isinstance(kind, pa.MapType) and all(
            isinstance(e, tuple) and len(e) == 2 for e in value
        ):
            return _object(value, kind, adds_fields)
        element = getattr(kind, "value_type", None)
        return f"[{','.join(_text(item, element, adds_fields) for item in value)}]"
    if kind is not None and (label := _misread_kind(value, kind, adds_fields)):
        # No such column takes an object, so the node finds the row bad.
        return f'{{"{label}":{_scalar(value)}}}'
    return _scalar(value)


def _misread_kind(value: Any, column: pa.DataType, adds_fields: bool) -> str | None:
    """What the value is, if the column would take its JSON for another value."""
    match value:
        # A table that adds fields makes string columns for bytes.
        case bytes() if pa.types.is_string(column) and not adds_fields:
            return "bytes"
        case str() if pa.types.is_binary(column) or pa.types.is_fixed_size_binary(column):
            return "text"
        case datetime.datetime() if pa.types.is_timestamp(column):
            return "time" if (value.tzinfo is None) != (column.tz is None) else None
        case int() if value and pa.types.is_floating(column):
            significant_bits = (value // (value & -value)).bit_length()
            return "integer" if significant_bits > (24 if column == pa.float32() else 53) else None
    return None


def _object(entries: Any, kind: pa.DataType | None, adds_fields: bool) -> str:
    fields = kind if isinstance(kind, pa.StructType) else []
    types = {name: field.type for field in fields for name in (field.name, *former_names(field))}
    item_type = getattr(kind, "item_type", None)
    members = (
        _quoted(_text(name, None, adds_fields))
        + ":"
        + _text(item, types.get(name, item_type), adds_fields)
        for name, item in entries
    )
    return "{" + ",".join(sorted(members)) + "}"


def _scalar(value: Any) -> str:
    match value:
        case float() if not math.isfinite(value):
            return _quoted(json.dumps(value))
        case None | bool() | int() | float() | str():
            return json.dumps(value, ensure_ascii=False)
        case decimal.Decimal() if value.is_finite():
            return str(value)
        case bytes():
            return _quoted(base64.b64encode(value).decode())
        case datetime.date() | datetime.time():
            return _quoted(value.isoformat())
    return _quoted(str(value))


def _quoted(text: str) -> str:
    return text if text.startswith('"') else json.dumps(text)

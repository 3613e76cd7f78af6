"""Prints dicts as JSON, and the same ones always alike, since a bad row's bytes are compared."""

import base64
import datetime
import decimal
import json
import math
from typing import Any

import pyarrow as pa

from firth._values import plain


def as_lines(rows: list[Any], schema: pa.Schema) -> bytes:
    row_type = pa.struct(schema)
    lines = "".join(_text(row, row_type) + "\n" for row in plain(rows))
    return lines.encode(errors="backslashreplace")


def _text(value: Any, kind: pa.DataType | None) -> str:
    """The type, where there is one, only tells a map's list of pairs from another list."""
    if isinstance(value, dict):
        return _object(value.items(), kind)
    if isinstance(value, list | tuple):
        if isinstance(kind, pa.MapType) and all(
            isinstance(e, tuple) and len(e) == 2 for e in value
        ):
            return _object(value, kind)
        return f"[{','.join(_text(item, getattr(kind, 'value_type', None)) for item in value)}]"
    return _scalar(value)


def _object(entries: Any, kind: pa.DataType | None) -> str:
    fields = {field.name: field.type for field in kind} if isinstance(kind, pa.StructType) else {}
    item_type = getattr(kind, "item_type", None)
    members = (
        f"{_quoted(_text(name, None))}:{_text(item, fields.get(name, item_type))}"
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

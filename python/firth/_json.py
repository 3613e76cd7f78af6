"""Prints dicts as typed JSON, in which a value that JSON has no type for names its type.

docs/stream-protocol.md has the format. The same dicts always give the same bytes, since those of a
rescued row are compared in a retry.
"""

import base64
import datetime
import decimal
import json
import math
from collections.abc import Iterable
from typing import Any, TypeGuard

import pyarrow as pa

from firth._schemas import former_names
from firth._values import plain

MEDIA_TYPE = "application/vnd.firth.typed-jsonl"
_MARK = "\x7f"
_encode = json.JSONEncoder(ensure_ascii=False).encode


def as_lines(rows: list[Any], schema: pa.Schema) -> bytes:
    """The schema decides only whether a list of pairs is a map."""
    row_type = pa.struct(schema)
    lines = "".join(_json(row, row_type) + "\n" for row in plain(rows))
    return lines.encode(errors="backslashreplace")


def _json(value: Any, kind: pa.DataType | None) -> str:
    if isinstance(value, dict):
        return _object(value.items(), kind)
    if not isinstance(value, list | tuple):
        return _scalar(value)
    if isinstance(kind, pa.MapType) and is_pairs(value):
        return _object(value, kind)
    element = getattr(kind, "value_type", None)
    return f"[{','.join(_json(item, element) for item in value)}]"


def is_pairs(value: Any) -> TypeGuard[list[tuple[Any, Any]]]:
    """Whether it is a map in the form that pyarrow gives."""
    return isinstance(value, list) and all(isinstance(e, tuple) and len(e) == 2 for e in value)


def _object(entries: Iterable[tuple[Any, Any]], kind: pa.DataType | None) -> str:
    key_type = getattr(kind, "key_type", None)
    members = []
    for key, item in entries:
        item_type = _member_type(kind, key) if isinstance(item, dict | list | tuple) else None
        members.append(f"{_name(key, key_type)}:{_json(item, item_type)}")
    return "{" + ",".join(sorted(members)) + "}"


def _member_type(kind: pa.DataType | None, name: Any) -> pa.DataType | None:
    if not isinstance(kind, pa.StructType):
        return getattr(kind, "item_type", None)
    return next((f.type for f in kind if name == f.name or name in former_names(f)), None)


def _name(key: Any, kind: pa.DataType | None) -> str:
    """JSON's names are strings, so a key that is none goes as its JSON inside one."""
    text = _json(key, kind)
    return text if text.startswith('"') else _labelled("json", _encode(text)[1:-1])


def _scalar(value: Any) -> str:
    match value:
        case str():
            # The mark stands unescaped only before a type's name.
            text = _encode(value).replace(_MARK, "\\u007f")
            return _labelled("string", text[1:-1]) if value.startswith(_MARK) else text
        case None | bool():
            return _encode(value)
        case int():
            return str(decimal.Decimal(value))  # str alone refuses over 4,300 digits.
        case float():
            return repr(value) if math.isfinite(value) else _labelled("double", _encode(value))
        case decimal.Decimal():
            return _labelled("decimal", str(value))
        case bytes():
            return _labelled("binary", base64.b64encode(value).decode())
        case datetime.datetime():
            return _labelled("timestamptz" if value.tzinfo else "timestamp", value.isoformat())
        case datetime.date():
            return _labelled("date", value.isoformat())
        case datetime.time():
            return _labelled("time", value.isoformat())
    return _labelled("uuid", str(value))  # `plain` leaves no other type.


def _labelled(kind: str, escaped: str) -> str:
    return f'"{_MARK}{kind}:{escaped}"'

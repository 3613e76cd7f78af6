"""Prints dicts as JSON, and the same ones always alike, since a bad row's bytes are compared."""

import base64
import datetime
import decimal
import json
import math
from collections.abc import Iterator
from typing import Any

import pyarrow as pa

from firth._schemas import former_names
from firth._values import plain

_NOT_IN_JSON = (bytes, datetime.date, datetime.time, decimal.Decimal)


def as_lines(rows: list[Any], schema: pa.Schema) -> bytes:
    row_type = pa.struct(schema)
    lines = "".join(_text(row, row_type) + "\n" for row in plain(rows))
    return lines.encode(errors="backslashreplace")


def untyped_field(rows: list[Any], schema: pa.Schema) -> str | None:
    """The path of a field that has no column, and whose JSON would get one of another type."""
    return next(_untyped_paths(plain(rows), pa.list_(pa.struct(schema)), ()), None)


def _untyped_paths(value: Any, kind: pa.DataType | None, path: tuple[str, ...]) -> Iterator[str]:
    """`kind` is None inside a new field."""
    if isinstance(kind, pa.MapType):
        entries = list(value.items()) if isinstance(value, dict) else value
        for entry in entries if isinstance(entries, list | tuple) else ():
            if isinstance(entry, tuple) and len(entry) == 2:
                yield from _untyped_paths(entry[1], kind.item_type, (*path, str(entry[0])))
    elif isinstance(value, dict) and (kind is None or isinstance(kind, pa.StructType)):
        types = _field_types(kind)
        for name, item in value.items():
            yield from _untyped_paths(item, types.get(name), (*path, str(name)))
    elif isinstance(value, list | tuple) and (kind is None or hasattr(kind, "value_type")):
        for item in value:
            yield from _untyped_paths(item, getattr(kind, "value_type", None), path)
    elif kind is None and isinstance(value, _NOT_IN_JSON):
        yield ".".join(path)


def _text(value: Any, kind: pa.DataType | None) -> str:
    if isinstance(value, dict):
        return _object(value.items(), kind)
    if isinstance(value, list | tuple):
        if isinstance(kind, pa.MapType) and all(
            isinstance(e, tuple) and len(e) == 2 for e in value
        ):
            return _object(value, kind)
        element = getattr(kind, "value_type", None)
        return f"[{','.join(_text(item, element) for item in value)}]"
    if kind is not None and (label := _misread_kind(value, kind)):
        # No such column takes an object, so the node finds the row bad.
        return f'{{"{label}":{_scalar(value)}}}'
    return _scalar(value)


def _misread_kind(value: Any, column: pa.DataType) -> str | None:
    """What the value is, if the column would take its JSON for another value."""
    match value:
        case bytes() if pa.types.is_string(column):
            return "bytes"
        case str() if pa.types.is_binary(column) or pa.types.is_fixed_size_binary(column):
            return "text"
        case datetime.datetime() if pa.types.is_timestamp(column):
            return "time" if (value.tzinfo is None) != (column.tz is None) else None
        case int() if value and pa.types.is_floating(column):
            significant_bits = (value // (value & -value)).bit_length()
            return "integer" if significant_bits > (24 if column == pa.float32() else 53) else None
    return None


def _object(entries: Any, kind: pa.DataType | None) -> str:
    types = _field_types(kind)
    item_type = getattr(kind, "item_type", None)
    members = (
        _quoted(_text(name, None)) + ":" + _text(item, types.get(name, item_type))
        for name, item in entries
    )
    return "{" + ",".join(sorted(members)) + "}"


def _field_types(kind: pa.DataType | None) -> dict[str, pa.DataType]:
    fields = kind if isinstance(kind, pa.StructType) else []
    return {name: field.type for field in fields for name in (field.name, *former_names(field))}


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

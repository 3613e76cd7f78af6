"""Between Arrow schemas and Iceberg's JSON."""

import itertools
import json
import re
from collections.abc import Iterator, Mapping
from typing import Any

import pyarrow as pa

from firth._errors import invalid

_ADDED_BY_FIRTH = ("_bucket", "_offset")
_FORMER_NAMES = b"firth.former-names"
_FIELD_ID = b"PARQUET:field_id"

_ARROW_TYPES = {
    "boolean": pa.bool_(),
    "int": pa.int32(),
    "long": pa.int64(),
    "float": pa.float32(),
    "double": pa.float64(),
    "date": pa.date32(),
    "time": pa.time64("us"),
    "timestamp": pa.timestamp("us"),
    "timestamptz": pa.timestamp("us", "UTC"),
    "string": pa.string(),
    "uuid": pa.uuid(),
    "binary": pa.binary(),
}

_NARROWER_OR_ALIKE = {
    "int": [pa.int8(), pa.int16(), pa.uint8(), pa.uint16()],
    "long": [pa.uint32()],
    "decimal(20, 0)": [pa.uint64()],
    "float": [pa.float16()],
    "date": [pa.date64()],
    "time": [pa.time32("s"), pa.time32("ms"), pa.time64("ns")],
    "string": [pa.large_string(), pa.string_view()],
    "binary": [pa.large_binary(), pa.binary_view()],
}

_ICEBERG_TYPES = [(arrow, iceberg) for iceberg, arrow in _ARROW_TYPES.items()] + [
    (arrow, iceberg) for iceberg, alike in _NARROWER_OR_ALIKE.items() for arrow in alike
]


def to_arrow(schema: Mapping[str, Any], ids: bool = False) -> pa.Schema:
    """The columns that a writer fills. With `ids`, pyarrow writes their field IDs to Parquet."""
    return pa.schema(f for f in _arrow_fields(schema, ids) if f.name not in _ADDED_BY_FIRTH)


def _arrow_fields(struct: Mapping[str, Any], ids: bool) -> list[pa.Field]:
    return [
        pa.field(
            f["name"],
            _arrow_type(f["type"], ids),
            not f["required"],
            {_FIELD_ID: str(f["id"])} if ids else _metadata(f),
        )
        for f in struct["fields"]
    ]


def _metadata(field: Mapping[str, Any]) -> dict[bytes, str] | None:
    names = field.get("former-names")
    return {_FORMER_NAMES: json.dumps(names)} if names else None


def field_id(field: pa.Field) -> int:
    """For a field of a schema that was made with `ids`."""
    return int(field.metadata[_FIELD_ID])


def former_names(field: pa.Field) -> list[str]:
    """The names by which writers may still fill a column that has been renamed."""
    names = (field.metadata or {}).get(_FORMER_NAMES)
    return list(json.loads(names)) if names else []


def _arrow_type(kind: str | Mapping[str, Any], ids: bool) -> pa.DataType:
    if isinstance(kind, str):
        sizes = [int(digits) for digits in re.findall(r"\d+", kind)]
        if kind.startswith("decimal"):
            return pa.decimal128(*sizes)
        return pa.binary(*sizes) if kind.startswith("fixed") else _ARROW_TYPES[kind]
    if kind["type"] == "list":
        return pa.list_(_arrow_member(kind, "element", ids))
    if kind["type"] == "map":
        return pa.map_(_arrow_member(kind, "key", ids), _arrow_member(kind, "value", ids))
    return pa.struct(_arrow_fields(kind, ids))


def _arrow_member(container: Mapping[str, Any], role: str, ids: bool) -> pa.Field:
    nullable = role != "key" and not container[f"{role}-required"]
    metadata = {_FIELD_ID: str(container[f"{role}-id"])} if ids else None
    return pa.field(role, _arrow_type(container[role], ids), nullable, metadata)


def _is_list(kind: pa.DataType) -> bool:
    return isinstance(kind, pa.ListType | pa.LargeListType | pa.FixedSizeListType)


def to_iceberg(schema: pa.Schema) -> dict[str, Any]:
    return _iceberg_struct(list(pa.schema(schema)), itertools.count(1))


def _iceberg_struct(fields: list[pa.Field], ids: Iterator[int]) -> dict[str, Any]:
    described = [
        {
            "id": next(ids),
            "name": field.name,
            "required": not field.nullable,
            "type": _iceberg_type(field.name, field.type, ids),
        }
        for field in fields
    ]
    return {"type": "struct", "fields": described}


def _iceberg_type(column: str, kind: pa.DataType, ids: Iterator[int]) -> str | dict[str, Any]:
    def member(role: str, field: pa.Field) -> dict[str, Any]:
        return {
            f"{role}-id": next(ids),
            role: _iceberg_type(column, field.type, ids),
            f"{role}-required": not field.nullable,
        }

    if pa.types.is_struct(kind):
        return _iceberg_struct(list(kind), ids)
    if pa.types.is_map(kind):
        key = {"key-id": next(ids), "key": _iceberg_type(column, kind.key_type, ids)}
        return {"type": "map", **key, **member("value", kind.item_field)}
    if _is_list(kind):
        return {"type": "list", **member("element", kind.value_field)}
    if pa.types.is_dictionary(kind):
        return _iceberg_type(column, kind.value_type, ids)
    return _iceberg_primitive(column, kind)


def _iceberg_primitive(column: str, kind: pa.DataType) -> str:
    if pa.types.is_timestamp(kind):
        return "timestamptz" if kind.tz else "timestamp"
    if pa.types.is_decimal(kind):
        return f"decimal({kind.precision}, {kind.scale})"
    if pa.types.is_fixed_size_binary(kind):
        return f"fixed[{kind.byte_width}]"
    for arrow, iceberg in _ICEBERG_TYPES:
        if kind == arrow:
            return iceberg
    raise invalid(f"Column '{column}': Iceberg has no type for {kind}")

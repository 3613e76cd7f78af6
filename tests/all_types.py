"""A table with every type, and rows at the edges of each."""

import datetime as dt
import uuid
from decimal import Decimal
from typing import Any

import pyarrow as pa

SCHEMA = pa.schema(
    [
        pa.field("robot", pa.string(), nullable=False),
        ("n", pa.int64()),
        ("flag", pa.bool_()),
        ("small", pa.int32()),
        ("single", pa.float32()),
        ("wide", pa.float64()),
        ("price", pa.decimal128(20, 4)),
        ("day", pa.date32()),
        ("clock", pa.time64("us")),
        ("local", pa.timestamp("us")),
        ("instant", pa.timestamp("us", "UTC")),
        ("text", pa.string()),
        ("id", pa.uuid()),
        ("mac", pa.binary(3)),
        ("blob", pa.binary()),
        ("tags", pa.list_(pa.string())),
        ("counts", pa.map_(pa.string(), pa.int64())),
        ("pose", pa.struct([("x", pa.float64()), ("path", pa.list_(pa.list_(pa.int32())))])),
        ("stops", pa.list_(pa.struct([("name", pa.string()), ("at", pa.date32())]))),
    ]
)
# A node takes no file that has bounds or a dictionary of UUIDs.
BOUNDED = [field.name for field in SCHEMA if field.type != pa.uuid()]

_FULL: dict[str, Any] = {
    "flag": True,
    "small": -(2**31),
    "single": 1.5,
    "wide": -2.25e300,
    "price": Decimal("-1234567890123456.7891"),
    "day": dt.date(1969, 12, 31),
    "clock": dt.time(23, 59, 59, 999999),
    "local": dt.datetime.fromisoformat("2027-01-05T12:00:00.000001"),
    "instant": dt.datetime(1960, 1, 1, 0, 0, 0, 5, dt.UTC),
    "text": 'naïve "🤖"\n',
    "id": uuid.UUID("f79c3e09-677c-4bbd-a479-3f349cb785e7"),
    "mac": b"\x00\xff\x01",
    "blob": bytes(range(256)),
    "tags": ["a", None, ""],
    "counts": [("a", 2**63 - 1), ("b", None)],
    "pose": {"x": None, "path": [[1, None], [], None]},
    "stops": [{"name": "dock", "at": dt.date(2027, 1, 5)}, None],
}
# PyIceberg 0.11 reads a null list of structs as an empty one, whoever wrote the file.
_NULL: dict[str, Any] = {**dict.fromkeys(_FULL), "stops": []}
_EMPTY: dict[str, Any] = {**_NULL, "text": "", "blob": b"", "tags": [], "counts": []}


def rows(numbers: range) -> list[dict[str, Any]]:
    """Row `n` is always the same. Full, null and empty rows take turns."""
    return [{"robot": f"robot-{n % 7}", "n": n, **(_FULL, _NULL, _EMPTY)[n % 3]} for n in numbers]


def table(numbers: range) -> pa.Table:
    raw = [{**row, "id": row["id"] and row["id"].bytes} for row in rows(numbers)]
    return pa.Table.from_pylist(raw, SCHEMA)


def values(read: pa.Table) -> list[dict[str, Any]]:
    """What a reader returned, in the form that `rows` gives."""
    found: list[dict[str, Any]] = read.select(SCHEMA.names).to_pylist()
    return sorted(found, key=lambda row: row["n"])

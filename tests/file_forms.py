"""Rows of every type, and the forms in which other writers store them in Parquet."""

import io
import json
import math
import random
import uuid
from collections.abc import Callable
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.table import Table
from pyiceberg.typedef import Record

from dev_cluster import DevCluster

ROWS = 120
# 2024-01-01T00:00:00Z. In each file the column "at" counts seconds from here.
START_S = 1_704_067_200
Draw = random.Random
FLOATS = [math.nan, -0.0, math.inf, 1.5, -2.25]
COLUMNS: dict[str, tuple[str, pa.DataType, Callable[[Draw], Any]]] = {
    "flag": ("boolean", pa.bool_(), lambda d: d.random() < 0.5),
    "i": ("int", pa.int32(), lambda d: d.randrange(-(2**31), 2**31)),
    "small": ("int", pa.int32(), lambda d: d.randrange(256)),
    "count": ("long", pa.int64(), lambda d: d.randrange(2**32)),
    "l": ("long", pa.int64(), lambda d: d.randrange(-(2**63), 2**63)),
    "f": ("float", pa.float32(), lambda d: d.choice(FLOATS)),
    "d": ("double", pa.float64(), lambda d: d.choice(FLOATS)),
    "price": ("decimal(9,2)", pa.decimal128(9, 2), lambda d: Decimal(d.randint(-999, 999)) / 4),
    "sum": ("decimal(38,2)", pa.decimal128(38, 2), lambda d: Decimal(d.randint(-(9**30), 9**30))),
    "day": ("date", pa.date32(), lambda d: d.randint(-99_999, 99_999)),
    "clock": ("time", pa.time64("us"), lambda d: d.randrange(86_400_000) * 1000),
    "local": ("timestamp", pa.timestamp("us"), lambda d: d.randint(-(2**41), 2**41) * 1000),
    "text": ("string", pa.string(), lambda d: "é😀" * d.randrange(40)),
    "blob": ("binary", pa.binary(), lambda d: d.randbytes(d.randrange(9))),
    "tag": ("fixed(3)", pa.binary(3), lambda d: d.randbytes(3)),
    "id": ("uuid", pa.uuid(), lambda d: uuid.UUID(int=d.randrange(4) << 126).bytes),
    "path": (
        "list<timestamp>",
        pa.list_(pa.timestamp("us")),
        lambda d: [d.choice([None, -1000, 7000]) for _ in range(d.randrange(4))],
    ),
    "loads": (
        "map<string,long>",
        pa.map_(pa.string(), pa.int64()),
        lambda d: {key: d.randrange(2**32) for key in "abc"[: d.randrange(4)]},
    ),
    "pose": (
        "struct<x long>",
        pa.struct({"x": pa.int64()}),
        lambda d: {"x": d.choice([None, 4_000_000_000])},
    ),
}


def rows(number: int) -> pa.Table:
    draw = Draw(number)
    columns = {
        "n": pa.array(range(number * ROWS, (number + 1) * ROWS)),
        "at": pa.array([(START_S + s) * 10**6 for s in range(ROWS)], pa.timestamp("us", "UTC")),
    }
    for name, (_, arrow, make) in COLUMNS.items():
        values = [None if draw.random() < 0.2 else make(draw) for _ in range(ROWS)]
        columns[name] = pa.array(values, arrow)
    return pa.table(columns)


def in_unit(unit: str) -> dict[str, pa.DataType]:
    return {
        "at": pa.timestamp(unit, "UTC"),
        "local": pa.timestamp(unit),
        "clock": pa.time32(unit) if unit == "ms" else pa.time64(unit),
        "path": pa.list_(pa.timestamp(unit)),
    }


UNSIGNED = {
    "small": pa.uint8(),
    "count": pa.uint32(),
    "loads": pa.map_(pa.string(), pa.uint32()),
    "pose": pa.struct({"x": pa.uint32()}),
}
FORMS: list[tuple[dict[str, pa.DataType], dict[str, Any]]] = [
    ({}, {"data_page_version": "2.0", "compression": "brotli"}),
    (in_unit("ms"), {"store_decimal_as_integer": True}),
    (in_unit("ns"), {"use_dictionary": False}),
    ({}, {"use_deprecated_int96_timestamps": True}),
    (UNSIGNED, {}),
    ({"small": pa.uint32(), "count": pa.uint64(), "d": pa.float32()}, {}),
]


def parquet(data: pa.Table, types: dict[str, pa.DataType], options: dict[str, Any]) -> bytes:
    schema = pa.schema({field.name: types.get(field.name, field.type) for field in data.schema})
    file = io.BytesIO()
    small = {"row_group_size": 50, "data_page_size": 64, "write_batch_size": 7}
    pq.write_table(data.cast(schema), file, store_schema=False, **small, **options)
    return file.getvalue()


def add_file(table: Table, file: bytes, **metrics: Any) -> None:
    """As Spark's add_files does, which takes forms that PyIceberg's refuses."""
    uri = f"{table.location()}/data/{uuid.uuid4()}.parquet"
    with table.io.new_output(uri).create() as out:
        out.write(file)
    entry = DataFile.from_args(
        content=DataFileContent.DATA,
        file_path=uri,
        file_format=FileFormat.PARQUET,
        partition=Record(),
        record_count=ROWS,
        file_size_in_bytes=len(file),
        **metrics,
    )
    with table.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(entry)


def texts(data: pa.Table) -> dict[int, str]:
    """As text, NaN equals itself and the two zeros differ."""
    return {row["n"]: json.dumps(row, default=str) for row in data.to_pylist()}


def create(cluster: DevCluster, table: str) -> None:
    columns = ", ".join(f"{name} {kind}" for name, (kind, _, _) in COLUMNS.items())
    cluster.firth("table", "create", table, f"n long, at timestamptz, {columns}", "--key=n")

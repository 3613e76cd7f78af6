"""Writes this folder's Arrow streams with pyarrow, pandas and Polars. ArrowRowsTest reads them.

Each stream holds the rows of rows.ndjson, in the types that its producer chooses.
"""

import datetime as dt
import struct
import uuid
from decimal import Decimal
from pathlib import Path

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc

HERE = Path(__file__).parent
ID = uuid.UUID("f79c3e09-677c-4bbd-a479-3f349cb785e7")
ROWS = {
    "key": ["a", "a key of more than twelve bytes", "a"],
    "flag": [True, None, False],
    "count": [1, None, 120],
    "ratio": [0.5, -2.25, None],
    "price": [Decimal("12.50"), None, Decimal("-0.10")],
    "day": [dt.date(2026, 1, 2), dt.date(1969, 12, 31), None],
    "clock": [dt.time(1, 2, 3), None, dt.time(23, 59, 59)],
    "at": [dt.datetime(2026, 1, 2, 3, 4, 5, tzinfo=dt.UTC), None, None],
    "id": [None, ID.bytes, None],
    "blob": [b"", None, b"\x00\xff" * 10],
    "pose": [{"x": 1, "tag": "é"}, None, {"x": None, "tag": None}],
    "scan": [[1.0, None], [2.0, 3.0], None],
    "labels": [[("a", 1), ("b", None)], [], None],
}
POSE = pa.struct([("tag", pa.string()), ("x", pa.int8())])


def table(**types: pa.DataType) -> pa.Table:
    types.setdefault("labels", pa.map_(pa.string(), pa.int64()))
    return pa.table({name: pa.array(values, types.get(name)) for name, values in ROWS.items()})


def write(name: str, rows: pa.Table, **options: object) -> None:
    settings = pa.ipc.IpcWriteOptions(**options)
    with pa.ipc.new_stream(HERE / f"{name}.arrows", rows.schema, options=settings) as out:
        out.write_table(rows, max_chunksize=2)


plain = table()
write("inferred", plain)
write("legacy", plain, use_legacy_format=True, metadata_version=pa.ipc.MetadataVersion.V4)
write("lz4", plain, compression="lz4")
write("zstd", plain.select(list(reversed(ROWS))), compression="zstd")
write(
    "narrow",
    table(
        count=pa.uint8(),
        ratio=pa.float16(),
        price=pa.decimal32(3, 1),
        day=pa.date64(),
        clock=pa.time32("s"),
        at=pa.timestamp("s", "Asia/Kolkata"),
        id=pa.binary(16),
        pose=POSE,
        scan=pa.list_(pa.float32(), 2),
    ).append_column("spare", pa.nulls(3)),
)
write(
    "large",
    table(
        key=pa.large_string(),
        count=pa.uint64(),
        price=pa.decimal256(60, 20),
        clock=pa.time64("ns"),
        at=pa.timestamp("ns"),
        blob=pa.large_binary(),
        scan=pa.large_list(pa.float64()),
    ).set_column(8, "id", pa.array([None, str(ID), None])),
)
write("views", table(key=pa.string_view(), blob=pa.binary_view(), scan=pa.list_view(pa.float64())))
runs = plain
for name in ["key", "flag", "at", "blob"]:
    runs = runs.set_column(list(ROWS).index(name), name, pc.run_end_encode(plain[name]))
write("runs", runs)

keys = pa.array(ROWS["key"][:2])
growing = pa.chunked_array(
    [
        pa.DictionaryArray.from_arrays(pa.array([0], pa.int8()), keys[:1]),
        pa.DictionaryArray.from_arrays(pa.array([1, 0], pa.int8()), keys),
    ]
)
counts = plain["count"].dictionary_encode(null_encoding="encode")
encoded = plain.set_column(0, "key", growing).set_column(2, "count", counts)
write("dictionary-deltas", encoded, emit_dictionary_deltas=True)
write("dictionary-replaced", encoded)

frame = pd.DataFrame({name: ROWS[name] for name in ROWS if name != "labels"})
frame["key"] = frame["key"].astype("category")
write("pandas", pa.Table.from_pandas(frame).append_column("labels", plain["labels"]))

polars = pl.DataFrame(plain).with_columns(pl.col("key").cast(pl.Categorical))
polars.write_ipc_stream(HERE / "polars.arrows", compression="lz4")

# Over 64 kB, the blocks of an LZ4 frame depend on one another.
long = pa.table({"key": ["0123456789" * 20_000]})
write("long-lz4", long, compression="lz4")

# Arrow's Java library gives an empty buffer eight bytes, all zero.
write("frameless-lz4", pa.table({"key": [""]}), compression="lz4")
stream = (HERE / "frameless-lz4.arrows").read_bytes()
body = list(pa.ipc.MessageReader.open_stream(stream))[1].body.size
stream = stream.replace(struct.pack("<qq", body, 0), struct.pack("<qq", body, 8))
stream = stream.replace(struct.pack("<q", body), struct.pack("<q", body + 8), 1)
(HERE / "frameless-lz4.arrows").write_bytes(stream[:-8] + bytes(8) + stream[-8:])

write("bomb", pa.table({"key": ["a" * 70_000_000]}), compression="zstd")
write("nanoseconds", pa.table({"key": ["a"] * 3, "at": pa.array([0, 0, 1], pa.timestamp("ns"))}))

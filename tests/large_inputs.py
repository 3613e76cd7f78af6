"""The largest and the most expanding writes, in each format that a node takes.

Every row names its write in the column `w`, so that a table can be checked against the answers.
"""

import base64
import gzip
import json
import os
import struct
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import pyarrow as pa
import zstandard

MAX_BYTES = (32 << 20) - (64 << 10)
SCHEMA = pa.schema(
    {
        "w": pa.int64(),
        "k": pa.string(),
        "p": pa.int64(),
        "text": pa.string(),
        "list": pa.list_(pa.int64()),
    }
)


@dataclass(frozen=True)
class Rows:
    """Some rows, repeated."""

    distinct: list[dict[str, Any]]
    repeats: int = 1

    def __len__(self) -> int:
        return len(self.distinct) * self.repeats


def _spread(w: int, size: int) -> Rows:
    rows = [{"w": w, "k": f"key-{n}", "p": n % 20, "text": "x" * 1000} for n in range(100)]
    return Rows(rows, size // 106_000)


def _noise(w: int, size: int) -> Rows:
    texts = (base64.b64encode(os.urandom(75_000)).decode() for _ in range(size // 100_100))
    return Rows([{"w": w, "k": f"key-{n}", "p": 0, "text": t} for n, t in enumerate(texts)])


# From a write's number and the most bytes that it may take in any format.
SHAPES: dict[str, Callable[[int, int], Rows]] = {
    "spread": _spread,
    "noise": _noise,
    "one-value": lambda w, size: Rows([{"w": w, "k": f"k{w}", "p": 0, "text": "x" * size}]),
    "tiny-rows": lambda w, size: Rows([{"w": w, "k": k, "p": 0} for k in "abcd"], size // 140),
    "one-list": lambda w, size: Rows([{"w": w, "k": f"k{w}", "p": 0, "list": [0] * (size // 9)}]),
}

COMPRESSIONS: dict[str, Callable[[bytes], bytes]] = {
    "identity": lambda body: body,
    "gzip": lambda body: gzip.compress(body, 1),
    "zstd": lambda body: zstandard.compress(body, 1),
}


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def sized(content: bytes) -> bytes:
    return varint(len(content)) + content


def json_lines(rows: Rows) -> bytes:
    lines = (json.dumps(row, separators=(",", ":")) + "\n" for row in rows.distinct)
    return "".join(lines).encode() * rows.repeats


def json_array(rows: Rows) -> bytes:
    return b"[" + json_lines(rows)[:-1].replace(b"\n", b",") + b"]"


def arrow_batch(rows: Rows) -> pa.RecordBatch:
    places = pa.py_buffer(struct.pack(f"<{len(rows.distinct)}i", *range(len(rows.distinct))))
    repeated = pa.py_buffer(places.to_pybytes() * rows.repeats)
    indices = pa.Array.from_buffers(pa.int32(), len(rows), [None, repeated])
    return pa.RecordBatch.from_pylist(rows.distinct, SCHEMA).take(indices)


def arrow_stream(rows: Rows, compression: str | None = None) -> bytes:
    sink, options = pa.BufferOutputStream(), pa.ipc.IpcWriteOptions(compression=compression)
    with pa.ipc.new_stream(sink, SCHEMA, options=options) as stream:
        stream.write_batch(arrow_batch(rows))
    return bytes(sink.getvalue())


def _field(number: int, value: int | bytes) -> bytes:
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + sized(value)


def protobuf_descriptor() -> str:
    """Of the message `Row`, which has a field for each column."""
    optional, repeated, int64, string = 1, 3, 3, 9
    kinds = [(optional, int64), (optional, string)] * 2 + [(repeated, int64)]
    fields = (
        _field(2, _field(1, name.encode()) + _field(3, n + 1) + _field(4, label) + _field(5, kind))
        for n, (name, (label, kind)) in enumerate(zip(SCHEMA.names, kinds, strict=True))
    )
    file = _field(1, b"row.proto") + _field(4, _field(1, b"Row") + b"".join(fields))
    return base64.b64encode(_field(1, file + _field(12, b"proto3"))).decode()


def protobuf(rows: Rows) -> bytes:
    def message(row: dict[str, Any]) -> bytes:
        text, zeros = row.get("text", "").encode(), bytes(len(row.get("list", [])))
        values = [row["w"], row["k"].encode(), row["p"], text, zeros]
        return sized(b"".join(_field(n + 1, value) for n, value in enumerate(values)))

    return b"".join(map(message, rows.distinct)) * rows.repeats


def row_format(rows: Rows) -> bytes:
    """See docs/row-format.md."""

    def encode(row: dict[str, Any]) -> bytes:
        present = 0b111 | ("text" in row) << 3 | ("list" in row) << 4
        out = struct.pack("<Bq", present, row["w"]) + sized(row["k"].encode())
        out += struct.pack("<q", row["p"])
        if "text" in row:
            out += sized(row["text"].encode())
        if count := len(row.get("list", [])):
            bitmap = ((1 << count) - 1).to_bytes((count + 7) // 8, "little")
            out += varint(count) + bitmap + bytes(8 * count)
        return out

    return b"".join(map(encode, rows.distinct)) * rows.repeats


# Each with its Content-Type.
FORMATS: dict[str, tuple[str, Callable[[Rows], bytes]]] = {
    "jsonl": ("application/x-ndjson", json_lines),
    "json": ("application/json", json_array),
    "typed": ("application/vnd.firth.typed-jsonl", json_lines),
    "protobuf": ("application/x-protobuf; delimited=true", protobuf),
    "arrow": ("application/vnd.apache.arrow.stream", arrow_stream),
    "arrow+lz4": ("application/vnd.apache.arrow.stream", lambda rows: arrow_stream(rows, "lz4")),
    "arrow+zstd": ("application/vnd.apache.arrow.stream", lambda rows: arrow_stream(rows, "zstd")),
}

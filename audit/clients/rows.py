"""The tables' columns, and rows that say which write they came from."""

import base64
import json
import random
import re
import time
import zlib
from dataclasses import dataclass, replace
from datetime import datetime
from typing import Any

import pyarrow as pa
from pyiceberg.transforms import BucketTransform
from pyiceberg.types import StringType

from audit.definition import CHANGING
from audit.record import Part, Row, SentRow, Try, Write

Values = dict[str, Any]

_COLUMNS = [
    ("robot", "string", pa.string()),
    ("tag", "string", pa.string()),
    ("n", "int", pa.int32()),
    ("reading", "int", pa.int32()),
    ("charge", "double", pa.float64()),
    ("label", "string", pa.string()),
    ("frame", "binary", pa.binary()),
]
ARROW_SCHEMA = pa.schema([(name, arrow) for name, _, arrow in _COLUMNS])
REQUIRED_ARROW_SCHEMA = ARROW_SCHEMA.set(0, ARROW_SCHEMA.field(0).with_nullable(False))
ICEBERG_SCHEMA: dict[str, Any] = {
    "type": "struct",
    "fields": [
        {"id": index + 1, "name": name, "type": kind, "required": name == "robot"}
        for index, (name, kind, _) in enumerate(_COLUMNS)
    ],
}
TIMESTAMP = {"id": len(_COLUMNS) + 1, "name": "ts", "type": "timestamptz", "required": False}
CHANGING_FIELDS = [
    {"id": len(_COLUMNS) + n, "name": name, "type": kind, "required": False}
    for n, (name, kind) in enumerate(
        [("fa", "float"), ("fb", "float"), ("fc", "float"), ("na", "int"), ("nb", "int")], 1
    )
]
RETENTION_SECONDS = 30
VISIT_SECONDS = 20
BY_N = {
    "spec-id": 0,
    "fields": [{"source-id": 3, "field-id": 1000, "name": "n", "transform": "identity"}],
}
_NOISE_BYTES = 4096
_RENAMED = re.compile(r"_v\d+$")


@dataclass(frozen=True)
class Table:
    name: str
    buckets: int
    partitioned: bool = False
    """By `n`, so that every share of several rows lies in several files."""
    dropped: bool = False
    """Now and then, and created again."""
    retention: bool = False
    """By one more column, `ts`."""
    doublings: int = 0
    reshaped: bool = False
    """It has more columns, which are changed at random, as is its partition spec."""
    followed: bool = False
    """Its history is kept for the whole run."""
    produced: bool = False
    """It takes JSON from Kafka's producers."""
    gateways: bool = False
    """Its writes have dozens of keys, and it keeps each key's latest row by `reading`."""
    rest: float = 0.02
    """The seconds between one writer's writes."""

    @property
    def bucket_counts(self) -> tuple[int, ...]:
        return tuple(self.buckets << step for step in range(self.doublings + 1))

    def bucket_of(self, robot: str) -> int | None:
        return BucketTransform(self.bucket_counts[-1]).transform(StringType())(robot)

    def draw_values(self, draw: random.Random, tag: str, frame: int) -> list[Values]:
        if not self.gateways:
            return make_values(draw, tag, draw_robots(draw), frame)
        robots = [f"robot-{draw.randrange(200)}" for _ in range(draw.randint(10, 40))]
        values = make_values(draw, tag, [*robots, visitor(time.monotonic())], frame)
        # A counter that mostly rises, with ties and nulls.
        counts = [None, *range(now := int(time.monotonic()) // 4, now + 4)]
        return [row | {"reading": draw.choice(counts)} for row in values]


@dataclass(frozen=True)
class Batch:
    """A write, with the values that it carries."""

    write: Write
    values: list[Values]

    def arrow(self) -> Any:
        more = [(k, pa.scalar(v).type) for k, v in self.values[0].items() if k in CHANGING]
        return pa.RecordBatch.from_pylist(self.values, pa.schema([*ARROW_SCHEMA, *more]))

    def body(self, media_type: str) -> bytes:
        if media_type == "application/json":
            return as_json(self.values)
        if media_type == "application/x-ndjson":
            return b"\n".join(map(as_json, self.values))
        batch, sink = self.arrow(), pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, batch.schema) as stream:
            stream.write_batch(batch)
        return bytes(sink.getvalue())

    def answer(self, node: str, sent: float, answered: float, body: dict[str, Any]) -> Try:
        """Reads the JSON that HTTP and Flight both answer with."""
        tag, echoed = self.write.tag, body.get("id")
        if error := body.get("error"):
            code, message = error["code"], error["message"]
            if error["retry"]:
                return Try(tag, node, sent, answered, "retry", (), code, message, echoed)
            return Try(tag, node, sent, answered, "refused", (), code, message, echoed)
        parts = tuple(Part(**part) for part in body["parts"])
        return Try(tag, node, sent, answered, "ack", parts, echoed_id=echoed)


def make_values(draw: random.Random, tag: str, robots: list[str], frame: int = 40) -> list[Values]:
    return [
        {
            "robot": robot,
            "tag": tag,
            "n": n,
            "reading": draw.randint(-(2**31), 2**31 - 1),
            "charge": draw.choice([None, 0.0, draw.random(), draw.uniform(-1e300, 1e300)]),
            "label": draw.choice([None, "", "dock", 'é"\\\n\x00🤖', str(draw.random())]),
            "frame": _frame(draw, draw.randint(0, frame)),
        }
        for n, robot in enumerate(robots)
    ]


def _frame(draw: random.Random, size: int) -> bytes:
    """A large one repeats itself, so that it costs a node far more than its writer and reader."""
    return draw.randbytes(min(size, _NOISE_BYTES)) * max(1, size // _NOISE_BYTES)


def visitor(at: float) -> str:
    """A robot that is in every gateway's write for a while, and then never again."""
    return f"visitor-{int(at // VISIT_SECONDS)}-of-the-depot"


def draw_robots(draw: random.Random) -> list[str]:
    """A key for each row of a write. A third of the writes have several, and one key is hot."""
    keys = [f"robot-{max(0, draw.randrange(-40, 200))}" for _ in range(draw.choice([1, 1, 4]))]
    return draw.choices(keys, k=draw.randint(1, 6))


def sent_rows(table: Table, values: list[Values]) -> list[SentRow]:
    return [SentRow(table.bucket_of(row["robot"]), digest(row)) for row in values]


def other_rows(draw: random.Random, table: Table, first: Batch, tag: str) -> Batch:
    """Under a used ID. They have all of its keys, one of them, or a key of their own."""
    robots = [row["robot"] for row in first.values]
    values = make_values(draw, tag, draw.choice([robots, robots[-1:], [f"robot-of-{tag}"]]))
    rows = sent_rows(table, values)
    return Batch(replace(first.write, tag=tag, kind="reused", rows=rows), values)


def read_rows(data: Any) -> list[Row]:
    return [
        Row(row["tag"], row["n"], digest(row), row.get("_bucket"), row.get("_offset"))
        for row in data.to_pylist()
    ]


def digest(row: Values) -> int:
    """The same under every schema: nulls are left out, and `label_v2` counts as `label`."""
    fixed = ((k, v) for k, v in row.items() if k[0] != "_" and k not in CHANGING)
    cells = [(_RENAMED.sub("", k), v) for k, v in fixed if v is not None]
    return zlib.crc32(repr(sorted((k, _brief(v)) for k, v in cells)).encode())


def _brief(value: object) -> object:
    if isinstance(value, bytes):
        return len(value), zlib.crc32(value)
    return value.isoformat() if isinstance(value, datetime) else value


def as_json(value: object) -> bytes:
    return json.dumps(value, default=lambda data: base64.b64encode(data).decode()).encode()

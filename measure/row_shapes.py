"""The writes that ways_in.py sends. Each shape has one size, which its docstring names."""

import base64
import json
import random
from abc import ABC, abstractmethod
from typing import Any

import pyarrow as pa

Row = dict[str, Any]

WORDS = [random.Random(n).randbytes(4).hex() for n in range(200)]
NUMBERS = ["x", "y", "speed", "battery", "motor_temp", "load_kg"]


def number() -> float:
    return round(random.uniform(0, 1000), 6)


def value_bytes(value: Any) -> int:
    if isinstance(value, dict):
        value = list(value.values())
    if isinstance(value, list):
        return sum(map(value_bytes, value))
    return len(value) if isinstance(value, str | bytes) else 8


class Shape(ABC):
    def __init__(self, size: int) -> None:
        self.size = size
        key = pa.field("robot", pa.string(), nullable=False)
        self.schema = pa.schema([key, ("ts", pa.timestamp("us")), *self.columns()])

    @abstractmethod
    def columns(self) -> list[tuple[str, pa.DataType]]: ...

    @abstractmethod
    def values(self) -> list[Row]: ...

    def rows(self, robot: str) -> list[Row]:
        start = 1_800_000_000_000_000
        return [{"robot": robot, "ts": start + n} | row for n, row in enumerate(self.values())]

    def bytes_each(self) -> int:
        return value_bytes(self.rows("robot-00000"))

    def batch(self, robot: str) -> pa.RecordBatch:
        return pa.RecordBatch.from_pylist(self.rows(robot), self.schema)

    def json_lines(self, robot: str) -> bytes:
        encoder = json.JSONEncoder(default=lambda binary: base64.b64encode(binary).decode())
        return "\n".join(map(encoder.encode, self.rows(robot))).encode()


class Events(Shape):
    """That many rows of 190 bytes."""

    def columns(self) -> list[tuple[str, pa.DataType]]:
        first = [("kind", pa.string()), ("route", pa.int64()), ("message", pa.string())]
        return first + [(name, pa.float64()) for name in NUMBERS]

    def values(self) -> list[Row]:
        return [
            {"kind": random.choice(WORDS[:40]), "route": random.getrandbits(40)}
            | {"message": " ".join(random.choices(WORDS, k=12))}
            | {name: number() for name in NUMBERS}
            for _ in range(self.size)
        ]


class Gateway(Events):
    """An event from each of that many robots."""

    def rows(self, robot: str) -> list[Row]:
        return [row | {"robot": f"{robot}-{n}"} for n, row in enumerate(super().rows(robot))]


class Sparse(Shape):
    """That many columns, and five rows that each fill 20 of them, in any order."""

    def columns(self) -> list[tuple[str, pa.DataType]]:
        return [(f"reading_{n}", pa.float64()) for n in range(self.size)]

    def values(self) -> list[Row]:
        names = self.schema.names[2:]
        return [{name: number() for name in random.sample(names, 20)} for _ in range(5)]


class Nested(Shape):
    """Five rows, each with a map and a list of that many structs, which hold a list."""

    def columns(self) -> list[tuple[str, pa.DataType]]:
        seen = pa.struct([("label", pa.string()), ("box", pa.list_(pa.float64()))])
        return [("tags", pa.map_(pa.string(), pa.string())), ("seen", pa.list_(seen))]

    def values(self) -> list[Row]:
        return [
            {
                "tags": {name: random.choice(WORDS) for name in WORDS[:4]},
                "seen": [
                    {"label": random.choice(WORDS), "box": [number() for _ in range(4)]}
                    for _ in range(self.size)
                ],
            }
            for _ in range(5)
        ]


class Large(Shape):
    """One row of that many kB, which do not compress."""

    def columns(self) -> list[tuple[str, pa.DataType]]:
        return [("payload", pa.binary())]

    def values(self) -> list[Row]:
        return [{"payload": random.randbytes(1000 * self.size)}]


SHAPES: dict[str, type[Events | Sparse | Nested | Large]] = {
    shape.__name__.lower(): shape for shape in (Events, Gateway, Sparse, Nested, Large)
}

"""A table that is changed at random, and a model of what its columns' names mean at each time."""

import itertools
import random
import struct
from dataclasses import dataclass
from typing import Any

from pyiceberg.table import Table
from pyiceberg.transforms import BucketTransform, IdentityTransform, TruncateTransform
from pyiceberg.types import DoubleType, FloatType, IntegerType, LongType

# A name's first letter tells its kind of value, and no column changes its kind.
NAMES = {"f": ["fa", "fb", "fc", "fd", "fe"], "n": ["na", "nb", "nc", "nd"]}
NARROW = {"f": FloatType(), "n": IntegerType()}
WIDE = {"f": DoubleType(), "n": LongType()}
TRANSFORMS: list[tuple[str, Any]] = [
    ("way", IdentityTransform()),
    ("seq", BucketTransform(3)),
    ("seq", TruncateTransform(50)),
]


def single(value: float) -> float:
    return float(struct.unpack("f", struct.pack("f", value))[0])


@dataclass(frozen=True)
class Definition:
    """The columns by their current names, and by all the names that the manual lets writers use."""

    current: dict[str, int]
    names: dict[str, int]
    narrow: frozenset[int]

    def rounds(self, name: str) -> bool:
        return name[0] == "f" and self.names.get(name) in self.narrow

    def stored(self, values: dict[str, Any]) -> dict[int, Any] | None:
        """What a row with these values must hold, by field ID, or None if it is to be refused."""
        row: dict[int, Any] = {}
        for name, value in values.items():
            column = self.names.get(name)
            if column is None or column in row:
                return None
            if column in self.narrow and isinstance(value, int) and value >= 2**31:
                return None
            row[column] = single(value) if self.rounds(name) else value
        return row


class ChangingTable:
    """`definitions` has each that may be in force, and `answered` the last one that surely was."""

    def __init__(self, table: Table, seed: int) -> None:
        self.table = table
        self.definitions: list[Definition] = []
        self.steps: list[str] = []
        self.answered = 0
        self._random = random.Random(seed)
        self._bearers: dict[str, set[int]] = {}
        self._partition_names = (f"p{n}" for n in itertools.count())
        self._expect(table.schema())

    def change(self, kind: str) -> None:
        if kind == "spec":
            self._change_spec()
        else:
            self._change_schema(kind)
        self.answered = len(self.definitions) - 1

    def _change_schema(self, kind: str) -> None:
        now = self.definitions[-1]
        family = self._random.choice("ffn")
        used = [name for name in NAMES[family] if name in now.current]
        free = [name for name in NAMES[family] if name not in now.current]
        narrow = [name for name in now.current if now.current[name] in now.narrow]
        pick = self._random.choice
        update = self.table.update_schema()
        if kind == "widen" and narrow:
            name = pick(narrow)
            update.update_column(name, WIDE[name[0]])
        elif kind == "swap" and len(used) > 1:
            one, other = self._random.sample(used, 2)
            name = f"{one} {other}"
            update.rename_column(one, other).rename_column(other, one)
        elif kind == "rename" and used and free:
            old, new = pick(used), pick(free)
            name = f"{old} {new}"
            update.rename_column(old, new)
        elif not free or (kind == "drop" and len(used) > 1):
            kind, name = "drop", pick(used)
            update.delete_column(name)
        else:
            earlier = [name for name in free if name in self._bearers]
            kind, name = "add", pick(earlier if kind == "add again" and earlier else free)
            update.add_column(name, NARROW[family])
        self.steps.append(f"{kind} {name}")
        self._expect(update._apply())
        update.commit()

    def _change_spec(self) -> None:
        self.steps.append("spec")
        self.definitions.append(self.definitions[-1])
        spec, schema = self.table.spec(), self.table.schema()
        had = [(schema.find_column_name(f.source_id), f.transform) for f in spec.fields]
        source, transform = self._random.choice([t for t in TRANSFORMS if t not in had])
        with self.table.update_spec() as update:
            for field in spec.fields:
                update.remove_field(field.name)
            update.add_field(source, transform, next(self._partition_names))

    def _expect(self, schema: Any) -> None:
        fields = [f for f in schema.fields if f.name in NAMES["f"] + NAMES["n"]]
        current = {f.name: f.field_id for f in fields}
        for name, column in current.items():
            self._bearers.setdefault(name, set()).add(column)
        former = {
            name: min(columns)
            for name, columns in self._bearers.items()
            if len(columns) == 1 and min(columns) in current.values()
        }
        narrow = frozenset(f.field_id for f in fields if f.field_type in NARROW.values())
        self.definitions.append(Definition(current, former | current, narrow))

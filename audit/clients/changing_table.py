"""A table that is changed at random, and a model of what its columns' names mean at each time."""

import itertools
import random
from typing import Any

from pyiceberg.table import Table
from pyiceberg.types import DoubleType, FloatType, IntegerType, LongType

from audit.definition import CHANGING, NAMES, Definition

KINDS = ["add", "drop", "add again", "rename", "swap", "widen", "spec"]
NARROW = {"f": FloatType(), "n": IntegerType()}
WIDE = {"f": DoubleType(), "n": LongType()}


class ChangingTable:
    """`definitions` has each that may be in force, and `answered` the last one that surely was."""

    def __init__(self, table: Table, seed: int, transforms: list[tuple[str, Any]]) -> None:
        self.table = table
        self.definitions: list[Definition] = []
        self.steps: list[str] = []
        self.answered = 0
        self._transforms = transforms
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

    def commit(self, update: Any) -> None:
        update.commit()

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
        self.commit(update)

    def _change_spec(self) -> None:
        self.steps.append("spec")
        self.definitions.append(self.definitions[-1])
        spec, schema = self.table.spec(), self.table.schema()
        had = [(schema.find_column_name(f.source_id), f.transform) for f in spec.fields]
        source, transform = self._random.choice([t for t in self._transforms if t not in had])
        update = self.table.update_spec()
        for field in spec.fields:
            update.remove_field(field.name)
        self.commit(update.add_field(source, transform, next(self._partition_names)))

    def _expect(self, schema: Any) -> None:
        fields = [f for f in schema.fields if f.name in CHANGING]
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

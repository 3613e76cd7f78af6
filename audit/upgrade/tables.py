"""The streaming tables, and their rows."""

import random
import uuid
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from typing import Any

from pyiceberg.table import Table

from audit.upgrade.ledger import Row

COLUMNS = (
    "uid string, ts timestamptz, reading int, label string, price decimal(9,2), unused string,"
    " path list<double>, counts map<string, int>, stop struct<name string, floor int>"
)
RENAMED = {"label": "note"}
FOREVER_MS = 100 * 365 * 86_400_000


@dataclass(frozen=True)
class Streaming:
    name: str
    key_type: str
    keys: Sequence[object]
    buckets: int
    early_upkeep: bool = True
    """Whether earlier releases merge its files and thin out its history."""
    partitioned: bool = False


EVENTS = Streaming("fleet.events", "string", [f"r{n}" for n in range(40)], 16, early_upkeep=False)
TRIPS = Streaming("fleet.trips", "long", range(-20, 20), 3, partitioned=True)
CELLS = Streaming(
    "fleet.cells", "uuid", [str(uuid.uuid5(uuid.NAMESPACE_OID, str(n))) for n in range(40)], 17
)
TABLES = [EVENTS, TRIPS, CELLS]


def make_row(key: object, uid: str, added_columns: Sequence[str]) -> Row:
    """A row as JSON. `uid` tells it from all others."""
    draw = random.Random(uid)
    n = draw.randrange(100)
    return {
        "robot": key,
        "uid": uid,
        "ts": f"2024-03-0{1 + n % 2}T12:00:00+00:00",
        "reading": n,
        "label": f"é{n}",
        "price": f"{n}.25",
        "path": [n + 0.5, None],
        "counts": {"z": n, "a": 1},
        "stop": {"name": "dock", "floor": n},
    } | dict.fromkeys(added_columns, n)


def scan(table: Table, tag: str | None = None) -> list[Row]:
    version = table.refs()[tag].snapshot_id if tag else None
    return list(table.scan(snapshot_id=version).to_arrow().to_pylist())


def values(row: Row) -> Row:
    """A row's own values, in one form for those that were sent and those that were read."""
    own = {RENAMED.get(k, k): v for k, v in row.items() if v is not None and not k.startswith("_")}
    return {name: _comparable(name, value) for name, value in own.items()}


def _comparable(column: str, value: Any) -> object:
    match column, value:
        case "robot", bytes():
            return str(uuid.UUID(bytes=value))
        case "robot", _:
            return str(value)
        case "ts", str():
            return datetime.fromisoformat(value)
        case "price", _:
            return Decimal(value)
        case "counts", _:
            return dict(value)
    return value

"""Keeps what is left of a source that can be read only once from passing for a whole part."""

import sys
import weakref
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import pyarrow as pa

from firth._errors import invalid
from firth._frames import as_arrow


@dataclass(slots=True)
class _Reading:
    """What one call has taken from its source."""

    first_row: int | None = None
    rows: int = 0


# The sources that have been read from, by identity.
_used: dict[int, object] = {}
# For each part whose write has not succeeded, the reading that went furthest.
_unfinished: dict[str, _Reading] = {}


class Source:
    """The data of one write. `counted` says that a node will check the number of its rows."""

    def __init__(self, data: Any, part: str, counted: bool) -> None:
        self._data = data
        self._part = part
        self.in_memory = all(
            hasattr(piece, "shape") for piece in (data if isinstance(data, Sequence) else [data])
        )
        self._checked = not counted
        self._used = not self.in_memory and id(data) in _used
        self._iterator = isinstance(data, Iterator | pa.RecordBatchReader)
        if self._iterator:
            _require_unused(data)
            pyspark = sys.modules.get("pyspark")
            if not counted and pyspark and pyspark.TaskContext.get():
                raise invalid(
                    "When Spark stops a task, its input ends as if it were complete."
                    " Give expected_rows"
                )

    def tables(self, target: pa.Schema) -> Iterator[pa.Table]:
        """Fails unless they start as those of a failed write of the part did, and go as far."""
        earlier, reading = _unfinished.get(self._part, _Reading()), _Reading()
        if self._iterator:
            _note_use(self._data)
        for table in _tables(self._data, target):
            if len(table) and not reading.rows:
                if not self.in_memory:
                    _note_use(self._data)
                reading.first_row = _first_row(table)
                self._require(earlier.first_row in (None, reading.first_row))
            reading.rows += len(table)
            # A frame or a list loses nothing by being read, but may be the rest of what does.
            if reading.rows > earlier.rows and not self.in_memory:
                _unfinished[self._part] = reading
            yield table
        self._require(reading.rows >= max(earlier.rows, 1 if self._used else 0))

    def part_is_won(self) -> None:
        _unfinished.pop(self._part, None)
        # What takes no weak reference must not keep its rows alive.
        if _used.get(id(self._data)) is self._data:
            del _used[id(self._data)]

    def _require(self, whole: bool) -> None:
        if self._checked and not whole:
            raise invalid(
                "This source does not give the rows that an earlier write read, so it may be"
                " partly used up. Read it from its start. If it has changed, give expected_rows"
            )


def _tables(data: Any, target: pa.Schema) -> Iterator[pa.Table]:
    whole = None if isinstance(data, pa.RecordBatchReader) else as_arrow(data, target)
    for piece in data if whole is None else [whole]:
        if isinstance(piece, pa.RecordBatchReader):
            _require_unused(piece)
            _note_use(piece)
        table = as_arrow(piece, target)
        if table is None:
            raise invalid(f"Expected an Arrow table or a frame, not {type(piece).__name__}")
        yield table


def _first_row(table: pa.Table) -> int:
    """A hash of its text, in which NaN equals itself, and which every value has."""
    return hash(tuple(str(column.combine_chunks()) for column in table.slice(0, 1).columns))


def _require_unused(iterator: object) -> None:
    if id(iterator) in _used:
        raise invalid("Another write has taken rows from this iterator. Give a new one")


def _note_use(data: object) -> None:
    key = id(data)
    try:
        _used[key] = weakref.ref(data, lambda _: _used.pop(key, None))
    except TypeError:
        _used[key] = data

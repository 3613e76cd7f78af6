"""Turns frames and Arrow data into Arrow tables, with the types that they already have."""

import datetime
import numbers
import sys
from collections.abc import Iterable
from typing import Any, Protocol

import pyarrow as pa

from firth._errors import invalid


class ArrowStream(Protocol):
    """An Arrow table or batch, or a pandas or Polars frame."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


def as_arrow(rows: Any) -> pa.Table | None:
    """The rows, perhaps in the caller's own memory, or None if they are plain Python."""
    if _is_frame_of("pandas", rows):
        return _from_pandas(rows)
    if _is_frame_of("polars", rows):
        for name, kind in rows.schema.items():
            # Its Arrow form would be the objects' addresses.
            if kind.is_object():
                raise invalid(f"Column '{name}' holds Python objects. Give it a Polars type")
        # Its own strings are views, and a slice of those would carry the whole frame's text.
        return rows.to_arrow()
    if isinstance(rows, pa.Table):
        return rows
    if isinstance(rows, pa.RecordBatch):
        return pa.Table.from_batches([rows])
    return pa.table(rows) if hasattr(rows, "__arrow_c_stream__") else None


def _is_frame_of(library: str, rows: object) -> bool:
    # Another thread may be half way through importing the library.
    return isinstance(rows, getattr(sys.modules.get(library), "DataFrame", ()))


def _from_pandas(frame: Any) -> pa.Table:
    # An index that has a name is data, as after set_index. Any other only numbers the rows.
    named = [name for name in frame.index.names if name and name not in frame.columns]
    frame = frame.reset_index(named) if named else frame
    if frame.columns.has_duplicates:
        raise invalid(f"Column '{frame.columns[frame.columns.duplicated()][0]}' is given twice")
    return pa.table({str(name): _column(str(name), values) for name, values in frame.items()})


def _column(name: str, values: Any) -> pa.Array:
    try:
        if str(values.dtype).startswith("period"):
            raise invalid(f"Column '{name}' holds periods. Make them times, as to_timestamp() does")
        if values.dtype == "category":
            _Objects(name, values.cat.categories.astype(object))
        elif values.dtype == object:
            cells = values.to_numpy(copy=True)
            cells[values.isna().to_numpy()] = None
            # pandas marks a missing cell with NaN. Among the numbers inside a cell, it is a value.
            return pa.array(cells, from_pandas=not _Objects(name, cells).has_nan)
        return pa.array(values, from_pandas=True)
    except (pa.ArrowException, ValueError, OverflowError) as error:
        raise invalid(f"Column '{name}' has no Arrow form: {error}") from error


class _Objects:
    """Checks a column of Python objects. pyarrow takes its type from the first, and bends the rest.

    It would cut a datetime to a date, drop a zone, and take a number for a time.
    """

    def __init__(self, column: str, cells: Iterable[Any]) -> None:
        self._kinds: dict[str, str] = {}
        self._with_nan: set[str] = set()
        for cell in cells:
            self._see(column, cell)
        self.has_nan = any(self._kinds.get(path, "numbers") == "numbers" for path in self._with_nan)

    def _see(self, path: str, value: Any) -> None:
        if isinstance(value, dict):
            for name, item in value.items():
                self._see(f"{path}.{name}", item)
        elif isinstance(value, list | tuple | set) or getattr(value, "ndim", 0) > 0:
            # An array's items are all alike, unless they are objects.
            alike = getattr(getattr(value, "dtype", None), "kind", "O") != "O"
            if alike and (value != value).any():
                self._with_nan.add(f"{path}.element")
            for item in value[:1] if alike else value:
                self._see(f"{path}.element", item)
        elif isinstance(value, numbers.Real) and value != value:
            self._with_nan.add(path)
        elif (kind := _kind(path, value)) and self._kinds.setdefault(path, kind) != kind:
            raise invalid(f"Column '{path}' holds both {self._kinds[path]} and {kind}")


def _kind(path: str, value: Any) -> str | None:
    if value is None or type(value).__name__ in ("NAType", "NaTType"):
        return None
    if isinstance(value, datetime.datetime):
        if not datetime.MINYEAR <= value.year <= datetime.MAXYEAR:
            raise invalid(f"Column '{path}': the year {value.year} is out of range")
        return f"datetimes {'with' if value.tzinfo else 'without'} a time zone"
    if isinstance(value, datetime.time) and value.tzinfo:
        raise invalid(f"Column '{path}': expected a time without a time zone")
    return next((name for kind, name in _KINDS if isinstance(value, kind)), type(value).__name__)


_KINDS: list[tuple[Any, str]] = [
    (str | bytes | bytearray | memoryview, "strings"),
    (bool, "bool"),
    (numbers.Number, "numbers"),
    (datetime.date, "dates"),
]

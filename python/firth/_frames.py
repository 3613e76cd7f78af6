"""Turns frames and Arrow data into Arrow tables, with the types that they already have."""

import datetime
import numbers
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Protocol

import pyarrow as pa

from firth import _gaps
from firth._errors import invalid
from firth._schemas import former_names

_PERIOD = "pandas.period"


class ArrowStream(Protocol):
    """An Arrow table or batch, or a pandas or Polars frame."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


def as_arrow(rows: Any, target: pa.Schema, may_defer: bool = False) -> pa.Table | None:
    """The rows, perhaps in the caller's own memory, or None if they are plain Python.

    The target's types only tell where a NaN inside a pandas cell stands for a missing value.
    With `may_defer`, that is left to `with_gaps_decided` wherever the target has no type.
    """
    if _is_frame_of("pandas", rows):
        table = _from_pandas(rows, types_by_path(target), may_defer)
    elif (table := _from_arrow(rows)) is None:
        return None
    _require_no_range_index(table)
    _require_no_periods(table.schema)
    return table


def with_gaps_decided(
    rows: pa.Table | list[Any], target_for: Callable[[set[str]], pa.Schema]
) -> pa.Table | list[Any]:
    """Finishes what `as_arrow` has deferred. `target_for` gets the paths whose types matter."""
    if isinstance(rows, list) or not _gaps.has_undecided(rows):
        return rows
    types = types_by_path(target_for(_gaps.undecided_among(types_by_path(rows.schema))))
    return pa.table(
        {
            name: _gaps.decided(rows[name].combine_chunks(), name, types)
            for name in rows.column_names
        }
    )


def types_by_path(schema: pa.Schema) -> dict[str, pa.DataType]:
    return dict(_types(schema))


def _require_no_periods(schema: pa.Schema) -> None:
    # Walking the fields costs several times as much as this search.
    if _PERIOD.encode() not in schema.serialize().to_pybytes():
        return
    for path, kind in _types(schema):
        if getattr(kind, "extension_name", None) == _PERIOD:
            raise invalid(f"Column '{path}' holds periods. Make them times, as to_timestamp() does")


def _types(fields: Iterable[pa.Field], prefix: str = "") -> Iterator[tuple[str, pa.DataType]]:
    """The type at each path, at any depth, and also by former names."""
    for field in fields:
        kind = field.type.value_type if pa.types.is_dictionary(field.type) else field.type
        children = [kind.field(n) for n in range(kind.num_fields)]
        if not pa.types.is_struct(kind):
            children = [child.with_name("element") for child in children]
        for name in field.name, *former_names(field):
            yield prefix + name, kind
            yield from _types(children, f"{prefix}{name}.")


def _from_arrow(rows: Any) -> pa.Table | None:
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


def _from_pandas(frame: Any, types: dict[str, pa.DataType], may_defer: bool) -> pa.Table:
    frame = _with_index_as_columns(frame)
    columns: dict[str, pa.Array] = {}
    for label, values in frame.items():
        if (name := str(label)) in columns:
            raise invalid(f"Column '{name}' is given twice")
        columns[name] = _column(name, values, types, may_defer)
    return pa.table(columns)


def _with_index_as_columns(frame: Any) -> Any:
    """An index that has a name is data, as after set_index. Only row numbers are left out."""
    names = list(frame.index.names)
    kept = []
    for position, name in enumerate(names):
        if name is not None and name not in frame.columns:
            kept.append(position)
            continue
        level = frame.index.get_level_values(position)
        numbers_rows = name is None and names.count(None) == 1 and level.inferred_type == "integer"
        if len(level) and not numbers_rows and not _is_a_column(level, frame):
            problem = "has no name" if name is None else f"differs from its column '{name}'"
            raise invalid(
                f"The frame's index {problem}, and its values would be lost. Give it a name of its"
                " own with rename_axis(), or leave it out with reset_index(drop=True)"
            )
    return frame.reset_index(kept) if kept else frame


def _is_a_column(level: Any, frame: Any) -> bool:
    return any(level.to_series(index=frame.index).equals(values) for _, values in frame.items())


def _require_no_range_index(table: pa.Table) -> None:
    """from_pandas keeps an evenly spaced index in the schema's metadata, and in no column."""
    for index in (table.schema.pandas_metadata or {}).get("index_columns", []):
        name = index.get("name") if isinstance(index, dict) else None
        if name is None or str(name) in table.column_names:
            continue
        # A range of another length was left by the frame that these rows were picked from.
        if 0 < len(table) == len(range(index["start"], index["stop"], index["step"])):
            raise invalid(
                f"The pandas index '{name}' is only in the table's metadata, and would be lost."
                " Give from_pandas preserve_index=True, or False to leave it out"
            )


def _column(name: str, values: Any, types: dict[str, pa.DataType], may_defer: bool) -> pa.Array:
    try:
        if values.dtype == "category":
            _Objects(name, values.cat.categories.astype(object), types)
        elif values.dtype == object:
            cells = values.to_numpy(copy=True)
            cells[values.isna().to_numpy()] = None
            return _Objects(name, cells, types).to_arrow(may_defer)
        return pa.array(values, from_pandas=True)
    except (pa.ArrowException, ValueError, OverflowError) as error:
        raise invalid(f"Column '{name}' has no Arrow form: {error}") from error


class _Objects:
    """Checks a column of Python objects. pyarrow takes its type from the first, and bends the rest.

    It would cut a datetime to a date, drop a zone, and take a number for a time.
    """

    def __init__(self, column: str, cells: Iterable[Any], types: dict[str, pa.DataType]) -> None:
        self._column = column
        self._cells = cells
        self._types = types
        self._kinds: dict[str, str] = {}
        self._with_nan: set[str] = set()
        self._numbers: dict[str, set[type]] = defaultdict(set)
        self._has_masks = False
        self._containers: set[str] = set()
        self._deferred: set[str] = set()
        for cell in cells:
            self._see(column, cell)
        self._misread = {path for path, kinds in self._numbers.items() if _is_misread(kinds)}

    def to_arrow(self, may_defer: bool) -> pa.Array:
        if may_defer:
            unknown = self._with_nan - self._types.keys()
            self._deferred = {path for path in unknown if not self._nan_is_missing(path)}
        if self._with_nan or self._has_masks or self._misread:
            return pa.array([self._plain(self._column, cell) for cell in self._cells])
        return pa.array(self._cells, from_pandas=True)

    def _nan_is_missing(self, path: str) -> bool:
        """pandas marks a missing value with NaN. Among floats inside a cell, it is a value."""
        if path in self._types:
            return not pa.types.is_floating(self._types[path])
        return path in self._containers or self._kinds.get(path, "numbers") != "numbers"

    def _plain(self, path: str, value: Any) -> Any:
        """The value with None for whatever is missing, and no number that pyarrow would bend."""
        if isinstance(value, dict):
            return {name: self._plain(f"{path}.{name}", item) for name, item in value.items()}
        if _is_list(value):
            items = [self._plain(f"{path}.element", item) for item in value]
            return tuple(items) if isinstance(value, tuple) else items
        if _is_missing(value) or (_is_nan(value) and self._nan_is_missing(path)):
            return None
        value = _builtin(path, value) if path in self._misread else value
        if path in self._deferred:
            return _gaps.undecided(None if _is_nan(value) else value, bool(_is_nan(value)))
        return value

    def _see(self, path: str, value: Any) -> None:
        masked = isinstance(value, getattr(sys.modules.get("numpy.ma"), "MaskedArray", ()))
        self._has_masks |= masked
        if _is_number(value):
            self._numbers[path].add(type(value))
        if isinstance(value, dict):
            self._containers.add(path)
            for name, item in value.items():
                if not isinstance(name, str):
                    raise invalid(f"Column '{path}': the key {name!r} is not a str")
                self._see(f"{path}.{name}", item)
        elif _is_list(value):
            self._containers.add(path)
            # An array's items are all alike, unless they are objects.
            alike = not masked and getattr(getattr(value, "dtype", None), "kind", "O") != "O"
            if alike and (value != value).any():
                self._with_nan.add(f"{path}.element")
            for item in value[:1] if alike else value:
                self._see(f"{path}.element", item)
        elif _is_nan(value):
            self._with_nan.add(path)
        elif (kind := _kind(path, value)) and self._kinds.setdefault(path, kind) != kind:
            raise invalid(f"Column '{path}' holds both {self._kinds[path]} and {kind}")


def _is_list(value: Any) -> bool:
    return isinstance(value, list | tuple | set) or getattr(value, "ndim", 0) > 0


def _is_number(value: Any) -> bool:
    return isinstance(value, numbers.Real) and not (isinstance(value, bool) or _is_duration(value))


def _is_duration(value: Any) -> bool:
    """numpy counts its durations among the integers."""
    return type(value).__name__ == "timedelta64"


def _is_nan(value: Any) -> bool:
    return isinstance(value, numbers.Real) and value != value


def _is_misread(kinds: set[type]) -> bool:
    """Whether pyarrow may wrap or cut numbers of these types when they come together."""
    has_floats = not all(issubclass(kind, numbers.Integral) for kind in kinds)
    return has_floats and len(kinds) > 1 and not kinds <= {int, float}


def _builtin(path: str, number: Any) -> Any:
    if not _is_number(number):
        return number
    if isinstance(number, numbers.Integral):
        return int(number)
    if float(number) != number and not _is_nan(number):
        raise invalid(f"Column '{path}': {number!s} does not fit a double")
    return float(number)


def _is_missing(value: Any) -> bool:
    return value is None or type(value).__name__ in ("NAType", "NaTType", "MaskedConstant")


def _kind(path: str, value: Any) -> str | None:
    if _is_missing(value):
        return None
    if isinstance(value, datetime.datetime):
        if not datetime.MINYEAR <= value.year <= datetime.MAXYEAR:
            raise invalid(f"Column '{path}': the year {value.year} is out of range")
        return f"datetimes {'with' if value.tzinfo else 'without'} a time zone"
    if isinstance(value, datetime.time) and value.tzinfo:
        raise invalid(f"Column '{path}': expected a time without a time zone")
    if (
        type(value).__name__ == "datetime64"
        and sys.modules["numpy"].datetime_data(value.dtype)[1] > 1
    ):
        raise invalid(f"Column '{path}': {value.dtype} needs a plain unit, such as ms")
    if _is_duration(value):
        return "durations"
    return next((name for kind, name in _KINDS if isinstance(value, kind)), type(value).__name__)


_KINDS: list[tuple[Any, str]] = [
    (str | bytes | bytearray | memoryview, "strings"),
    (bool, "bool"),
    (numbers.Number, "numbers"),
    (datetime.date, "dates"),
]

"""Turns dicts into Arrow batches."""

import array
import datetime
import decimal
import math
import numbers
import pickle
import uuid
from collections.abc import Callable, Iterable, Mapping
from itertools import chain
from typing import Any, TypeAlias

import pyarrow as pa

from firth._errors import FirthError, invalid
from firth._exact import are_standard, column_of, fit_as_they_are, names_held_exactly
from firth._frames import ArrowStream
from firth._json import is_pairs
from firth._schemas import former_names

Rows: TypeAlias = ArrowStream | Mapping[str, Any] | Iterable[Mapping[str, Any]]

_Cleaner: TypeAlias = Callable[[Any], Any]

# So few nulls cost less than the new schema that a stream needs for other columns.
_CHEAP_NULLS = 4096


class _MisfitError(Exception):
    def __init__(self, problem: str, path: str = "") -> None:
        self.problem = problem
        self.path = path


class _StandardRows(list[Any]):
    """Rows that have only the standard library's own types. They may be the caller's objects."""


def listed(rows: Any) -> list[Any]:
    """Rows that can be read again. An iterator is read once, and may yield one dict often."""
    rows = [rows] if isinstance(rows, Mapping) else rows
    if type(rows) is list and are_standard(rows):
        return _StandardRows(rows)
    return [_copy(row) for row in rows]


def rounded_as_json(rows: list[Any]) -> list[Any]:
    """A copy of kept rows whose fractions go to the `float` that is nearest to their text."""
    return [_copy(row, _Accepted, _Text) for row in rows]


def _copy(
    value: Any, mapping: Callable[[Any], Any] = dict, fraction: type[float] | None = None
) -> Any:
    if value is None or isinstance(value, str | int | float | bytes):
        return fraction(value) if fraction and isinstance(value, float) else value
    if isinstance(value, Mapping):
        return mapping({name: _copy(item, mapping, fraction) for name, item in value.items()})
    if isinstance(value, bytearray | memoryview):
        return bytes(value)
    if isinstance(value, tuple):
        return tuple(_copy(item, mapping, fraction) for item in value)
    # A frame would give the names of its columns.
    is_list = isinstance(value, Iterable) and not hasattr(value, "columns")
    return [_copy(item, mapping, fraction) for item in value] if is_list else value


class _Text(float):
    """Stands for its shortest text, which may lie to one side of a tie between two floats."""


class _Accepted(dict[Any, Any]):
    """A dict that has fitted the table once. It may have None for a column dropped since."""


class KeptDicts:
    """A write's dicts, for converting again if the table changes before it is answered."""

    def __init__(self, rows: list[Any], converted: pa.Table | None = None) -> None:
        self._rows: pa.Table | bytes | list[Any]
        if converted is not None and (names := names_held_exactly(rows, converted.schema)):
            self._rows = columns = converted.select(names)
            self.size: int = columns.get_total_buffer_size()
            return
        try:
            # As objects they would take ten times the memory.
            self._rows = pickle.dumps(rows)
            self.size = len(self._rows)
            if not isinstance(rows, _StandardRows):
                pickle.loads(self._rows)
        except Exception:
            # A value's own class may fail either way, with any error.
            self._rows = [_copy(row) for row in rows]
            self.size = 0

    def rows(self) -> list[Any]:
        kept = pickle.loads(self._rows) if isinstance(self._rows, bytes) else self._rows
        rows = kept if isinstance(kept, list) else kept.to_pylist()
        return [_copy(row, _Accepted) for row in rows]


class DictConverter:
    """Converts dicts for one schema.

    pyarrow alone would drop unknown keys, cut 1.5 to 1 and take a local time for UTC.
    """

    def __init__(
        self, schema: pa.Schema, revision: int = 0, checksum: int = 0, key: str | None = None
    ) -> None:
        self.schema = schema
        self.revision = revision
        self.checksum = checksum
        fields = [field.with_nullable(False) if field.name == key else field for field in schema]
        self._clean = _struct(fields)
        self._columns = [_Column(field) for field in fields]
        self._names = frozenset(schema.names)

    def convert(self, rows: list[Any]) -> pa.Table:
        """Its result may lack optional columns that no row names."""
        return self._by_column(rows) or pa.Table.from_arrays(self._by_row(rows), schema=self.schema)

    def _by_column(self, rows: list[Any]) -> pa.Table | None:
        """The fast way. It leaves other mappings, former names and the wording of refusals."""
        if set(map(type, rows)) != {dict}:
            return None
        named = set(chain.from_iterable(rows))
        if not named <= self._names:
            return None
        columns, schema = self._columns, self.schema
        if named and len(rows) * (len(columns) - len(named)) > _CHEAP_NULLS:
            columns = [column for column in columns if column.name in named or column.is_required]
            schema = pa.schema([schema.field(column.name) for column in columns])
        try:
            arrays = [column.to_arrow(column.take_from(rows)) for column in columns]
            return pa.Table.from_arrays(arrays, schema=schema)
        except (_MisfitError, FirthError):
            return None

    def _by_row(self, rows: list[Any]) -> list[pa.Array]:
        cleaned = []
        for number, row in enumerate(rows, 1):
            try:
                cleaned.append(self._clean(row))
            except _MisfitError as misfit:
                column = f", column '{misfit.path}'" if misfit.path else ""
                raise invalid(f"Row {number}{column}: {misfit.problem}") from None
        return [column.to_arrow(column_of(cleaned, column.name)) for column in self._columns]


class _Column:
    def __init__(self, field: pa.Field) -> None:
        self.name = field.name
        self.is_required = not field.nullable
        self._type = field.type
        self._built_as = _without_uuids(field).type
        self._fit = fit_as_they_are(field)
        self._clean = _field(field, field.name)

    def take_from(self, rows: list[dict[Any, Any]]) -> list[Any]:
        values = column_of(rows, self.name)
        return values if self._fit(values) else list(map(self._clean, values))

    def to_arrow(self, values: list[Any]) -> pa.Array:
        failures = (pa.ArrowException, OverflowError, UnicodeError)
        try:
            built = pa.array(values, self._built_as)
            return built if self._built_as == self._type else built.cast(self._type)
        except failures:
            for number, value in enumerate(values, 1):
                try:
                    pa.array([value], self._built_as)
                except failures as error:
                    raise invalid(f"Row {number}, column '{self.name}': {error}") from error
            raise


def _without_uuids(field: pa.Field) -> pa.Field:
    """pyarrow cannot build its UUID type inside another."""
    kind = field.type
    if pa.types.is_struct(kind):
        return field.with_type(pa.struct(map(_without_uuids, kind)))
    if pa.types.is_map(kind):
        return field.with_type(pa.map_(*map(_without_uuids, (kind.key_field, kind.item_field))))
    if pa.types.is_list(kind):
        return field.with_type(pa.list_(_without_uuids(kind.value_field)))
    return field.with_type(kind.storage_type) if kind == pa.uuid() else field


def _field(field: pa.Field, name: str) -> _Cleaner:
    clean, nullable = _cleaner(field.type), field.nullable

    def clean_field(value: Any) -> Any:
        if value is None:
            if nullable:
                return None
            raise _MisfitError("a value is required", name)
        try:
            return clean(value)
        except _MisfitError as misfit:
            misfit.path = f"{name}.{misfit.path}" if misfit.path else name
            raise

    return clean_field


def _struct(fields: list[pa.Field]) -> _Cleaner:
    cleaners = {field.name: _field(field, field.name) for field in fields}
    current = {name: field.name for field in fields for name in [field.name, *former_names(field)]}

    def renamed(value: Mapping[Any, Any]) -> dict[str, Any]:
        found = {}
        for name, item in value.items():
            if name not in current:
                if item is None and isinstance(value, _Accepted):
                    continue
                raise _MisfitError("there is no such column", str(name))
            if current[name] in found:
                raise _MisfitError("it is given twice", current[name])
            found[current[name]] = item
        return found

    def clean(value: Any) -> Any:
        if not _require(value, Mapping, "a dict").keys() <= cleaners.keys():
            value = renamed(value)
        return {name: cleaner(value.get(name)) for name, cleaner in cleaners.items()}

    return clean


def _cleaner(kind: pa.DataType) -> _Cleaner:
    if pa.types.is_struct(kind):
        return _struct(list(kind))
    if pa.types.is_map(kind):
        key, item = _field(kind.key_field, "key"), _field(kind.item_field, "value")
        return lambda value: _distinct([(key(k), item(v)) for k, v in _entries(value)])
    if pa.types.is_list(kind):
        element = _field(kind.value_field, "element")
        return lambda value: [element(item) for item in _items(value)]
    if pa.types.is_timestamp(kind):
        return lambda value: _timestamp(value, zoned=kind.tz is not None)
    if pa.types.is_time(kind):
        return _time
    if pa.types.is_floating(kind):
        return _single if kind == pa.float32() else _double
    if pa.types.is_decimal(kind):
        return _decimal(kind)
    if kind == pa.uuid():
        return lambda value: _require(value, uuid.UUID, "a UUID").bytes
    for matches, accepted, refused, expected in _SCALARS:
        if matches(kind):
            return _scalar(accepted, refused, expected)
    return lambda value: value


_SCALARS: list[tuple[Callable[[pa.DataType], bool], Any, Any, str]] = [
    (pa.types.is_integer, (int, numbers.Integral), bool, "an int"),
    (pa.types.is_string, str, (), "a str"),
    (pa.types.is_binary, bytes, (), "bytes"),
    (pa.types.is_fixed_size_binary, bytes, (), "bytes"),
    (pa.types.is_date, datetime.date, datetime.datetime, "a date"),
]


def _scalar(accepted: Any, refused: Any, expected: str) -> _Cleaner:
    def clean(value: Any) -> Any:
        if isinstance(value, accepted) and not isinstance(value, refused):
            return value
        raise _wrong_type(value, expected)

    return clean


def _decimal(kind: pa.Decimal128Type) -> _Cleaner:
    """pyarrow gives 0 for a Decimal that it has to shorten by over 38 digits."""
    check = _scalar((decimal.Decimal, int), bool, "a Decimal")
    exact = decimal.Context(kind.precision, traps=[decimal.Inexact, decimal.InvalidOperation])
    unit = decimal.Decimal(f"1e{-kind.scale}")

    def clean(value: Any) -> Any:
        try:
            return exact.quantize(check(value), unit)
        except decimal.DecimalException:
            problem = f"{value} does not fit decimal({kind.precision}, {kind.scale})"
            raise _MisfitError(problem) from None

    return clean


def _double(value: Any) -> float:
    """pyarrow takes numpy's largest integers for negative ones."""
    if type(value) is float:
        return value
    if isinstance(value, bool) or not isinstance(value, numbers.Real):
        raise _wrong_type(value, "a float")
    exact = int(value) if isinstance(value, numbers.Integral) else value
    try:
        if (double := float(exact)) == exact or value != value:
            return double
    except OverflowError:
        pass
    raise _MisfitError("the number does not fit a double")


def _single(value: Any) -> float:
    """A fraction goes to the nearest float, if that is not zero. An integer keeps every digit."""
    double = _double(value)
    nearest = array.array("f", [double])[0]
    must_equal = isinstance(value, numbers.Integral) or nearest == 0 or math.isinf(nearest)
    if must_equal and nearest != double:
        raise _MisfitError(f"{value} does not fit a float")
    if isinstance(value, _Text) and math.isfinite(double):
        other = 2 * double - nearest
        text, tie = decimal.Decimal(repr(double)), decimal.Decimal.from_float(double)
        if array.array("f", [other])[0] == other and text != tie:
            return max(nearest, other) if text > tie else min(nearest, other)
    return double


def _time(value: Any) -> Any:
    if _require(value, datetime.time, "a time").tzinfo is not None:
        raise _MisfitError("expected a time without a time zone")
    return value


def _timestamp(value: Any, zoned: bool) -> Any:
    if value != value:  # pandas' NaT, which passes for a datetime
        raise _MisfitError("expected a datetime or None, not NaT")
    if (_require(value, datetime.datetime, "a datetime").tzinfo is not None) != zoned:
        raise _MisfitError(f"expected a datetime {'with' if zoned else 'without'} a time zone")
    if not datetime.MINYEAR <= value.year <= datetime.MAXYEAR:  # Only pandas' Timestamp can be.
        raise _MisfitError(f"the year {value.year} is out of range")
    return value


def _items(value: object) -> Iterable[Any]:
    if not isinstance(value, list | tuple):
        raise _wrong_type(value, "a list")
    return value


def _entries(value: Any) -> Iterable[Any]:
    """A map is a dict, or the list of pairs that pyarrow gives."""
    if is_pairs(value):
        return value
    return list(_require(value, Mapping, "a dict").items())


def _distinct(entries: list[tuple[Any, Any]]) -> list[tuple[Any, Any]]:
    if len({repr(key) for key, _ in entries}) < len(entries):
        raise _MisfitError("a key is given twice")
    return entries


def _require(value: Any, accepted: Any, expected: str) -> Any:
    if not isinstance(value, accepted):
        raise _wrong_type(value, expected)
    return value


def _wrong_type(value: Any, expected: str) -> _MisfitError:
    return _MisfitError(f"expected {expected}, not {type(value).__name__}")

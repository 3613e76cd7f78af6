"""Checks many Python values at once, with loops that run in C.

Each check only recognises the usual case. If it says no, the values are looked at one by one.
"""

import array
import datetime
import decimal
import math
import uuid
import zoneinfo
from collections.abc import Callable, Iterable
from itertools import chain, repeat
from operator import attrgetter, is_
from types import NoneType
from typing import Any, TypeAlias

import pyarrow as pa

Check: TypeAlias = Callable[[list[Any]], bool]

_IMMUTABLE = frozenset(
    (NoneType, bool, int, float, str, bytes, datetime.date, decimal.Decimal, uuid.UUID)
)
_STANDARD = _IMMUTABLE | {dict, list, tuple, datetime.datetime}
_STANDARD_ZONES = frozenset((NoneType, datetime.timezone, zoneinfo.ZoneInfo))
# pyarrow either stores a value of this very type as it is, or raises an error.
_OWN_TYPES: dict[int, type] = {
    pa.bool_().id: bool,
    pa.int32().id: int,
    pa.int64().id: int,
    pa.float64().id: float,
    pa.string().id: str,
    pa.binary().id: bytes,
    pa.date32().id: datetime.date,
}
# Values that contain themselves multiply at every level.
_MOST_DEPTH = 5
_zone_of = attrgetter("tzinfo")


def are_standard(values: list[Any], depth: int = 0) -> bool:
    """Whether they have only the standard library's own types, and so does all inside them."""
    types = set(map(type, values))
    if not types <= _STANDARD or depth == _MOST_DEPTH:
        return False
    if not _zone_types(_of_type(datetime.datetime, values, types)) <= _STANDARD_ZONES:
        return False
    dicts = _of_type(dict, values, types)
    if not _IMMUTABLE.issuperset(map(type, chain.from_iterable(dicts))):
        return False
    containers = chain(
        map(dict.values, dicts), _of_type(list, values, types), _of_type(tuple, values, types)
    )
    inner = list(chain.from_iterable(containers))
    return not inner or are_standard(inner, depth + 1)


def column_of(dicts: Iterable[dict[Any, Any]], name: str) -> list[Any]:
    return list(map(dict.get, dicts, repeat(name)))


def names_held_exactly(rows: list[dict[Any, Any]], schema: pa.Schema) -> list[str]:
    """The keys of some converted rows, if those columns give the same dicts back. Else none."""
    names = list(rows[0])
    if set(map(len, rows)) != {len(set(chain.from_iterable(rows)))}:
        return []
    for name in names:
        if type(name) is not str or (index := schema.get_field_index(name)) < 0:
            return []
        kind, values = schema.field(index).type, column_of(rows, name)
        own_type = datetime.datetime if pa.types.is_timestamp(kind) else _OWN_TYPES.get(kind.id)
        types = set(map(type, values))
        if not types <= {own_type, NoneType}:
            return []
        # A column keeps the instant, and not the zone. Not every zone can be hashed.
        zones = map(_zone_of, _of_type(datetime.datetime, values, types))
        if not all(map(is_, zones, repeat(datetime.UTC if getattr(kind, "tz", None) else None))):
            return []
    return names


def fit_as_they_are(field: pa.Field) -> Check:
    """Makes a check of whether pyarrow can be given a field's values without changing any."""
    own_type, also = _rule(field.type)
    allowed = {own_type, NoneType} if field.nullable else {own_type}

    def check(values: list[Any]) -> bool:
        types = set(map(type, values))
        return types <= allowed and (also is None or also(_of_type(own_type, values, types)))

    return check


def _rule(kind: pa.DataType) -> tuple[type | None, Check | None]:
    """The type that the values must have, and any further check of those that are not None."""
    if pa.types.is_struct(kind):
        fields = {field.name: fit_as_they_are(field) for field in kind}
        return (
            dict,
            lambda dicts: (
                fields.keys() >= set(chain.from_iterable(dicts))
                and all(fit(column_of(dicts, name)) for name, fit in fields.items())
            ),
        )
    if pa.types.is_map(kind):
        # A dict can have NaN as a key twice.
        if kind.key_type.id not in _OWN_TYPES or kind.key_type == pa.float64():
            return None, None
        keys, items = fit_as_they_are(kind.key_field), fit_as_they_are(kind.item_field)
        return (
            dict,
            lambda maps: (
                keys(list(chain.from_iterable(maps)))
                and items(list(chain.from_iterable(map(dict.values, maps))))
            ),
        )
    if pa.types.is_list(kind):
        elements = fit_as_they_are(kind.value_field)
        return list, lambda lists: elements(list(chain.from_iterable(lists)))
    if pa.types.is_timestamp(kind):
        zones = _STANDARD_ZONES - {NoneType} if kind.tz else {NoneType}
        return datetime.datetime, lambda times: _zone_types(times) <= zones
    if kind == pa.float32():
        return float, _are_in_range_of_floats
    return _OWN_TYPES.get(kind.id), None


def _are_in_range_of_floats(doubles: list[float]) -> bool:
    nearest = array.array("f", doubles).tolist()
    return all(nearest.count(edge) == doubles.count(edge) for edge in (0.0, math.inf, -math.inf))


def _zone_types(times: list[datetime.datetime]) -> set[type]:
    return set(map(type, map(_zone_of, times)))


def _of_type(wanted: type | None, values: list[Any], types: set[type]) -> list[Any]:
    if wanted not in types:
        return []
    return values if len(types) == 1 else [value for value in values if type(value) is wanted]

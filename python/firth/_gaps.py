"""NaN inside a pandas cell is a value among floats, and elsewhere stands for a missing one.

A spool may not know the column's type yet. It then keeps each value at such a place as a pair of
the value without NaN and whether it was NaN, and settles the pair when it sends the write.
"""

import math
from collections.abc import Iterable, Mapping
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from firth._errors import invalid

_VALUE, _IS_NAN = "\x7fvalue", "\x7fis-nan"


def undecided(value: Any, is_nan: bool) -> dict[str, Any]:
    return {_VALUE: value, _IS_NAN: is_nan}


def has_undecided(table: pa.Table) -> bool:
    return _IS_NAN.encode() in table.schema.serialize().to_pybytes()


def undecided_among(paths: Iterable[str]) -> set[str]:
    return {path.removesuffix(f".{_IS_NAN}") for path in paths if path.endswith(_IS_NAN)}


def decided(values: pa.Array, path: str, types: Mapping[str, pa.DataType]) -> pa.Array:
    """The values without pairs. The array must not be a slice."""
    kind = values.type
    if pa.types.is_list(kind):
        items = decided(values.values, f"{path}.element", types)
        return pa.ListArray.from_arrays(values.offsets, items, mask=values.is_null())
    if not (pa.types.is_struct(kind) and kind.num_fields):
        return values
    members = {field.name: member for field, member in zip(kind, values.flatten(), strict=True)}
    if _IS_NAN not in members:
        arrays = [decided(member, f"{path}.{name}", types) for name, member in members.items()]
        return pa.StructArray.from_arrays(arrays, list(members), mask=values.is_null())
    numbers = members[_VALUE]
    if path in types and not pa.types.is_floating(types[path]):
        return numbers
    floats = pa.float32() if numbers.type == pa.float32() else pa.float64()
    try:
        # A cast would round a decimal without a word.
        exact = pa.array(numbers.to_pylist(), floats)
    except pa.ArrowException as error:
        if path not in types:
            # These numbers are no floats, so a NaN among them is a missing one.
            return numbers
        raise invalid(f"Column '{path}' has no Arrow form: {error}") from error
    return pc.if_else(members[_IS_NAN], pa.scalar(math.nan, floats), exact)

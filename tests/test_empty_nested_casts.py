"""Nested columns without any items are cast like others."""

import pyarrow as pa
import pytest

from firth import FirthError
from firth._casts import fit


def nested(leaf: pa.DataType, depth: int) -> pa.DataType:
    return pa.list_(nested(leaf, depth - 1)) if depth else pa.map_(pa.string(), leaf)


@pytest.mark.parametrize("depth", range(4))
@pytest.mark.parametrize("cells", [[], [[]], [None], [[], None]])
def test_a_column_without_items_is_cast(depth: int, cells: list[object]) -> None:
    rows = pa.table({"c": pa.array(cells, nested(pa.int32(), depth))})
    schema = pa.schema([("c", nested(pa.int64(), depth))])

    assert fit(rows, schema) == pa.table({"c": cells}, schema)


def test_its_type_is_still_checked() -> None:
    given, wanted = (nested(pa.struct([(name, pa.int32())]), 2) for name in "ab")

    with pytest.raises(FirthError, match="no such column"):
        fit(pa.table({"c": pa.array([[]], given)}), pa.schema([("c", wanted)]))

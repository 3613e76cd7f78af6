"""What the cells of a frame become, before any node sees them."""

import io
import itertools
import math
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import firth
from firth._casts import fit
from firth._frames import as_arrow
from firth._spool import stored

MEMBERS = pa.struct([("text", pa.string()), ("n", pa.int32()), ("x", pa.float64())])
TARGET = pa.schema([("s", MEMBERS), ("l", pa.list_(pa.float64())), ("x", pa.float64())])


def converted(column: str, *cells: Any) -> Any:
    table = as_arrow(pd.DataFrame({column: pd.Series(cells, dtype=object)}), TARGET)
    assert table is not None
    return table[column].to_pylist()


def test_a_nan_in_a_cell_is_missing_unless_the_table_has_floats_there() -> None:
    gaps = dict.fromkeys(["text", "n", "x"], math.nan)

    first, second = converted("s", gaps, {"text": pd.NA, "n": 1, "x": pd.NA})

    assert math.isnan(first.pop("x"))
    assert first == {"text": None, "n": None}
    assert second == {"text": None, "n": 1, "x": None}


def test_a_masked_value_is_missing() -> None:
    masked = np.ma.masked_equal([7.0, 1.5], 7.0)

    assert converted("l", masked, np.array([2.5])) == [[None, 1.5], [2.5]]


def test_an_unsigned_integer_among_floats_is_exact_or_refused() -> None:
    assert converted("x", 0.5, np.uint64(3)) == [0.5, 3]
    with pytest.raises(firth.FirthError):
        converted("x", 0.5, np.uint64(2**64 - 2))


def test_periods_are_refused_in_arrow_data_too() -> None:
    frame = pd.DataFrame({"x": pd.period_range("2024", periods=2, freq="M")})

    for rows in (frame, pa.Table.from_pandas(frame)):
        with pytest.raises(firth.FirthError, match="periods"):
            as_arrow(rows, TARGET)


NUMBERS: list[Any] = [
    *(kind(0.75) for kind in (float, np.float16, np.float32, np.float64, np.longdouble)),
    *(3, 2**53 + 1, np.int8(-3), np.int32(2**24 + 1), np.uint64(2**63 + 1)),
    np.longdouble(1) / 3,
    np.timedelta64(5, "s"),
]


@pytest.mark.parametrize("shape", [lambda n: n, lambda n: [n], lambda n: np.array([n])])
def test_any_two_numbers_are_kept_exactly_or_refused(shape: Any) -> None:
    for pair in itertools.permutations(NUMBERS, 2):
        try:
            cells = converted("x", *map(shape, pair))
        except firth.FirthError:
            continue
        kept = [cell[0] if isinstance(cell, list) else cell for cell in cells]
        assert kept == [np.array(number).item() for number in pair], pair


def test_half_floats_go_with_integers() -> None:
    assert converted("l", np.array([0.75], np.float16), [0]) == [[0.75], [0]]


def imported(rows: Any, kind: pa.DataType) -> Any:
    schema = pa.schema([("v", kind)])
    table = as_arrow(rows, schema)
    assert table is not None
    pq.write_table(fit(table, schema), file := io.BytesIO())
    return pq.read_table(file)["v"].to_pylist()


def test_items_under_a_null_are_not_imported() -> None:
    items = pa.list_(pa.int64())
    frame = pl.DataFrame({"v": pl.Series([[1, 2], None, [3, 4]], dtype=pl.Array(pl.Int64, 2))})
    members = [pa.field("l", items, nullable=False), pa.field("n", pa.int64(), nullable=False)]
    structs = pa.StructArray.from_arrays(
        [pa.array([[1], [2], [3]]), pa.array([1, 2, 3])],
        fields=members,
        mask=pa.array([False, True, False]),
    )
    lists = pa.ListArray.from_arrays([0, 1, 3], structs)

    assert imported(frame, items) == [[1, 2], None, [3, 4]]
    assert imported(frame.slice(1), items) == [None, [3, 4]]
    for values in (structs, structs.slice(1), lists, lists.slice(1)):
        assert imported(pa.table({"v": values}), values.type) == values.to_pylist()


@pytest.mark.parametrize(
    ("kind", "a", "b"),
    [
        (pa.string(), "a", "b"),
        (pa.binary(16), b"a" * 16, b"b" * 16),
        (pa.struct([("n", pa.int32())]), {"n": 1}, {"n": 2}),
    ],
)
def test_a_map_with_a_key_twice_is_not_imported(kind: pa.DataType, a: Any, b: Any) -> None:
    maps = pa.list_(pa.map_(kind, pa.int32()))
    good = [[(a, 1), (b, 2)], None, [(a, 3)]]
    rows = pa.table({"v": pa.array([good, [[(a, 1), (b, 2), (a, 3)]]], maps)})

    assert imported(rows.slice(0, 1), maps) == [good]
    with pytest.raises(firth.FirthError, match="same key twice"):
        imported(rows, maps)


@pytest.mark.parametrize(
    "cells",
    [
        [{"x": 0.0}, {b"x": 1.5}],
        [np.datetime64(7, ("ms", 10))],
        [np.array([7], "datetime64[10ms]")],
    ],
)
def test_cells_that_pyarrow_would_misread_are_refused(cells: list[Any]) -> None:
    with pytest.raises(firth.FirthError, match="Column 's"):
        converted("s", *cells)


def test_a_spool_takes_only_what_it_can_read_back() -> None:
    table = as_arrow(pd.DataFrame({"bin": pd.cut([1.0], [0.0, 2.0])}), TARGET)
    assert table is not None
    _, rows = stored.decode(stored.encode("w:1", table))
    assert pa.table(rows)["bin"].chunk(0).storage.to_pylist() == [{"left": 0, "right": 2}]

    nested = pa.table({"s": pa.StructArray.from_arrays([table["bin"].chunk(0)], ["bin"])})
    with pytest.raises(firth.FirthError, match="could not read"):
        stored.encode("w:2", nested)

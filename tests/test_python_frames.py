"""What the cells of a frame become, before any node sees them."""

import math
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import firth
from firth._frames import as_arrow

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

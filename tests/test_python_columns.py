"""Dicts are checked by column where that is possible. It must agree with the check by row."""

import math
import zoneinfo
from collections import OrderedDict
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import firth
from firth._json import as_lines
from firth._messages import BatchCopier, serialized
from firth._rows import DictConverter, KeptDicts, listed
from test_misfits import NOON, every_type_and_value

SCHEMA, VALUES = every_type_and_value()
VALUES += [None, 0, 1e-46, 3.5e38, np.uint64(2**64 - 1), np.float32(0.1), bytearray(b"abcd")]
VALUES += [pd.NaT, pd.Timestamp(NOON), NOON.astimezone(zoneinfo.ZoneInfo("Asia/Tokyo"))]
VALUES += [{math.nan: 1, float("nan"): 2}, {None: 1}, {"x": 1, "y": 2}, {}]
VALUES += [{"key": "a", "value": 1}, ["a", None], "ab", [1.5]]


def outcome(converter: DictConverter, rows: list[Any]) -> tuple[bytes, bytes] | str:
    """The batch and the dicts that are kept beside it, or else the refusal."""
    rows = listed(rows)
    try:
        table = converter.convert(rows)
    except firth.FirthError as refusal:
        return str(refusal)
    kept = KeptDicts(rows, table).rows()
    return serialized(table.to_batches()[0]).to_pybytes(), as_lines(kept, converter.schema)


def outcome_by_row(converter: DictConverter, rows: list[Any]) -> tuple[bytes, bytes] | str:
    copies = listed(iter(rows))
    try:
        # Any other mapping than a dict is checked by row.
        table = converter.convert([OrderedDict(row) for row in copies])
    except firth.FirthError as refusal:
        return str(refusal)
    return serialized(table.to_batches()[0]).to_pybytes(), as_lines(copies, converter.schema)


@pytest.mark.parametrize("nullable", [True, False])
def test_both_checks_give_the_same_bytes_or_refusal(nullable: bool) -> None:
    for kind in SCHEMA.types:
        x = pa.field("x", kind, nullable)
        flat, in_struct, in_list = (
            DictConverter(pa.schema([column]))
            for column in (x, ("x", pa.struct([x])), ("x", pa.list_(x)))
        )
        for value in VALUES:
            cases: list[tuple[DictConverter, list[Any]]] = [
                (flat, [{"x": value}]),
                (flat, [{"x": None}, {"x": value}]),
                (flat, [{"x": value}, {}]),
                (in_struct, [{"x": None}, {"x": {"x": value}}]),
                (in_list, [{"x": []}, {"x": [value]}]),
            ]
            for converter, rows in cases:
                assert outcome(converter, rows) == outcome_by_row(converter, rows), (kind, rows)


def test_a_row_that_contains_itself_is_refused() -> None:
    row: dict[str, Any] = {}
    row["children"] = [{"parent": row} for _ in range(100)]
    with pytest.raises(RecursionError):
        listed([row])


def test_every_batch_brings_its_dictionaries() -> None:
    plain = pa.record_batch({"kind": ["a", "b"]})
    coded = pa.record_batch({"kind": plain["kind"].dictionary_encode()})
    copier = BatchCopier()

    copies = [copier.copy(batch).messages for batch in (plain, plain, coded, coded, plain)]

    assert list(map(len, copies)) == [1, 1, 2, 2, 1]
    assert copies[0] == copies[1] == copies[4]

"""The Python client stores what it was given, or refuses it."""

import datetime as dt
import math
import sys
import types
import uuid
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from pyiceberg.types import LongType

import all_types
import firth
from dev_cluster import DevCluster

NOON = dt.datetime.fromisoformat("2027-01-05T12:00")
FAR = pd.Timestamp(np.datetime64("12000-01-01", "s"))


@pytest.fixture
def client(cluster: DevCluster) -> Iterator[firth.Client]:
    with firth.Client(cluster.url) as opened:
        yield opened


def objects(column: str, *cells: object) -> pd.DataFrame:
    return pd.DataFrame({"robot": "r", column: pd.Series(cells, dtype=object)})


def test_a_write_has_its_own_copy(cluster: DevCluster, client: firth.Client, table: str) -> None:
    client.create_table(table, all_types.SCHEMA, key="robot")
    writer = client.writer(table)
    numbers = np.zeros(1, np.int64)
    frame = pd.DataFrame({"robot": ["r"], "n": numbers}, copy=False)
    arrow = pa.table({"robot": ["r"], "n": numbers})

    def one_dict_again_and_again() -> Iterator[dict[str, Any]]:
        row: dict[str, Any] = {"robot": "r", "tags": [""]}
        for n in range(10, 13):
            row["n"], row["tags"][0] = n, str(n)
            yield row

    for n in range(10):
        numbers[0] = n
        writer.write(frame if n < 5 else arrow)
    writer.wait_visible(writer.write(one_dict_again_and_again()))

    stored = cluster.read(table, 0).sort_by("_offset").to_pydict()
    assert stored["n"] == list(range(13))
    assert stored["tags"][10:] == [["10"], ["11"], ["12"]]


def test_an_iterator_outlasts_a_look_at_the_schema(
    cluster: DevCluster, client: firth.Client, table: str
) -> None:
    client.create_table(table, all_types.SCHEMA, key="robot")
    writer = client.writer(table)
    with cluster.catalog().load_table(table).update_schema() as schema:
        schema.add_column("extra", LongType())

    rows: list[dict[str, Any]] = [{"robot": "r", "tags": iter("ab")}, {"robot": "r", "extra": 1}]
    writer.wait_visible(writer.write(rows))

    assert cluster.read(table, 0).sort_by("_offset")["tags"].to_pylist() == [["a", "b"], None]


def test_values_that_pyarrow_would_change_are_refused(client: firth.Client, table: str) -> None:
    client.create_table(table, all_types.SCHEMA, key="robot")
    writer = client.writer(table)
    misfits: list[tuple[str, Any]] = [
        ("price", {"robot": "r", "price": Decimal.from_float(1007.62)}),
        ("single", {"robot": "r", "single": True}),
        ("single", {"robot": "r", "single": 1e-60}),
        ("wide", {"robot": "r", "wide": np.uint64(2**64 - 1)}),
        ("tags", {"robot": "r", "tags": pd.DataFrame({"a": ["b"]})}),
        ("blob", pl.DataFrame({"robot": ["r"], "blob": [uuid.uuid4()]})),
        ("n", pd.DataFrame({"robot": "r", "n": pd.period_range("2027-01", periods=1, freq="M")})),
        ("local", {"robot": "r", "local": FAR}),
        ("counts", {"robot": "r", "counts": [("a", 1), ("a", 2)]}),
        ("local", objects("local", NOON.date(), NOON)),
        ("local", objects("local", NOON, 5)),
        ("local", objects("local", FAR)),
        ("instant", objects("instant", NOON, NOON.replace(tzinfo=dt.UTC))),
        ("clock", objects("clock", dt.time(12, tzinfo=dt.UTC))),
        ("wide", objects("wide", 1.5, True)),
        ("stops.element.at", objects("stops", [{"at": NOON.date()}], [{"at": NOON}])),
    ]
    for column, rows in misfits:
        with pytest.raises(firth.FirthError, match=f"olumn '{column}'"):
            writer.write(rows)


def test_awkward_values_are_stored_as_given(
    cluster: DevCluster, client: firth.Client, table: str
) -> None:
    schema = {
        "robot": pa.string(),
        "price": pa.decimal128(18, 4),
        "readings": pa.list_(pa.float64()),
        "parcels": pa.list_(pa.uuid()),
        "owners": pa.map_(pa.uuid(), pa.struct([("id", pa.uuid())])),
    }
    client.create_table(table, pa.schema(schema), key="robot")
    writer = client.writer(table)
    one = uuid.uuid4()

    writer.write({"robot": "r", "price": Decimal("1.5" + "0" * 50), "parcels": [one, None]})
    writer.write({"robot": "r", "owners": {one: {"id": one}}})
    writer.write(objects("readings", np.array([math.nan, 2.0])))
    writer.wait_visible(writer.write(objects("readings", [1.0, math.nan, None], math.nan)))

    stored = cluster.read(table, 0).sort_by("_offset").to_pydict()
    assert (stored["price"][0], stored["parcels"][0]) == (Decimal("1.5"), [one, None])
    assert stored["owners"][1] == [(one, {"id": one})]
    assert str(stored["readings"][2:]) == "[[nan, 2.0], [1.0, nan, None], None]"


def test_dicts_are_written_while_pandas_is_being_imported(
    client: firth.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.create_table(table, all_types.SCHEMA, key="robot")
    writer = client.writer(table)
    writer.write({"robot": "r"})
    monkeypatch.setitem(sys.modules, "pandas", types.ModuleType("pandas"))

    assert writer.write({"robot": "r"}).result().parts[0].rows == 1


def test_an_import_takes_text_for_a_number_only_with_all_its_digits(
    cluster: DevCluster, client: firth.Client, table: str
) -> None:
    job = client.bulk_import(str(uuid.uuid4()))
    job.plan(table, 1, all_types.SCHEMA)
    misfits = [
        ("wide", "9007199254740993"),
        ("wide", "1e-400"),
        ("single", "1e60"),
        ("single", "16777217"),
        ("small", "0xFFFFFFFF"),
        ("price", "0." + "0" * 50 + "1"),
    ]
    for column, text in misfits:
        with pytest.raises(firth.FirthError, match=f"Column '{column}'"):
            job.write(0, pa.table({"robot": ["r"], column: [text]}), cluster.filesystem())

    texts = {
        "robot": ["r"] * 3,
        "wide": ["0.10", "0.10000000000000001", "-Infinity"],
        "single": ["1.50", "2e3", None],
        "small": ["007", "-1", None],
        "price": ["1.5", "1e2", None],
    }
    assert job.write(0, pa.table(texts), cluster.filesystem())
    job.commit()

    stored = cluster.read(table, 0).to_pydict()
    assert (stored["wide"], stored["single"]) == ([0.1, 0.1, -math.inf], [1.5, 2000, None])
    assert (stored["small"], stored["price"]) == ([7, -1, None], [Decimal("1.5"), 100, None])


def test_an_import_sees_through_unusual_arrow_types(
    cluster: DevCluster, client: firth.Client, table: str
) -> None:
    job = client.bulk_import(str(uuid.uuid4()))
    columns = {"at": pa.timestamp("us"), "id": pa.uuid(), "window": pa.list_(pa.float32())}
    job.plan(table, 1, pa.schema(columns))
    misfits = {
        "at": pa.array(pd.Series(pd.period_range("2027-01", periods=1, freq="M"))),
        "id": ["sixteen letters!"],
        "window": pa.FixedShapeTensorArray.from_numpy_ndarray(np.array([[0.5, 1e60]])),
    }
    for column, values in misfits.items():
        with pytest.raises(firth.FirthError, match=f"Column '{column}'"):
            job.write(0, pa.table({column: values}), cluster.filesystem())

    windows = pa.ListViewArray.from_arrays([0, 1, 2], [2, 2, 2], [1.0, 2.0, 3.0, 4.0])
    assert job.write(0, pa.table({"window": windows}), cluster.filesystem())
    job.commit()

    assert cluster.read(table, 0)["window"].to_pylist() == [[1, 2], [2, 3], [3, 4]]


def test_a_dictionary_counts_toward_a_writes_size(client: firth.Client, table: str) -> None:
    client.create_table(table, all_types.SCHEMA, key="robot")
    words = pa.DictionaryArray.from_arrays([0], ["r", "x" * (70 << 20)])

    with pytest.raises(firth.FirthError, match="A write may hold"):
        client.writer(table).write(pa.table({"robot": words}))


def test_a_category_that_does_not_fit_refuses_only_a_row_that_has_it(
    client: firth.Client, table: str
) -> None:
    client.create_table(table, all_types.SCHEMA, key="robot")
    writer = client.writer(table)

    def write(code: int) -> Any:
        small = pd.Categorical.from_codes([code], [2**40, 1])
        return writer.write(pd.DataFrame({"robot": ["r"], "small": small}))

    misfit, fit = write(0), write(1)

    assert "Row 1, column 'small'" in str(misfit.exception())
    assert fit.result().parts[0].offset == 0
    with pytest.raises(firth.FirthError, match="A write failed"):
        writer.close()

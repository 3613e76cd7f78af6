"""A true repeat is a duplicate, though its first try was stored with other digits."""

import contextlib
import json
import math
from collections.abc import Iterator
from concurrent.futures import Future
from unittest.mock import Mock
from urllib.request import Request, urlopen

import pyarrow as pa
import pytest
from pyiceberg.types import FloatType

import firth
from dev_cluster import DevCluster

ROW = {"key": "k", "v": math.pi}


@pytest.fixture
def client(cluster: DevCluster) -> Iterator[firth.Client]:
    opened = firth.Client(cluster.url)
    yield opened
    with contextlib.suppress(firth.FirthError):
        opened.close()


def first_try(cluster: DevCluster, table: str, kind: pa.DataType, row: object) -> None:
    schema = pa.schema([("key", pa.string()), ("v", kind)])
    cluster.catalog().create_table(table, schema, properties={"firth.bucket-key": "key"})
    headers = {"Idempotency-Key": "w:1", "Content-Type": "application/json"}
    url = f"{cluster.url}/api/tables/{table}/writes"
    urlopen(Request(url, json.dumps(row).encode(), headers)).close()


@pytest.mark.parametrize("as_arrow", [True, False])
def test_after_its_double_came_back_as_a_float(
    cluster: DevCluster, table: str, client: firth.Client, as_arrow: bool
) -> None:
    first_try(cluster, table, pa.float64(), ROW)
    live = cluster.catalog().load_table(table)
    live.update_schema().delete_column("v").commit()
    live.update_schema().add_column("v", FloatType()).commit()

    repeat = client.writer(table).write(pa.Table.from_pylist([ROW]) if as_arrow else ROW, id="w:1")

    assert repeat.exception() is None
    assert repeat.result().duplicate_rows == 1


@pytest.mark.parametrize("nested", [False, True])
def test_after_json_of_a_value_between_two_floats(
    cluster: DevCluster, table: str, client: firth.Client, nested: bool
) -> None:
    ties = [sign * (1 + n * 2**-24) for sign in (1, -1) for n in range(1, 40, 2)]
    row = {"key": "k", "v": [*ties, 0.1, 0.5] if nested else ties[0]}
    first_try(cluster, table, pa.list_(pa.float32()) if nested else pa.float32(), row)

    repeat = client.writer(table).write(row, id="w:1")

    assert repeat.exception() is None
    assert repeat.result().duplicate_rows == 1


def test_other_digits_are_still_refused_and_later_writes_go_on(
    cluster: DevCluster, table: str, client: firth.Client
) -> None:
    first_try(cluster, table, pa.float64(), ROW)
    live = cluster.catalog().load_table(table)
    live.update_schema().delete_column("v").commit()
    live.update_schema().add_column("v", FloatType()).commit()
    writer = client.writer(table)

    other = writer.write({"key": "k", "v": math.nextafter(math.pi, 4)}, id="w:1")
    repeat = writer.write(ROW, id="w:1")
    fresh = writer.write(ROW, id="w:2")

    refusal = other.exception()
    assert isinstance(refusal, firth.FirthError)
    assert refusal.code == "conflict"
    assert repeat.result().duplicate_rows == 1
    assert [(part.offset, part.duplicate) for part in fresh.result().parts] == [(1, False)]


def test_a_backlog_of_them_shares_its_streams(
    cluster: DevCluster, table: str, client: firth.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    """At two a second, a few hundred make the good writes behind them give up."""
    first_try(cluster, table, pa.float64(), ROW)
    live = cluster.catalog().load_table(table)
    live.update_schema().delete_column("v").commit()
    live.update_schema().add_column("v", FloatType()).commit()
    writer = client.writer(table)
    upgrade = Mock(wraps=client._cluster.upgrade)
    monkeypatch.setattr(client._cluster, "upgrade", upgrade)

    repeats = [writer.write(ROW, id="w:1") for _ in range(10)]
    writer.flush()

    assert upgrade.call_count < len(repeats)


def test_each_of_a_long_backlog_gets_its_own_answer(
    cluster: DevCluster, table: str, client: firth.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    first_try(cluster, table, pa.float64(), ROW)
    rows = [{"key": f"k{n % 5}", "v": math.pi + n} for n in range(600)]
    with firth.Client(cluster.url) as earlier:
        writer = earlier.writer(table)
        for n, row in enumerate(rows):
            writer.write(row, id=f"old:{n}")
    live = cluster.catalog().load_table(table)
    live.update_schema().delete_column("v").commit()
    live.update_schema().add_column("v", FloatType()).commit()
    writer = client.writer(table)
    look_up = Mock(wraps=client._cluster.get_once)
    monkeypatch.setattr(client._cluster, "get_once", look_up)

    writes = []
    for n, row in enumerate(rows):
        writes.append(writer.write(row | {"v": 0.1} if n % 7 == 0 else row, id=f"old:{n}"))
        if n % 3 == 0:
            writes.append(writer.write(row, id=f"new:{n}"))
    with contextlib.suppress(firth.FirthError):
        writer.close()

    assert sum("earlier" in call.args[0] for call in look_up.call_args_list) == 1

    def ending(write: Future[firth.Receipt]) -> str:
        if isinstance(error := write.exception(), firth.FirthError):
            return error.code
        return "duplicate" if write.result().duplicate_rows else "new"

    assert [ending(write) for write in writes] == [
        end
        for n in range(len(rows))
        for end in ["conflict" if n % 7 == 0 else "duplicate"] + ["new"] * (n % 3 == 0)
    ]

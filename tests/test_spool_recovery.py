"""Nothing stops a Python spool for good, and it reports a loss if and only if there is one."""

import contextlib
import decimal
import math
import shutil
import socket
import time
from collections.abc import Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import firth
from dev_cluster import DevCluster
from firth._errors import unavailable
from firth._messages import serialized
from firth._pipeline import Pipeline
from firth._spool import stored
from firth._table import Table

SCHEMA = pa.schema([("robot", pa.string()), ("price", pa.decimal128(9, 2))])
ROW = {"robot": "r", "price": 1}


@contextlib.contextmanager
def offline(table: str, folder: Path, **options: Any) -> Iterator[firth.SpooledWriter]:
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        with firth.Client(f"http://127.0.0.1:{deaf.getsockname()[1]}") as client:
            yield client.spooled_writer(table, folder, **options)


@pytest.fixture
def client(cluster: DevCluster) -> Iterator[firth.Client]:
    with firth.Client(cluster.url) as client:
        yield client


def test_a_write_that_the_client_cannot_convert_is_set_aside(
    client: firth.Client, table: str, tmp_path: Path
) -> None:
    client.create_table(table, SCHEMA, key="robot")
    writer = client.spooled_writer(table, tmp_path)
    unprintable = writer.write(ROW | {"price": -(7**9000)})
    later = writer.write(ROW)

    with pytest.raises(firth.FirthError, match="Set aside"):
        writer.flush()
    assert [write.id for write in writer.refused()] == [unprintable]
    assert client.writer(table).written("r", {later: ROW}) == [True]


def test_many_refusals_share_a_few_calls(
    cluster: DevCluster, client: firth.Client, table: str, tmp_path: Path
) -> None:
    client.create_table(table, SCHEMA, key="robot")
    with offline(table, tmp_path) as writer:
        ids = [writer.write(ROW | {"speed": 1} if n % 2 else ROW) for n in range(200)]
    calls = []

    def token() -> str:
        calls.append(1)
        return "any"

    with firth.Client(cluster.url, token=token) as robot:
        writer = robot.spooled_writer(table, tmp_path)
        with pytest.raises(firth.FirthError, match="100 writes failed"):
            writer.flush()

        assert [write.id for write in writer.refused()] == ids[1::2]
    assert len(calls) < 100
    assert cluster.read(table, 100).num_rows == 100


def test_writes_from_before_a_drop_do_not_enter_the_next_table_of_the_name(
    cluster: DevCluster, client: firth.Client, table: str, tmp_path: Path
) -> None:
    def remake() -> None:
        client.drop_table(table)
        client.create_table(table, SCHEMA, key="robot")

    client.create_table(table, SCHEMA, key="robot")
    with client.spooled_writer(table, tmp_path) as writer:
        writer.write(ROW)
        writer.flush()
        remake()
        writer.write(ROW)
        writer.flush()
    with offline(table, tmp_path) as writer:
        old = writer.write(ROW | {"robot": "old"})
    remake()

    with client.spooled_writer(table, tmp_path) as writer:
        writer.write(ROW | {"robot": "new"})
        with pytest.raises(firth.FirthError, match="made again"):
            writer.flush()
        assert [write.id for write in writer.refused()] == [old]
        assert cluster.read(table, 1)["robot"].to_pylist() == ["new"]
        writer.resend_refused()
        writer.flush()
    assert cluster.read(table, 2).num_rows == 2


def test_nor_do_they_if_the_time_of_the_drop_is_slow_to_come(
    cluster: DevCluster,
    client: firth.Client,
    table: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    client.create_table(table, SCHEMA, key="robot")
    with client.spooled_writer(table, tmp_path) as writer:
        writer.write(ROW)
        writer.flush()
    online: Future[str] = Future()
    ask = Table.dropped_s_ago

    def ask_slowly(self: Table, former_uuid: str) -> float | None:
        time.sleep(6)
        return ask(self, former_uuid)

    monkeypatch.setattr(Table, "dropped_s_ago", ask_slowly)
    with firth.Client(cluster.url, token=online.result) as robot:
        writer = robot.spooled_writer(table, tmp_path)
        writer.write(ROW)
        time.sleep(2)
        client.drop_table(table)
        client.create_table(table, SCHEMA, key="robot")
        online.set_result("any")

        with pytest.raises(firth.FirthError, match="made again"):
            writer.flush()


@pytest.mark.parametrize("name", ["python", "not-the-key"])
def test_a_stored_write_is_not_refused_for_a_column_that_was_dropped_since(
    cluster: DevCluster, client: firth.Client, table: str, tmp_path: Path, name: str
) -> None:
    client.create_table(table, SCHEMA, key="robot")
    with offline(table, tmp_path / "copy", name=name) as writer:
        writer.write(ROW)
        writer.write(pa.Table.from_pylist([ROW, ROW | {"robot": "s"}], SCHEMA))
    client.spooled_writer(table, shutil.copytree(tmp_path / "copy", tmp_path / "sent")).flush()
    cluster.catalog().load_table(table).update_schema().delete_column("price").commit()

    writer = client.spooled_writer(table, tmp_path / "copy")
    new = writer.write(ROW)
    with pytest.raises(firth.FirthError, match="price"):
        writer.flush()
    assert [write.id for write in writer.refused()] == [new]


@pytest.mark.parametrize("after_an_outage", [False, True])
def test_an_offset_that_is_given_twice_is_reported_once(
    client: firth.Client,
    table: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    after_an_outage: bool,
) -> None:
    client.create_table(table, SCHEMA, key="robot")
    writer = client.spooled_writer(table, tmp_path)
    writer.write(ROW)
    writer.flush()
    acknowledge, send = Pipeline._acknowledge, Pipeline._send
    outages = [unavailable("The link is down")] * after_an_outage

    def as_if_restored(pipeline: Pipeline, answer: Any) -> None:
        answer["parts"][0]["offset"] -= 1
        answer["parts"][0]["duplicate"] = False
        acknowledge(pipeline, answer)

    def give_up_first(pipeline: Pipeline) -> None:
        if outages and pipeline._waiting:
            pipeline._fail_all(outages.pop())
        send(pipeline)

    monkeypatch.setattr(Pipeline, "_acknowledge", as_if_restored)
    monkeypatch.setattr(Pipeline, "_send", give_up_first)
    writer.write(ROW)

    with pytest.raises(firth.FirthError, match="older copy"):
        writer.flush()
    writer.flush()
    assert not list(writer.refused())


def test_nan_in_a_cell_means_the_same_whether_or_not_the_table_has_been_reached(
    client: firth.Client, table: str, tmp_path: Path
) -> None:
    nan = math.nan
    pose = pa.struct([("x", pa.float64()), ("floor", pa.int32()), ("room", pa.string())])
    columns: dict[str, tuple[pa.DataType, list[Any]]] = {
        "robot": (pa.string(), ["r", "r", "r"]),
        "longs": (pa.list_(pa.int64()), [[2**60 + 1, nan], nan, [None]]),
        "doubles": (pa.list_(pa.float64()), [[1, nan, None], [], None]),
        "floats": (pa.list_(pa.float32()), [np.array([0.1, nan], np.float32), None, None]),
        "prices": (pa.list_(pa.decimal128(9, 2)), [None, [decimal.Decimal("1.25"), nan], []]),
        "only_gaps": (pa.list_(pa.float64()), [[nan], None, [None]]),
        "pose": (pose, [{"x": nan, "floor": nan, "room": nan}, None, {"floor": 2}]),
        "paths": (pa.list_(pa.list_(pose)), [None, [[{"x": nan}, nan], nan], [[{"floor": nan}]]]),
    }
    frame = pd.DataFrame({name: cells for name, (_, cells) in columns.items()})
    with offline(table, tmp_path) as writer:
        write_id = writer.write(frame)
    schema = pa.schema([(name, kind) for name, (kind, _) in columns.items()])
    client.create_table(table, schema, key="robot")

    client.spooled_writer(table, tmp_path).flush()

    assert client.writer(table).written("r", {write_id: frame}) == [True]


@pytest.mark.parametrize("number", [2**60 + 1, decimal.Decimal("1.10")])
def test_a_refused_frame_is_listed_with_nan_beside_a_number_that_is_no_float(
    client: firth.Client, table: str, tmp_path: Path, number: Any
) -> None:
    client.create_table(table, SCHEMA, key="robot")
    writer = client.spooled_writer(table, tmp_path)
    writer.write(pd.DataFrame({"robot": ["r"], "more": [[number, math.nan]]}))
    with pytest.raises(firth.FirthError, match="more"):
        writer.flush()

    (write,) = writer.refused()
    assert pa.table(write.rows)["more"].to_pylist() == [[number, None]]


def test_a_binned_frame_that_the_last_release_spooled_is_listed_as_refused(
    client: firth.Client, table: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def as_the_last_release_did(write_id: str, rows: pa.Table) -> bytes:
        return b"".join((write_id.encode(), b"\0a", serialized(rows.to_batches()[0])))

    monkeypatch.setattr(stored, "encode", as_the_last_release_did)
    client.create_table(table, SCHEMA, key="robot")
    writer = client.spooled_writer(table, tmp_path)
    binned = writer.write(pd.DataFrame({"robot": ["r"], "bin": pd.cut([1.0], [0.0, 2.0])}))
    with pytest.raises(firth.FirthError, match="Set aside"):
        writer.flush()

    assert [write.id for write in writer.refused()] == [binned]
    (write,) = writer.refused()
    assert pa.table(write.rows)["bin"].to_pylist() == [{"left": 0.0, "right": 2.0}]


def test_a_stored_frame_is_not_refused_once_a_new_column_gives_its_nan_another_meaning(
    cluster: DevCluster, client: firth.Client, table: str, tmp_path: Path
) -> None:
    client.create_table(table, SCHEMA, key="robot")
    with cluster.catalog().load_table(table).transaction() as change:
        change.set_properties({"firth.unknown-fields": "rescue"})
    with offline(table, tmp_path / "copy") as writer:
        writer.write(pd.DataFrame({"robot": ["r"], "more": [[1, math.nan]]}))
    client.spooled_writer(table, shutil.copytree(tmp_path / "copy", tmp_path / "sent")).flush()
    with cluster.catalog().load_table(table).update_schema() as update:
        update.union_by_name(pa.schema([("more", pa.list_(pa.int64()))]))

    writer = client.spooled_writer(table, tmp_path / "copy")
    writer.flush()
    assert not list(writer.refused())


def test_nan_in_a_cell_means_the_same_under_a_former_name(
    cluster: DevCluster, client: firth.Client, table: str, tmp_path: Path
) -> None:
    pose = pa.struct([("floors", pa.list_(pa.int64()))])
    client.create_table(table, pa.schema({"robot": pa.string(), "pose": pose}), key="robot")
    frame = pd.DataFrame([{"robot": "r", "pose": {"floors": [1, math.nan]}}])
    with offline(table, tmp_path) as writer:
        writer.write(frame)
    with cluster.catalog().load_table(table).update_schema() as update:
        update.rename_column("pose.floors", "levels").rename_column("pose", "place")

    client.spooled_writer(table, tmp_path).flush()
    client.writer(table).write(frame).result()

    assert cluster.read(table, 2)["place"].to_pylist() == [{"levels": [1, None]}] * 2

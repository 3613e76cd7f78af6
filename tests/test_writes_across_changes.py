"""Writes that meet a changed table, or follow bad ones, keep their order and all end."""

import datetime
from typing import Any

import pyarrow as pa
import pytest
from pyiceberg.types import LongType

import firth
from dev_cluster import DevCluster
from test_write_command import piping

SCHEMA = pa.schema([("key", pa.string()), ("n", pa.int32()), ("at", pa.timestamp("us", "UTC"))])


@pytest.fixture
def live(cluster: DevCluster, table: str) -> Any:
    return cluster.catalog().create_table(table, SCHEMA, properties={"firth.bucket-key": "key"})


def test_nothing_overtakes_outdated_dicts(cluster: DevCluster, table: str, live: Any) -> None:
    writers = [firth.Client(cluster.url).writer(table) for _ in range(6)]
    live.update_schema().add_column("added", LongType()).commit()

    for n, writer in enumerate(writers):
        later = {"key": "k", "n": 2, "added": 1}
        with writer:
            first = writer.write({"key": "k", "n": 1})
            second = writer.write(pa.Table.from_pylist([later]) if n % 2 else later)

        offsets: list[Any] = [write.result().parts[0].offset for write in (first, second)]
        assert offsets[0] < offsets[1]


class Zone(datetime.tzinfo):
    """It can be pickled, but not unpickled."""

    def __init__(self, hours: int) -> None:
        self.hours = hours

    def utcoffset(self, _: Any) -> datetime.timedelta:
        return datetime.timedelta(hours=self.hours)

    def dst(self, _: Any) -> None:
        return None

    def tzname(self, _: Any) -> None:
        return None


def test_any_value_can_be_converted_again(cluster: DevCluster, table: str, live: Any) -> None:
    writer = firth.Client(cluster.url).writer(table)
    live.update_schema().add_column("added", LongType()).commit()

    write = writer.write({"key": "k", "at": datetime.datetime(2024, 5, 1, tzinfo=Zone(2))})

    assert write.result(30).parts[0].rows == 1
    writer.close()


def test_a_backlog_of_bad_batches_holds_up_no_good_write(
    cluster: DevCluster, table: str, live: Any
) -> None:
    writer = firth.Client(cluster.url, give_up_after_s=30).writer(table)
    keyless = pa.Table.from_pylist([{"n": 1}], SCHEMA)

    bad = [writer.write(keyless) for _ in range(3000)]
    good = writer.write({"key": "k"})

    assert good.result().parts[0].rows == 1
    assert {getattr(write.exception(), "code", None) for write in bad} == {"invalid"}
    with pytest.raises(firth.FirthError, match="3000 writes failed"):
        writer.close()


def test_more_rows_under_a_used_id_are_refused_after_an_unwritable_spec(
    cluster: DevCluster, table: str, live: Any
) -> None:
    def add_spec(transform: str, field_id: int, *more: dict[str, Any]) -> None:
        field = {"source-id": 2, "transform": transform, "name": f"p{field_id}"}
        spec = {"spec-id": 9, "fields": [{**field, "field-id": field_id}]}
        updates = [{"action": "add-spec", "spec": spec}, *more]
        path = "/iceberg/v1/namespaces/{}/tables/{}".format(*table.split("."))
        assert cluster.request("POST", path, {"requirements": [], "updates": updates})[0] == 200

    rows = [{"key": "a", "n": 1}, {"key": "b", "n": -(2**31)}]
    writer = firth.Client(cluster.url).writer(table)
    writer.write(rows[:1], "used").result()
    add_spec("identity", 100)
    add_spec("truncate[10]", 1001, {"action": "set-default-spec", "spec-id": -1})

    writer.write(pa.Table.from_pylist(rows, SCHEMA), "used")

    writer.wait_visible(writer.write(rows[:1]))
    with pytest.raises(firth.FirthError, match="used for other rows"):
        writer.close()


def test_a_csv_pipe_follows_a_widened_column(cluster: DevCluster, table: str, live: Any) -> None:
    with piping(cluster, table) as command:
        assert command.stdin
        command.stdin.write(b"key,n\nk,1\n")
        cluster.read(table, 1)
        live.update_schema().update_column("n", LongType()).commit()

        command.communicate(b"k,5000000000\n", timeout=60)

        assert command.returncode == 0
    assert sorted(cluster.read(table, 2)["n"].to_pylist()) == [1, 5_000_000_000]


def test_a_write_of_several_keys_overtakes_no_outdated_one(
    cluster: DevCluster, table: str, live: Any
) -> None:
    client = firth.Client(cluster.url)
    writers = [client.writer(table) for _ in range(6)]
    rows = [{"key": "a", "n": 2}, {"key": "b", "n": 2}]
    for writer in writers:
        writer.write(rows[:1]).result()
    live.update_schema().add_column("added", LongType()).commit()

    for writer in writers:
        with writer:
            first = writer.write({"key": "b", "n": 1})
            second = writer.write(pa.Table.from_pylist(rows, SCHEMA))

        (earlier,) = first.result().parts
        (later,) = (part for part in second.result().parts if part.bucket == earlier.bucket)
        offsets: list[Any] = [earlier.offset, later.offset]
        assert offsets[0] < offsets[1]


def test_batches_with_a_dropped_column_hold_up_no_good_write(
    cluster: DevCluster, table: str, live: Any
) -> None:
    live.update_schema().delete_column("n").commit()
    writer = firth.Client(cluster.url, give_up_after_s=30).writer(table)
    keys = ["a", "b", "c"]
    bad, good = [], []

    for _ in range(20):
        bad += [writer.write(pa.table({"key": keys, "n": [1, 2, 3]})) for _ in range(75)]
        good.append(writer.write(pa.table({"key": keys})))

    offsets: list[Any] = [write.result().parts[0].offset for write in good]
    assert offsets == sorted(offsets)
    assert {getattr(write.exception(), "code", None) for write in bad} == {"invalid"}
    with pytest.raises(firth.FirthError, match="1500 writes failed"):
        writer.close()


def test_a_repeat_goes_by_the_names_of_its_first_try(
    cluster: DevCluster, table: str, live: Any
) -> None:
    client = firth.Client(cluster.url)
    live.update_schema().rename_column("n", "old").commit()
    repeater, reuser = client.writer(table), client.writer(table)
    live.update_schema().add_column("n", LongType()).commit()
    with client.writer(table) as first:
        first.write({"key": "k", "n": 1}, "w:1")

    with repeater:
        assert repeater.write({"key": "k", "n": 1}, "w:1").result().duplicate_rows == 1
    with pytest.raises(firth.FirthError, match="other rows"), reuser:
        reuser.write({"key": "k", "n": 2}, "w:1")

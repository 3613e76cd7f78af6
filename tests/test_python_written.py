"""A Python writer's `written` and repeats answer for its own rows in its own table."""

from typing import Any

import pyarrow as pa
import pytest

import firth
from dev_cluster import DevCluster

SCHEMA = pa.schema({"robot": pa.string(), "n": pa.int64()})
ROW = {"robot": "r", "n": 1}


def test_a_writer_is_not_told_what_the_next_table_of_its_name_has(
    cluster: DevCluster, table: str
) -> None:
    with firth.Client(cluster.url) as client:
        client.create_table(table, SCHEMA, key="robot")
        writer = client.writer(table)
        writer.write(ROW, id="r:1").result()
        client.drop_table(table)
        client.create_table(table, SCHEMA, key="robot")

        with pytest.raises(firth.FirthError) as raised:
            writer.written("r", {"r:1": ROW})
        assert raised.value.code == "stale_table"


def test_rows_that_were_rescued_for_their_key_stay_duplicates_when_columns_are_added(
    cluster: DevCluster, table: str
) -> None:
    rules = {"firth.bad-rows": "rescue", "firth.unknown-fields": "add"}
    writes: dict[str, Any] = {"r:1": {"n": 1}, "r:2": [ROW, {"robot": None}]}
    with firth.Client(cluster.url) as client:
        client.create_table(table, SCHEMA, key="robot", properties=rules)
        first = client.writer(table)
        assert all(first.write(rows, id=i).result().bad_rows for i, rows in writes.items())
        first.write(ROW | {"added": 1.5}).result()

        later = client.writer(table)
        assert later.written("r", writes) == [True, True]
        repeats = [later.write(rows, id=i).result() for i, rows in writes.items()]
        assert [repeat.duplicate_rows for repeat in repeats] == [1, 2]


def test_a_row_without_its_key_that_was_stored_from_arrow_data_stays_a_duplicate(
    cluster: DevCluster, table: str
) -> None:
    """The client of 0.4.0 sent such dicts in that form."""
    with firth.Client(cluster.url) as client:
        client.create_table(table, SCHEMA, key="robot", properties={"firth.bad-rows": "rescue"})
        writer = client.writer(table)
        in_all_columns = pa.Table.from_pylist([{"n": 1}], writer.schema)
        assert writer.write(in_all_columns, id="r:1").result().bad_rows

        assert writer.write({"n": 1}, id="r:1").result().duplicate_rows == 1


def test_a_bad_row_that_was_stored_without_its_struct_stays_a_duplicate(
    cluster: DevCluster, table: str
) -> None:
    """Release 0.5.0 left a whole struct out if one member was bad."""
    pose = pa.struct({"x": pa.int64(), "frame": pa.string()})
    schema = pa.schema({"robot": pa.string(), "pose": pose})
    with firth.Client(cluster.url) as client:
        client.create_table(table, schema, key="robot", properties={"firth.bad-rows": "rescue"})
        writer = client.writer(table)
        row = {"robot": "r", "pose": {"x": "far", "frame": "map"}}
        writer.write(row, id="r:1").result()
        rescued = next(client.follow(table, "earliest"))
        assert rescued["pose"] == {"x": None, "frame": "map"}
        as_stored = {name: rescued[name] for name in ("robot", "_bad_row", "_bad_reason")}
        writer.write(as_stored, id="r:2").result()

        other = {"robot": "r", "pose": {"x": "far", "frame": "odom"}}
        assert writer.written("r", {"r:2": other}) == [False]
        assert writer.written("r", {"r:2": row}) == [True]
        assert writer.write(row, id="r:2").result().duplicate_rows == 1
        with pytest.raises(firth.FirthError, match="do not send it under a new ID"):
            writer.write(other, id="r:2").result()
        with pytest.raises(firth.FirthError):
            writer.flush()


def test_a_write_that_was_taken_without_its_null_for_a_dropped_column_stays_a_duplicate(
    cluster: DevCluster, table: str
) -> None:
    row = {"robot": "r", "n": None}
    with firth.Client(cluster.url) as client:
        client.create_table(table, SCHEMA, key="robot", properties={"firth.bad-rows": "rescue"})
        writer = client.writer(table)
        cluster.catalog().load_table(table).update_schema().delete_column("n").commit()
        assert not writer.write(row, id="r:1").result().bad_rows

        assert writer.written("r", {"r:1": row}) == [True]
        assert writer.written("r", {"r:1": ROW}) == [False]
        assert writer.write(row, id="r:1").result().duplicate_rows == 1


def test_ids_alone_get_no_answer(cluster: DevCluster, table: str) -> None:
    """A robot whose counter went back would skip new rows on it."""
    with firth.Client(cluster.url) as client:
        client.create_table(table, SCHEMA, key="robot")
        with pytest.raises(TypeError, match="rows by"):
            client.writer(table).written("r", ["r:1"])  # type: ignore[arg-type]

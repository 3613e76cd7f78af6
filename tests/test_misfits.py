"""Dicts that do not fit a table which rescues them. The Python client sends those as JSON."""

import datetime
import decimal

import pyarrow as pa
import pytest

import firth
from dev_cluster import DevCluster
from test_senders import RESCUE, alter, create


def test_no_value_is_changed_on_its_way_as_json(cluster: DevCluster, table: str) -> None:
    noon = datetime.datetime(2027, 1, 5, 12, tzinfo=datetime.UTC)
    # For each column: its type, a value that fits, and one whose JSON would pass for another.
    columns = {
        "text": (pa.string(), "hello", b"hello"),
        "frames": (pa.list_(pa.binary()), [b"abcd"], ["abcd"]),
        "zoned": (pa.timestamp("us", "UTC"), noon, noon.replace(tzinfo=None)),
        "local": (pa.timestamp("us"), noon.replace(tzinfo=None), noon),
        "single": (pa.float32(), 1 - 2**24, 2**24 + 1),
        "pose": (pa.struct([("x", pa.float64())]), {"x": -(2**60)}, {"x": 2**53 + 1}),
    }
    schema = pa.schema({"robot": pa.string()} | {name: c[0] for name, c in columns.items()})
    cluster.catalog().create_table(table, schema, properties={"firth.bucket-key": "robot"} | RESCUE)
    good = {name: value for name, (_, value, _) in columns.items()}
    bad = [{"robot": "r", name: value} for name, (_, _, value) in columns.items()]

    with firth.Client(cluster.url) as client:
        receipt = client.writer(table).write([{"robot": "r"} | good, *bad]).result()

    assert [row.row for row in receipt.bad_rows] == [2, 3, 4, 5, 6, 7]
    found = cluster.read(table, 7).sort_by("_offset").select(list(columns)).to_pylist()
    assert found == [good] + [dict.fromkeys(columns)] * len(bad)


def test_a_table_that_adds_fields_gives_no_value_another_type(
    cluster: DevCluster, table: str
) -> None:
    pose = pa.struct([("x", pa.float64())])
    schema = pa.schema(
        {"robot": pa.string(), "text": pa.string()}
        | {"stops": pa.list_(pose), "poses": pa.map_(pa.string(), pose)}
    )
    rules = {"firth.bucket-key": "robot", "firth.unknown-fields": "add"}
    cluster.catalog().create_table(table, schema, properties=rules)
    noon = datetime.datetime(2027, 1, 5, 12, tzinfo=datetime.UTC)
    new = {"scan": b"hello", "seen": noon, "hours": [noon.time()], "price": decimal.Decimal("0.10")}
    nested = {"stops": [{"day": noon.date()}], "poses": {"arm": {"at": noon}}, "box": {"at": noon}}
    row = {"robot": "r", "speed": 1.5} | new

    with firth.Client(cluster.url) as client:
        writer = client.writer(table)
        writer.write({"robot": "r", "text": b"hello"})
        with pytest.raises(firth.FirthError, match="column 'text'"):
            writer.flush()
        for name, value in (new | nested).items():
            with pytest.raises(firth.FirthError, match=f"new field '{name}.*Add the column"):
                writer.write({"robot": "r", name: value})
        assert not set(new) & set(cluster.catalog().load_table(table).schema().column_names)

        with cluster.catalog().load_table(table).update_schema() as update:
            update.union_by_name(pa.Table.from_pylist([new]).schema)
        writer.write(row).result()

    assert cluster.read(table, 1).select(list(row)).to_pylist() == [row]


def test_rescued_bytes_are_a_duplicate_once_the_table_adds_fields(
    cluster: DevCluster, table: str
) -> None:
    create(cluster, table, RESCUE)
    row = {"robot": "r", "scan": b"hello"}
    with firth.Client(cluster.url) as client:
        client.writer(table).write(row, id="w:1").result()
        alter(cluster, table, {"firth.unknown-fields": "add"})

        assert client.writer(table).write(row, id="w:1").result().duplicate_rows == 1
    assert "scan" not in cluster.catalog().load_table(table).schema().column_names


def test_a_rescued_write_is_a_duplicate_once_the_table_is_strict(
    cluster: DevCluster, table: str
) -> None:
    create(cluster, table, RESCUE)
    rows = [{"robot": "r", "n": "many"}, {"robot": "r", "new": "field"}]
    with firth.Client(cluster.url) as client:
        client.writer(table).write(rows, id="w:1").result()
        alter(cluster, table, dict.fromkeys(RESCUE, "refuse"))

        writer = client.writer(table)
        assert writer.write(rows, id="w:1").result().duplicate_rows == 2
        with pytest.raises(firth.FirthError, match="expected an int"):
            writer.write(rows, id="w:2")

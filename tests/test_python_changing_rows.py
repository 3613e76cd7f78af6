"""Dicts that name few of a table's columns, or more than it has."""

from typing import Any

import pyarrow as pa
import pytest
from pyiceberg.types import LongType, MapType, StringType

import firth
from dev_cluster import DevCluster, eventually
from firth._rows import DictConverter
from firth._write import Write

ADDING = ["--key=robot", "--buckets=1", "--set", "firth.unknown-fields=add"]
SENSORS = pa.schema({f"s{n}": pa.float64() for n in range(1000)})
WIDE = pa.schema([pa.field("robot", pa.string()), *SENSORS])


def test_a_burst_of_new_fields_is_converted_once(
    cluster: DevCluster, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster.firth("table", "create", table, "robot string, n long", *ADDING)
    again: list[Write] = []
    convert_again = Write.convert_again

    def counted(write: Write, known: Any) -> None:
        again.append(write)
        convert_again(write, known)

    monkeypatch.setattr(Write, "convert_again", counted)
    with firth.Client(cluster.url) as client, client.writer(table) as writer:
        for n in range(50):
            writer.write({"robot": "r", "n": n} | ({} if n % 10 else {f"f{n}": n}))
        writer.flush()

        def has_learnt_the_columns() -> bool | None:
            writer.write({"robot": "later", "f40": 1}).result()
            return "f40" in writer.schema.names or None

        eventually(has_learnt_the_columns, "the writer to learn the columns")

    rows = cluster.read(table, 51).sort_by("_offset").to_pylist()[:50]
    assert [row["n"] for row in rows] == list(range(50))
    assert all(rows[n][f"f{n}"] == n for n in range(0, 50, 10))
    assert not again


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="A node reads a stream's next write only once the last has its columns",
)
def test_waiting_writes_get_their_columns_together(cluster: DevCluster, table: str) -> None:
    cluster.firth("table", "create", table, "robot string", *ADDING)
    before = len(cluster.catalog().load_table(table).schemas())

    with firth.Client(cluster.url) as client, client.writer(table) as writer:
        for n in range(4):
            writer.write({"robot": "r", f"f{n}": n})

    assert len(cluster.catalog().load_table(table).schemas()) - before < 4


def test_pairs_for_a_column_that_has_since_become_a_map(cluster: DevCluster, table: str) -> None:
    cluster.firth("table", "create", table, "robot string", *ADDING)

    with firth.Client(cluster.url) as client, client.writer(table) as writer:
        with cluster.catalog().load_table(table).update_schema() as update:
            update.add_column("tags", MapType(1, StringType(), 2, LongType()))
        writer.write({"robot": "r", "tags": [("a", 1)]})

    assert cluster.read(table, 1)["tags"].to_pylist() == [[("a", 1)]]


def test_many_dicts_fill_only_the_columns_that_they_name() -> None:
    rows = [{"s7": 1.5}, {"robot": "r", "s3": 2.5}] * 500

    assert DictConverter(WIDE).convert(rows).column_names == ["robot", "s3", "s7"]
    with pytest.raises(firth.FirthError, match="Row 1, column 'robot': a value is required"):
        DictConverter(WIDE, key="robot").convert([{"s7": 1.5}] * 500)


@pytest.mark.parametrize(("named", "nested"), [(5, False), (1000, False), (5, True)])
def test_sparse_dicts_are_not_too_large(
    cluster: DevCluster, table: str, named: int, nested: bool
) -> None:
    schema = pa.schema({"robot": pa.string(), "all": pa.struct(SENSORS)}) if nested else WIDE
    readings = [{f"s{n % named}": n + 0.5} for n in range(5000)]
    rows = [{"robot": "r"} | ({"all": one} if nested else one) for one in readings]

    with firth.Client(cluster.url) as client:
        client.create_table(table, schema, key="robot", buckets=1)
        with client.writer(table) as writer:
            writer.write(rows, id="w:1").result()
            assert writer.write(rows, id="w:1").result().duplicate_rows == len(rows)

    stored = cluster.read(table, len(rows)).sort_by("_offset").flatten()
    column = stored["all.s3" if nested else "s3"]
    assert column.to_pylist() == [one.get("s3") for one in readings]

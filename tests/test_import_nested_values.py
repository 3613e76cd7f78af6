"""Imports of nested values that Arrow and Parquet allow, and that need a second look."""

import uuid
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest

import firth
from bulk import Bulk, parquet
from dev_cluster import DevCluster

PAIR = pa.struct([("n", pa.int32()), ("tags", pa.list_(pa.string()))])
A, B, C = {"n": 1, "tags": ["x"]}, {"n": 1, "tags": ["x", None]}, {"n": 2, "tags": ["x"]}
EMPTY, NONE = {"n": 1, "tags": []}, {"n": 1, "tags": None}
DISTINCT = [[A, B, C, EMPTY, NONE], [], None, [A], [A, C]]


def maps(keys: list[Any]) -> pa.Table:
    rows = [one and [(key, n) for n, key in enumerate(one)] for one in keys]
    return pa.table({"v": pa.array(rows, pa.map_(PAIR, pa.int32()))})


def test_the_command_refuses_a_map_with_a_nested_key_twice(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "a.parquet").write_bytes(parquet(maps([*DISTINCT, [B, A, B]])))

    assert "same key twice" in cluster.firth("import", table, str(tmp_path), check=False).stderr


def test_a_node_takes_nested_keys_only_if_they_differ(cluster: DevCluster, table: str) -> None:
    bulk = Bulk(cluster, table, 1, maps([]).schema)

    for twice in (A, B, EMPTY, NONE):
        file = parquet(maps([*DISTINCT, [twice, C, twice]]))
        assert "same key twice" in bulk.refusal(bulk.upload(0, file))
    bulk.work(0, parquet(maps(DISTINCT)))


def required(name: str, kind: pa.DataType) -> pa.StructType:
    return pa.struct([pa.field(name, kind, nullable=False)])


@pytest.mark.parametrize(
    ("member", "value"),
    [
        (pa.array([1, None]), 1),
        (pa.array(["a", None]), "a"),
        (pa.array([bytes(16), None], pa.binary(16)).cast(pa.uuid()), uuid.UUID(int=0)),
        (pa.array([[1], None]), [1]),
        (pa.array([{"y": 1}, None], required("y", pa.int64())), {"y": 1}),
    ],
    ids=["long", "string", "uuid", "list", "struct"],
)
def test_python_takes_a_null_in_a_required_member_only_under_a_null_struct(
    cluster: DevCluster, table: str, member: pa.Array, value: object
) -> None:
    def rows(null: bool) -> pa.Table:
        fields = list(required("x", member.type))
        structs = pa.StructArray.from_arrays([member], fields=fields, mask=pa.array([False, null]))
        return pa.table({"v": structs, "in_list": pa.ListArray.from_arrays([0, 2, 2], structs)})

    with firth.Client(cluster.url) as client:
        job = client.bulk_import(table)
        job.plan(table, 1, rows(True).schema)
        with pytest.raises(firth.FirthError, match=r"'v\.x': a value is required"):
            job.write(0, rows(False), cluster.filesystem())
        job.write(0, rows(True), cluster.filesystem())
        job.commit()

    both = [{"x": value}, None]
    assert cluster.read(table, 0).to_pydict() == {"v": both, "in_list": [both, []]}

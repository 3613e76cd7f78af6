"""Imports of nested values that Arrow and Parquet allow, and that need a second look."""

from pathlib import Path

import pyarrow as pa
import pytest

import firth
from bulk import Bulk, parquet
from dev_cluster import DevCluster

ONE_KEY_TWICE = pa.table(
    {
        "v": pa.array(
            [[({"n": 1}, 1), ({"n": 1}, 2)]], pa.map_(pa.struct([("n", pa.int32())]), pa.int32())
        )
    }
)
KEYS_UNCOMPARED = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Keys are compared column by column, and a nested key can span several",
)


@KEYS_UNCOMPARED
def test_the_command_refuses_a_map_with_a_nested_key_twice(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "a.parquet").write_bytes(parquet(ONE_KEY_TWICE))

    done = cluster.firth("import", table, str(tmp_path), check=False)

    if done.returncode != 0 and "same key twice" not in done.stderr:
        pytest.fail(done.stderr)
    assert done.returncode != 0


@KEYS_UNCOMPARED
def test_a_node_refuses_a_map_with_a_nested_key_twice(cluster: DevCluster, table: str) -> None:
    bulk = Bulk(cluster, table, 1, ONE_KEY_TWICE.schema)

    assert "same key twice" in bulk.refusal(bulk.upload(0, parquet(ONE_KEY_TWICE)))


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="The null under a null struct is taken for a null in its required member",
)
def test_python_takes_a_null_struct_with_a_required_member(cluster: DevCluster, table: str) -> None:
    structs = pa.StructArray.from_arrays(
        [pa.array([1, None])],
        fields=[pa.field("x", pa.int64(), nullable=False)],
        mask=pa.array([False, True]),
    )
    rows = pa.table({"v": structs})
    with firth.Client(cluster.url) as client:
        job = client.bulk_import(table)
        job.plan(table, 1, rows.schema)
        try:
            job.write(0, rows, cluster.filesystem())
        except (firth.FirthError, pa.ArrowInvalid) as refusal:
            raise AssertionError("The rows were refused") from refusal
        job.commit()

    assert cluster.read(table, 0)["v"].to_pylist() == [{"x": 1}, None]

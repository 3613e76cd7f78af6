"""A restored table gives its revisions out again, and an open writer must not trust them."""

import contextlib

import pyarrow as pa
import pytest
from pyiceberg.types import DoubleType

import firth
from dev_cluster import DevCluster

SCHEMA = pa.schema([("key", pa.string()), ("speed", pa.float64()), ("fuel", pa.float64())])


@pytest.mark.parametrize("more_undone", [False, True])
def test_a_value_does_not_follow_a_rename_that_was_undone(
    cluster: DevCluster, table: str, more_undone: bool
) -> None:
    """A second table stands for the first as it was before the restore."""
    restored, undone = (
        cluster.catalog().create_table(name, SCHEMA, properties={"firth.bucket-key": "key"})
        for name in (table, f"{table}_undone")
    )
    restored.update_schema().add_column("kmh", DoubleType()).commit()
    undone.update_schema().rename_column("speed", "kmh").commit()
    if more_undone:
        undone.update_schema().delete_column("fuel").commit()
    writer = firth.Client(cluster.url).writer(table)
    known = writer._table
    known._take({**known.cluster.call("GET", f"{known.path}_undone"), "uuid": known.uuid})

    assert "restore" in str(writer.write({"key": "k", "speed": 1.5}).exception())
    writer.wait_visible(writer.write({"key": "k", "speed": 88.5}))

    assert [(r["speed"], r["kmh"]) for r in cluster.read(table, 1).to_pylist()] == [(88.5, None)]
    with contextlib.suppress(firth.FirthError):
        writer.close()

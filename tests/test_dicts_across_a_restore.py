"""A restored table gives its revisions out again, and an open writer must not trust them."""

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

    writer.write({"key": "k", "speed": 1.5})
    writer.wait_visible(writer.write({"key": "k", "speed": 88.5}))
    writer.close()

    rows = cluster.read(table, 2).sort_by("_offset").to_pylist()
    assert [(row["speed"], row["kmh"]) for row in rows] == [(1.5, None), (88.5, None)]

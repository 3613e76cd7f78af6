"""Dicts that still fill a dropped column should fail alone."""

import contextlib

import pyarrow as pa
import pytest

import firth
from dev_cluster import DevCluster


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Each misfit before a good dict ends the stream"
)
def test_they_hold_up_no_good_write(cluster: DevCluster, table: str) -> None:
    schema = pa.schema([("key", pa.string()), ("old", pa.int64())])
    live = cluster.catalog().create_table(table, schema, properties={"firth.bucket-key": "key"})
    writer = firth.Client(cluster.url, give_up_after_s=10).writer(table)
    writer.write({"key": "k"}).result()
    live.update_schema().delete_column("old").commit()
    good = []

    for n in range(1500):
        good.append(writer.write({"key": "k"}))
        with contextlib.suppress(firth.FirthError):
            writer.write({"key": "k", "old": n})
    with contextlib.suppress(firth.FirthError):
        writer.close()

    assert sum(write.exception() is not None for write in good) == 0

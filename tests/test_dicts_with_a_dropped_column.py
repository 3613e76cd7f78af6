"""Dicts that still fill a dropped column fail alone."""

import contextlib
import threading

import pyarrow as pa
import pytest

import firth
from dev_cluster import DevCluster
from firth._rows import DictConverter

SCHEMA = pa.schema([("key", pa.string()), ("old", pa.int64())])


@pytest.mark.parametrize(("pairs", "limit_s"), [(500, 10), (1500, 60)])
def test_a_backlog_of_them_holds_up_no_good_write(
    cluster: DevCluster, table: str, pairs: int, limit_s: int
) -> None:
    live = cluster.catalog().create_table(table, SCHEMA, properties={"firth.bucket-key": "key"})
    may_look = threading.Event()
    may_look.set()

    def no_token() -> str:
        """Keeps the writer from seeing the new columns until it has the whole backlog."""
        may_look.wait()
        return ""

    writer = firth.Client(cluster.url, token=no_token, give_up_after_s=limit_s).writer(table)
    writer.write({"key": "k", "old": -1}, id="early").result()
    live.update_schema().delete_column("old").commit()
    may_look.clear()
    repeat = writer.write({"key": "k", "old": -1}, id="early")
    good, misfits = [], []
    for n in range(pairs):
        good.append(writer.write({"key": "k"}))
        misfits.append(writer.write({"key": "k", "old": n}))
    may_look.set()
    assert misfits[0].exception()
    with pytest.raises(firth.FirthError, match="old"):
        writer.write({"key": "k", "old": 0})
    with contextlib.suppress(firth.FirthError):
        writer.close()

    assert sum(write.exception() is not None for write in good) == 0
    assert [write.result().parts[0].offset for write in good] == list(range(1, pairs + 1))
    assert repeat.result().parts[0].duplicate
    assert all("old" in str(write.exception()) for write in misfits)


def test_a_writer_forgets_a_column_that_a_restore_has_taken_away(
    cluster: DevCluster, table: str
) -> None:
    cluster.catalog().create_table(table, SCHEMA, properties={"firth.bucket-key": "key"})
    writer = firth.Client(cluster.url).writer(table)
    before = writer._table.converter
    undone = before.schema.append(pa.field("undone", pa.int64()))
    writer._table.converter = DictConverter(undone, before.revision + 1, before.checksum ^ 1)

    assert writer.write({"key": "k"}).result().parts[0].rows == 1
    assert writer.schema == before.schema
    writer.close()

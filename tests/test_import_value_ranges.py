"""Parquet and Arrow can hold values that their types do not have, and readers differ on them."""

from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pytest

import firth
from bulk import Bulk, parquet
from dev_cluster import DevCluster

DAY_MS = 86_400_000


def times(*micros: int) -> pa.Array:
    return pa.array(micros, pa.time64("us"))


def decimals(*texts: str) -> pa.Array:
    return pa.array(map(Decimal, texts), pa.decimal128(6, 2)).cast(pa.decimal128(5, 2), safe=False)


@pytest.mark.parametrize(
    ("good", "bad", "fault"),
    [
        (times(0, DAY_MS * 1000 - 1), times(DAY_MS * 1000), "not within a day"),
        (decimals("999.99", "-999.99"), decimals("-1000.00"), "more digits"),
    ],
    ids=["time", "decimal"],
)
def test_no_way_in_takes_a_value_outside_its_type(
    cluster: DevCluster, table: str, tmp_path: Path, good: pa.Array, bad: pa.Array, fault: str
) -> None:
    rows = pa.table({"v": bad})
    (tmp_path / "a.parquet").write_bytes(parquet(rows))
    assert fault in cluster.firth("import", f"{table}_2", str(tmp_path), check=False).stderr

    bulk = Bulk(cluster, table, 1, rows.schema)
    assert fault in bulk.refusal(bulk.upload(0, parquet(rows)))
    with firth.Client(cluster.url) as client, pytest.raises(firth.FirthError, match="Column 'v'"):
        client.bulk_import(bulk.status["id"]).write(0, rows, cluster.filesystem())

    bulk.work(0, parquet(pa.table({"v": good})))


def test_a_time_that_is_converted_must_be_within_a_day(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    rows = pa.table({"v": pa.array([DAY_MS], pa.time32("ms"))})
    (tmp_path / "a.parquet").write_bytes(parquet(rows))

    assert "not within a day" in cluster.firth("import", table, str(tmp_path), check=False).stderr

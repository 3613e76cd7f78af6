"""Engines skip and drop files by their statistics, which must never make them miss a row."""

import datetime as dt
import math
import uuid
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.schema import Schema
from pyiceberg.transforms import BucketTransform

import firth
from bulk import Bulk, parquet
from dev_cluster import DevCluster

HIGH = [uuid.UUID(f"{digit}0000000-0000-4000-8000-000000000000") for digit in "cd"]


def uuids(values: list[uuid.UUID]) -> pa.Array:
    return pa.array([one.bytes for one in values], pa.binary(16)).cast(pa.uuid())


def test_spark_finds_ranges_of_uuids_and_the_ends_of_fixed_bytes(
    cluster: DevCluster, table: str, spark: Any, tmp_path: Path
) -> None:
    """Each way in adds one file with two UUIDs and one with a single one, all often repeated."""
    hashes = [bytes([n]) * 32 for n in (1, 2)]
    cluster.firth("table", "create", table, "k int, id uuid, hash fixed(32)", "--key", "k")
    with firth.Client(cluster.url) as client, client.writer(table) as writer:
        for number, ids in enumerate((HIGH * 50, HIGH[:1] * 100)):
            columns = {"id": uuids(ids), "hash": pa.array(hashes * 50, pa.binary(32))}
            rows = pa.table({"k": pa.array([1] * 100, pa.int32()), **columns})
            writer.write(rows).result()
            cluster.read(table, 200 * number + 100)
            pq.write_table(rows, tmp_path / f"{number}.parquet")
            job = client.bulk_import(str(uuid.uuid4()))
            job.plan(table, 1, append=True)
            job.write(0, rows, cluster.filesystem())
            job.commit()
    cluster.firth("import", table, str(tmp_path))

    name, low = f"firth.{table}", "10000000-0000-4000-8000-000000000000"
    assert tuple(spark.sql(f"select min(hash), max(hash) from {name}").first()) == tuple(hashes)
    assert spark.table(name).where(f"id > '{low}'").count() == 600
    spark.sql(f"delete from {name} where id < '{low}'")
    assert spark.table(name).count() == 600


def test_spark_finds_ranges_of_uuids_in_a_file_with_a_dictionary(
    cluster: DevCluster, table: str, spark: Any, tmp_path: Path
) -> None:
    rows = pa.table({"id": uuids(HIGH * 50)})
    file = parquet(rows, store_schema=False, write_statistics=False, use_dictionary=True)
    bulk = Bulk(cluster, f"{table}_own", 1, rows.schema)
    assert "a dictionary of uuid" in bulk.refusal(bulk.upload(0, file))

    (tmp_path / "a.parquet").write_bytes(file)
    cluster.firth("import", table, str(tmp_path))

    low = "10000000-0000-4000-8000-000000000000"
    assert spark.table(f"firth.{table}").where(f"id > '{low}'").count() == 100


def test_a_node_takes_no_bounds_of_uuids(cluster: DevCluster, table: str) -> None:
    rows = pa.table({"id": uuids(HIGH[:1])})
    bulk = Bulk(cluster, table, 1, rows.schema)

    assert "bounds of uuid" in bulk.refusal(bulk.upload(0, parquet(rows, store_schema=False)))


VALUES = {
    "int": pa.array(range(40), pa.int32()),
    "string": pa.array(f"r{n:02d}" for n in range(40)),
    "binary": pa.array(bytes([n]) for n in range(40)),
    "fixed": pa.array([bytes([n]) * 3 for n in range(40)], pa.binary(3)),
    "uuid": uuids([uuid.UUID(int=n) for n in range(40)]),
    "decimal": pa.array([Decimal(n - 20) / 4 for n in range(40)], pa.decimal128(20, 2)),
    "date": pa.array(dt.date(2027, 1, 1) + dt.timedelta(n) for n in range(40)),
}


def test_a_stated_partition_is_checked_against_every_row(cluster: DevCluster, table: str) -> None:
    for kind, values in VALUES.items():
        rows = pa.table({"v": values})
        spec = [{"source-id": 1, "name": "shard", "transform": "bucket[2]"}]
        bulk = Bulk(cluster, f"{table}_{kind}", 1, rows.schema, partition_spec=spec)
        column = Schema(**bulk.status["schema"]).find_type("v")
        shards = list(map(BucketTransform(2).transform(column), values.to_pylist()))
        alike = [n for n, shard in enumerate(shards) if shard == shards[0]]
        stranger = next(n for n in range(alike[-1]) if n not in alike)

        # The least and the greatest value of each row group are in the stated partition.
        for extra, statistics in ([stranger], kind != "uuid"), ([None], False), ([], False):
            options = {"write_statistics": statistics, "row_group_size": len(alike)}
            options["use_dictionary"] = kind != "uuid"
            chosen = rows.take([*alike, alike[0], *extra, alike[-1]])
            report = bulk.upload(0, parquet(chosen, store_schema=False, **options))
            report["partitions"] = {report["files"][0]: {"shard": shards[0]}}
            if extra:
                assert "has rows of another" in bulk.refusal(report), kind
            else:
                assert bulk.must("PUT", "/parts/0", report)["accepted"]


def with_bad_page() -> bytes:
    """A whole footer, and a page without a checksum that cannot be decompressed."""
    content = parquet(pa.table({"n": range(1000)}), compression="zstd", use_dictionary=False)
    return content.replace(b"\x28\xb5\x2f\xfd", bytes(4))


def test_the_import_command_copies_no_page_that_cannot_be_decoded(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "0.parquet").write_bytes(with_bad_page())

    done = cluster.firth("import", table, str(tmp_path), check=False)

    assert done.returncode == 1
    assert "column 'n' cannot be decoded" in done.stderr


def test_a_node_takes_no_page_that_cannot_be_decoded(cluster: DevCluster, table: str) -> None:
    bulk = Bulk(cluster, table, 1, pa.schema([("n", pa.int64())]))

    assert "column 'n' cannot be decoded" in bulk.refusal(bulk.upload(0, with_bad_page()))


def test_pyiceberg_finds_the_nan_in_a_reported_file(cluster: DevCluster, table: str) -> None:
    rows = pa.table({"v": [1.5, math.nan]})
    bulk = Bulk(cluster, table, 1, rows.schema)
    assert "a NaN that its bounds leave out" in bulk.refusal(bulk.upload(0, parquet(rows)))
    bulk.work(0, parquet(rows, write_statistics=False), parquet(rows.slice(0, 1)))
    bulk.commit()

    assert cluster.catalog().load_table(table).scan("v is nan").to_arrow().num_rows == 1


def test_pyiceberg_finds_the_nan_that_the_python_client_imported(
    cluster: DevCluster, table: str
) -> None:
    rows = pa.table({"v": [1.5, math.nan]})
    with firth.Client(cluster.url) as client:
        job = client.bulk_import(str(uuid.uuid4()))
        job.plan(table, 1, rows.schema)
        job.write(0, rows, cluster.filesystem())
        job.commit()

    assert cluster.catalog().load_table(table).scan("v is nan").to_arrow().num_rows == 1

"""Spark as an import's worker, and as the reader of files that have no field IDs."""

import os
import runpy
from pathlib import Path
from typing import Any
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import all_types
from bulk import Bulk, parquet
from dev_cluster import ROOT, DevCluster

HISTORY = """
    select id as n, cast(id % 3 as byte) as lane, timestamp_seconds(1800000000 + id) as at,
           cast(id / 4 as decimal(9, 2)) as price, array(named_struct('x', id)) as path,
           map('k', string(id)) as labels
    from range(1000)
"""


def test_the_example_imports_a_frame(cluster: DevCluster, table: str, spark: Any) -> None:
    import_frame = runpy.run_path(str(ROOT / "examples" / "spark_import.py"))["import_frame"]
    history = spark.sql(HISTORY)

    for _ in range(2):
        status = import_frame(cluster.url, table, table, history, 3)
        assert (status["rows"], status["files"], status["version"]) == (1000, 3, 1)

    assert spark.table(f"firth.{table}").sort("n").collect() == history.collect()
    assert cluster.read(table, 0).num_rows == 1000
    assert cluster.polars(table).collect().height == 1000


def test_the_example_takes_names_with_dots(cluster: DevCluster, table: str, spark: Any) -> None:
    import_frame = runpy.run_path(str(ROOT / "examples" / "spark_import.py"))["import_frame"]
    frame = spark.sql("select id as `a.b`, named_struct('x.y', id) as `s.t` from range(5)")

    import_frame(cluster.url, table, table, frame, 2)

    assert sorted(spark.table(f"firth.{table}").collect()) == frame.collect()


def test_the_example_takes_null_structs(cluster: DevCluster, table: str, spark: Any) -> None:
    import_frame = runpy.run_path(str(ROOT / "examples" / "spark_import.py"))["import_frame"]
    point = "if(id = 1, null, named_struct('x', id, 'l', array(id)))"
    frame = spark.sql(f"select id, {point} as s, array({point}) as l from range(3)")

    import_frame(cluster.url, table, table, frame, 1)

    assert spark.table(f"firth.{table}").sort("id").collect() == frame.collect()


def test_the_example_writes_small_pages_of_large_values(tmp_path: Path) -> None:
    write = runpy.run_path(str(ROOT / "examples" / "spark_import.py"))["write"]
    frames = pa.record_batch({"frame": [os.urandom(100_000) for _ in range(200)]})
    with mock.patch.dict(write.__globals__, S3FileSystem=lambda **_: None):
        (file,) = write(iter([frames]), str(tmp_path / "0.parquet"), {"s3.region": ""})

    # The first page is the dictionary, which takes values until the writer looks at its size.
    chunk = pq.read_metadata(file).row_group(0).column(0)
    assert chunk.data_page_offset - chunk.dictionary_page_offset < 4 << 20


def test_sparks_own_files_are_taken_as_they_are(
    cluster: DevCluster, table: str, spark: Any, tmp_path: Path
) -> None:
    history = spark.sql(HISTORY)
    spark.conf.set("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS")
    history.write.parquet(str(tmp_path / "out"))
    bulk = Bulk(cluster, table, 1, history.toArrow().schema)
    bulk.work(0, *(file.read_bytes() for file in tmp_path.glob("out/*.parquet")))
    bulk.commit()

    late = "at >= timestamp '2027-01-15 08:16:00Z' and price > 245"
    read = spark.table(f"firth.{table}")
    assert read.sort("n").collect() == history.collect()
    assert read.where(late).count() == history.where(late).count() == 19
    assert cluster.read(table, 0).sort_by("n").to_pylist() == history.toArrow().to_pylist()


def test_sparks_search_for_orphans_spares_checkpoints_checksums_and_an_open_import(
    cluster: DevCluster, table: str, spark: Any
) -> None:
    rows = spark.range(1).toArrow()
    first = Bulk(cluster, table, 1, rows.schema)
    first.work(0, parquet(rows))
    first.commit()
    second = Bulk(cluster, table, 1, append=True)
    second.work(0, parquet(rows))
    stray = cluster.catalog().load_table(table).location() + "/data/stray.parquet"
    cluster.filesystem().open_output_stream(stray.removeprefix("s3://")).close()

    # The SQL procedure would spare whatever is under a day old.
    iceberg = spark._jvm.org.apache.iceberg.spark
    loaded = iceberg.Spark3Util.loadIcebergTable(spark._jsparkSession, f"firth.{table}")
    search = iceberg.actions.SparkActions.get().deleteOrphanFiles(loaded).usePrefixListing(True)

    assert list(search.olderThan(2**42).execute().orphanFileLocations()) == [stray]
    spark.sql(f"INSERT INTO firth.{table} VALUES (7)")
    loaded.refresh()
    # An earlier version's metadata file is garbage, but the checksums of Spark's files are not.
    deleted = list(search.execute().orphanFileLocations())
    assert [file for file in deleted if not file.endswith(".metadata.json")] == []
    second.commit()
    assert cluster.read(table, 0).num_rows == 3


@pytest.mark.parametrize(
    "asks_firth",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="Spark deletes the files itself"
            ),
        ),
    ],
)
def test_sparks_purge_leaves_the_files_of_a_query_under_way(
    cluster: DevCluster, table: str, spark: Any, asks_firth: bool
) -> None:
    # A catalog's settings are read when it is first used, so each case has its own.
    name = f"purging_{asks_firth}"
    for key, value in spark.conf.getAll.items():
        if key.startswith("spark.sql.catalog.firth"):
            spark.conf.set(key.replace("firth", name), value)
    spark.conf.set(f"spark.sql.catalog.{name}.rest-catalog-purge", str(asks_firth))
    rows = pa.table({"n": [1]})
    live = cluster.catalog().create_table(table, rows.schema)
    live.append(rows)
    [planned] = live.scan().plan_files()

    spark.sql(f"DROP TABLE {name}.{table} PURGE")

    assert not cluster.catalog().table_exists(table)
    assert live.io.new_input(planned.file.file_path).exists()


def test_spark_reads_pyarrows_files(cluster: DevCluster, table: str, spark: Any) -> None:
    # Spark has no type for a time of day.
    rows = all_types.table(range(9)).drop_columns("clock")
    bulk = Bulk(cluster, table, 1, rows.schema)
    bulk.work(
        0,
        *(
            parquet(
                rows.slice(n, 3),
                write_statistics=all_types.BOUNDED,
                use_dictionary=all_types.BOUNDED,
            )
            for n in (0, 3, 6)
        ),
    )
    bulk.commit()

    read = spark.table(f"firth.{table}")
    found = read.sort("n").toArrow()
    assert found.drop_columns("id").to_pylist() == rows.drop_columns("id").to_pylist()
    assert found["id"].to_pylist() == [n and str(n) for n in rows["id"].to_pylist()]
    for condition in ["price < -1", "day = date '1969-12-31'", "text > 'n'", "wide < 0"]:
        assert [row.n for row in read.where(condition).sort("n").collect()] == [0, 3, 6], condition


def test_a_replace_takes_away_rows_that_have_delete_files(
    cluster: DevCluster, table: str, spark: Any
) -> None:
    def load(numbers: list[int], schema: pa.Schema = None, **plan: Any) -> None:
        bulk = Bulk(cluster, table, 1, schema, **plan)
        bulk.work(0, parquet(pa.table({"n": numbers})))
        bulk.commit()

    merging = {"write.delete.mode": "merge-on-read"}
    load([1, 2, 3], pa.schema([("n", pa.int64())]), properties=merging)
    spark.sql(f"DELETE FROM firth.{table} WHERE n = 2")
    load([2, 4], replace="table")

    spark.sql(f"REFRESH TABLE firth.{table}")
    assert sorted(row.n for row in spark.table(f"firth.{table}").collect()) == [2, 4]
    deletes = [
        s.summary["total-delete-files"] for s in cluster.catalog().load_table(table).snapshots()
    ]
    assert deletes == ["0", "1", "0"]

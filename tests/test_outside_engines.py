"""PyIceberg and Spark change tables through the catalog while those tables take streams."""

import contextlib
import json
import os
import threading
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import pyarrow as pa
import pytest
from pyarrow.fs import FileSelector
from pyiceberg.exceptions import BadRequestError, CommitFailedException
from pyiceberg.expressions.parser import parse
from pyiceberg.expressions.visitors import manifest_evaluator
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.table import Table
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import LongType, NestedField, StringType, UUIDType

import firth
from dev_cluster import DevCluster, eventually
from spark import spark_session

SCHEMA = pa.schema([("robot", pa.string()), ("n", pa.int32())])
STREAMING = {"firth.bucket-key": "robot", "firth.buckets": "8"}


@contextlib.contextmanager
def streaming(cluster: DevCluster, table: str) -> Iterator[list[int]]:
    """Writes n = 0, 1, 2, ... until the block ends, and yields the list of those written."""
    written: list[int] = []
    stop = threading.Event()

    def stream() -> None:
        with firth.Client(cluster.url) as client, client.writer(table) as writer:
            while not stop.wait(0.01):
                writer.write([{"robot": f"robot-{len(written) % 50}", "n": len(written)}])
                written.append(len(written))

    with ThreadPoolExecutor(1) as pool:
        done = pool.submit(stream)
        try:
            cluster.read(table, 1)
            yield written
        finally:
            stop.set()
        done.result()


def stale_table(cluster: DevCluster, table: str) -> Table:
    """The table as it was before the last flush."""
    stale: Table = cluster.catalog().load_table(table)
    cluster.read(table, stale.scan().count() + 1)
    return stale


def numbers(cluster: DevCluster, table: str, rows: int) -> list[int]:
    return sorted(cluster.read(table, rows)["n"].to_pylist())


def hold_of(cluster: DevCluster, table: str) -> Any:
    return json.loads(cluster.get(f"catalog/tables/{table.replace('.', '/')}"))["table"]["hold"]


@pytest.mark.timed
def test_pyiceberg_appends_and_deletes_while_rows_stream(cluster: DevCluster, table: str) -> None:
    """Every commit is stale, and is made at its first try. Each delete precedes compaction."""
    cluster.catalog().create_table(table, SCHEMA, properties=STREAMING)
    extra = pa.table({"robot": ["by-hand"] * 2, "n": [-1, -2]}, SCHEMA)

    with streaming(cluster, table) as written:
        stale_table(cluster, table).append(extra)
        stale_table(cluster, table).delete("n = -2", snapshot_properties={"ticket": "17"})
        # One file goes whole and another is rewritten, in two snapshots; then a third adds rows.
        stale_table(cluster, table).overwrite(extra.slice(1), overwrite_filter="n <= 0")

    assert numbers(cluster, table, len(written)) == [-2, *written[1:]]
    summaries = [each.summary for each in cluster.catalog().load_table(table).snapshots()]
    assert [each["deleted-records"] for each in summaries if each and each["ticket"]] == ["2"]


def test_pyiceberg_does_not_delete_past_another_engines_commit(
    cluster: DevCluster, table: str
) -> None:
    cluster.catalog().create_table(table, SCHEMA, properties=STREAMING)

    with streaming(cluster, table) as written:
        first, second = stale_table(cluster, table), stale_table(cluster, table)
        second.delete("n = 0")
        with pytest.raises(CommitFailedException):
            first.delete("n = 0")

    assert numbers(cluster, table, len(written) - 1) == written[1:]


def test_pyiceberg_polls_without_metadata_files(cluster: DevCluster, table: str) -> None:
    cluster.catalog().create_table(table, SCHEMA, properties=STREAMING)
    polled = cluster.catalog(**{"header.Prefer": "no-metadata-file"}).load_table(table)

    with streaming(cluster, table) as written:
        pass

    cluster.read(table, len(written))
    assert polled.refresh().scan().to_arrow().num_rows == len(written)
    assert polled.metadata_location is None


def test_pyiceberg_owns_a_table_that_takes_no_streams(cluster: DevCluster, table: str) -> None:
    with cluster.catalog().create_table_transaction(table, SCHEMA) as staged:
        staged.append(pa.table({"robot": ["a"], "n": [1]}, SCHEMA))
    plain = cluster.catalog().load_table(table)
    first = plain.snapshots()[0].snapshot_id

    plain.overwrite(pa.table({"robot": ["b", "c"], "n": [2, 3]}, SCHEMA))
    assert numbers(cluster, table, 2) == [2, 3]
    plain.manage_snapshots().rollback_to_snapshot(first).commit()
    assert numbers(cluster, table, 1) == [1]


def test_old_and_new_firmware_write_side_by_side(cluster: DevCluster, table: str) -> None:
    live = cluster.catalog().create_table(table, SCHEMA, properties=STREAMING)

    with streaming(cluster, table) as written:
        with live.update_schema() as update:
            update.add_column("firmware", StringType())
            update.update_column("n", LongType())
        with live.update_schema() as update:
            update.rename_column("robot", "robot_id")
        with firth.Client(cluster.nodes[1].http) as client, client.writer(table) as writer:
            writer.write([{"robot_id": "robot-1", "n": 2**40, "firmware": "2.0"}])
        before = len(written)
        eventually(lambda: len(written) > before + 200 or None, "old firmware to go on")
        with pytest.raises(BadRequestError, match="bucket key"), live.update_schema() as update:
            update.delete_column("robot_id")

    assert numbers(cluster, table, len(written) + 1) == [*written, 2**40]
    rows = cluster.read(table, 1)
    assert rows["robot_id"].null_count == 0
    assert rows["firmware"].drop_null().to_pylist() == ["2.0"]


def test_no_manifest_of_uuid_partitions_is_wrongly_skipped(cluster: DevCluster, table: str) -> None:
    ids = [uuid.UUID(f"{digit}0000000-0000-4000-8000-000000000000") for digit in "19f"]
    live = cluster.catalog().create_table(
        table,
        Schema(NestedField(1, "robot", UUIDType(), required=True)),
        partition_spec=PartitionSpec(PartitionField(1, 1000, IdentityTransform(), "robot")),
        properties={
            "firth.bucket-key": "robot",
            "firth.buckets": "1",
            "firth.allow-unportable-partitions": "true",
        },
    )
    with firth.Client(cluster.url) as client, client.writer(table) as writer:
        writer.write([{"robot": robot} for robot in ids])
    [manifest] = eventually(lambda: live.refresh().current_snapshot(), "rows").manifests(live.io)

    # A whole scan cannot show it: PyIceberg 0.11 matches no UUID partition value to any filter.
    for robot in ids:
        wanted = parse(f"robot = '{robot}'")
        assert manifest_evaluator(live.spec(), live.schema(), wanted)(manifest)


def test_spark_creates_inserts_and_deletes(cluster: DevCluster, table: str) -> None:
    settings = "'firth.bucket-key' = 'robot', 'firth.buckets' = '8'"
    with spark_session(cluster) as spark:
        spark.sql(
            f"CREATE TABLE firth.{table} TBLPROPERTIES ({settings}) "
            "AS SELECT 'by-hand' AS robot, CAST(-id AS int) AS n FROM range(1, 4)"
        )
        with streaming(cluster, table) as written:
            cluster.read(table, 100)
            spark.sql(f"INSERT INTO firth.{table} (robot, n) VALUES ('by-hand', -4)")
            spark.sql(f"DELETE FROM firth.{table} WHERE n IN (-2, 0)")
            mode = "'write.delete.mode' = 'merge-on-read'"
            spark.sql(f"ALTER TABLE firth.{table} SET TBLPROPERTIES ({mode})")
            spark.sql(f"DELETE FROM firth.{table} WHERE n = 1")
            before = len(written)
            eventually(lambda: len(written) > before + 100 or None, "the stream to go on")

        expected = [-4, -3, -1, *written[2:]]
        assert numbers(cluster, table, len(expected)) == expected
        rows = spark.sql(f"SELECT n FROM firth.{table} ORDER BY n").collect()
        assert [row.n for row in rows] == expected


def test_sparks_statements_keep_arriving_rows_or_are_refused(
    cluster: DevCluster, table: str
) -> None:
    cluster.catalog().create_table(table, SCHEMA, properties=STREAMING)
    name = f"firth.{table}"
    with spark_session(cluster) as spark, streaming(cluster, table) as written:
        cluster.read(table, 3)
        read = spark.table(name).localCheckpoint()
        cluster.read(table, read.count() + 1)
        eventually(lambda: hold_of(cluster, table).get("applications"), "the scan's report")
        with pytest.raises(Exception, match="may have arrived while it ran"):
            read.where("n > 0").writeTo(name).overwritePartitions()
        with pytest.raises(Exception, match="may have arrived while it ran"):
            read.where("n > 0").write.insertInto(name, overwrite=True)
        spark.sql(f"UPDATE {name} SET n = -2 WHERE n = 0")
        spark.sql(
            f"MERGE INTO {name} t USING (SELECT 1 AS n) s ON t.n = s.n "
            "WHEN MATCHED THEN UPDATE SET n = -1"
        )

    assert numbers(cluster, table, len(written)) == [-2, -1, *written[2:]]


def test_sparks_empty_overwrite_and_truncation_remove_the_right_rows_or_none(
    cluster: DevCluster, table: str
) -> None:
    once = {"commit.retry.num-retries": "1"}
    cluster.catalog().create_table(table, SCHEMA, properties={**STREAMING, **once})
    name = f"firth.{table}"

    def write(n: int, rows: int) -> None:
        with firth.Client(cluster.url) as client, client.writer(table) as writer:
            writer.write([{"robot": "r1", "n": n}])
        cluster.read(table, rows)

    with spark_session(cluster) as spark:
        write(1, 1)
        # Analysis loads the table, and nothing runs yet.
        sql = f"INSERT OVERWRITE {name} SELECT * FROM {name} WHERE n % 50 = 48"
        session = spark._jsparkSession
        state = session.sessionState()
        skip = getattr(spark._jvm, "org.apache.spark.sql.execution.CommandExecutionMode").SKIP()
        overwrite = state.executePlan(state.sqlParser().parsePlan(sql), skip).executedPlan()
        write(2, 2)
        with pytest.raises(Exception, match="may have arrived while it ran"):
            overwrite.executeCollect()
        assert numbers(cluster, table, 0) == [1, 2]

        # Planning looks for whole files, which is no read of their rows.
        sql = f"DELETE FROM {name} WHERE n > 0"
        delete = state.executePlan(state.sqlParser().parsePlan(sql), skip).executedPlan()
        write(3, 3)
        delete.executeCollect()
        assert numbers(cluster, table, 0) == []

        # A frame that was read through an earlier load, and is empty.
        write(4, 1)
        empty = spark.table(name).where("n % 50 = 48").localCheckpoint()
        write(5, 2)
        with pytest.raises(Exception, match="may have arrived while it ran"):
            empty.write.insertInto(name, overwrite=True)
        assert numbers(cluster, table, 0) == [4, 5]

    # Firth has a writer's scans reported, whatever its own setting.
    cache = {
        "cache-enabled": "true",
        "cache.expiration-interval-ms": "-1",
        "rest-metrics-reporting-enabled": "false",
    }
    with spark_session(cluster, cache) as spark:
        spark.sql(f"DESCRIBE {name}").collect()
        write(6, 3)
        spark.sql(f"TRUNCATE TABLE {name}")
        assert numbers(cluster, table, 0) == []

        # A count that Spark takes from the manifests is no sign of a delete.
        write(7, 1)
        spark.sql(f"REFRESH TABLE {name}")
        empty = spark.table(name).where("n % 50 = 48").localCheckpoint()
        spark.sql(f"SELECT count(*) FROM {name}").collect()
        write(8, 2)
        with pytest.raises(Exception, match="may have arrived while it ran"):
            empty.write.insertInto(name, overwrite=True)
        assert numbers(cluster, table, 0) == [7, 8]

        # Nor is a search for whole files, once the load has served a query.
        spark.sql(f"EXPLAIN DELETE FROM {name} WHERE n = 7").collect()
        with pytest.raises(Exception, match="may have arrived while it ran"):
            empty.write.insertInto(name, overwrite=True)
        with pytest.raises(Exception, match="REFRESH TABLE"):
            spark.sql(f"TRUNCATE TABLE {name}")
        assert numbers(cluster, table, 0) == [7, 8]


def test_sparks_ordinary_statements_work_on_a_partitioned_table(
    cluster: DevCluster, table: str
) -> None:
    name = f"firth.{table}"
    settings = "'firth.bucket-key' = 'robot', 'firth.buckets' = '2'"

    def write(*values: int, rows: int) -> None:
        with firth.Client(cluster.url) as client, client.writer(table) as writer:
            writer.write([{"robot": "r1", "n": n} for n in values])
        cluster.read(table, rows)

    with spark_session(cluster) as spark:
        spark.sql(
            f"CREATE TABLE {name} (robot string, n int) "
            f"PARTITIONED BY (n) TBLPROPERTIES ({settings})"
        )
        write(1, 2, rows=2)
        spark.sql(f"DELETE FROM {name} WHERE n = 1")
        assert numbers(cluster, table, 0) == [2]
        write(3, rows=2)
        spark.sql(f"TRUNCATE TABLE {name}")
        assert numbers(cluster, table, 0) == []

        write(4, 5, rows=2)
        assert len(spark.table(name).collect()) == 2
        spark.sql(f"INSERT INTO {name} (robot, n) VALUES ('by-hand', 6)")
        spark.sql(f"INSERT OVERWRITE {name} SELECT * FROM {name} WHERE n > 4")
        assert numbers(cluster, table, 0) == [5, 6]

        # After a query, this is what an empty overwrite by that query's result sends.
        write(7, rows=3)
        with pytest.raises(Exception, match="new application"):
            spark.sql(f"TRUNCATE TABLE {name}")
        spark.sql(f"DELETE FROM {name} WHERE n = 7 AND robot = 'r1'")
        assert numbers(cluster, table, 0) == [5, 6]


def test_sparks_statements_remove_only_the_imported_rows_that_they_read(
    cluster: DevCluster, table: str
) -> None:
    name = f"firth.{table}"
    row = {"place": {"x": 1}, "tags": ["a"]}
    cluster.catalog().create_table(table, pa.Table.from_pylist([{"n": 0, **row}]).schema)

    def load(*values: int) -> None:
        with (
            mock.patch.dict(os.environ, cluster.environment()),
            firth.Client(cluster.url) as client,
        ):
            job = client.bulk_import(str(uuid.uuid4()))
            job.plan(table, 1, append=True)
            job.write(0, pa.Table.from_pylist([{"n": n, **row} for n in values]))
            job.commit()

    with spark_session(cluster) as spark:
        load(1, 2)
        spark.sql(f"INSERT OVERWRITE {name} SELECT * FROM {name} WHERE n > 1")
        read = spark.table(name).localCheckpoint()
        load(3, 4)
        spark.sql(f"DELETE FROM {name} WHERE n = 3")
        load(5, 6)
        spark.sql(f"UPDATE {name} SET tags = NULL")
        with pytest.raises(Exception, match="may have arrived while it ran"):
            read.write.insertInto(name, overwrite=True)
        with pytest.raises(Exception, match="may have arrived while it ran"):
            read.writeTo(name).createOrReplace()
        with pytest.raises(Exception, match="may have arrived while it ran"):
            read.where("n < 0").writeTo(name).createOrReplace()
        assert numbers(cluster, table, 0) == [2, 4, 5, 6]

    with spark_session(cluster) as spark:
        load(7)
        spark.sql(f"TRUNCATE TABLE {name}")

    assert numbers(cluster, table, 0) == []


def test_sparks_report_of_a_scan_for_a_change_holds_compaction_until_its_commit(
    cluster: DevCluster, table: str
) -> None:
    def held_s() -> float:
        hold = hold_of(cluster, table)
        ends = [hold["until_ms"]]
        for one in hold.get("applications", []):
            ends += [one["holds_until_ms"], *one["loads"].values()]
        return float(max(ends) / 1000 - time.time())

    cluster.catalog().create_table(table, SCHEMA, properties=STREAMING)
    with spark_session(cluster) as spark, streaming(cluster, table):
        spark.sql(f"SELECT n FROM firth.{table}").collect()
        assert held_s() < 30
        spark.sql(f"DELETE FROM firth.{table} WHERE n % 1000000 = 0")
        assert held_s() < 30
        spark.sql(f"SELECT _file FROM firth.{table}").collect()
        eventually(lambda: held_s() > 3_000 or None, "the hold")


def test_the_steps_of_trinos_create_table_find_an_empty_location(
    cluster: DevCluster, table: str
) -> None:
    """Trino stages a table only in a namespace with a location, and then lists the table's."""
    catalog, schema = cluster.catalog(), pa.schema([("n", pa.int64())])
    if "location" in catalog.load_namespace_properties("test"):
        made = catalog.create_table_transaction(table, schema).table_metadata
    else:
        made = catalog.create_table(table, schema).metadata
    folder = FileSelector(made.location.removeprefix("s3://"), allow_not_found=True, recursive=True)
    assert not cluster.filesystem().get_file_info(folder)


def test_a_namespaces_location_is_its_own_or_holds_nothing(cluster: DevCluster, table: str) -> None:
    """An engine may delete what lies there when it drops the namespace."""
    catalog = cluster.catalog()
    catalog.create_table(table, SCHEMA)
    given = catalog.load_namespace_properties("test")["location"]
    folder = FileSelector(given.removeprefix("s3://"), allow_not_found=True, recursive=True)
    assert not cluster.filesystem().get_file_info(folder)

    catalog.create_namespace("located", {"location": "s3://lake/mine"})
    assert catalog.load_namespace_properties("located") == {"location": "s3://lake/mine"}
    catalog.drop_namespace("located")

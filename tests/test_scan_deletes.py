"""`firth scan` leaves out the rows that delete files remove, whichever columns it is asked for."""

import json
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.io.pyarrow import schema_to_pyarrow

import firth
from dev_cluster import DevCluster


def delete_equal(cluster: DevCluster, spark: Any, table: str, path: str, row: Any) -> None:
    loaded = cluster.catalog().load_table(table)
    rows = pa.Table.from_pylist([row], schema_to_pyarrow(loaded.schema().select(path)))
    uri = f"{loaded.location()}/data/delete-{path}.parquet"
    with loaded.io.new_output(uri).create() as out:
        pq.write_table(rows, out, store_schema=False)
    ids = spark.sparkContext._gateway.new_array(spark._jvm.int, 1)
    ids[0] = loaded.schema().find_field(path).field_id
    iceberg = spark._jvm.org.apache.iceberg
    in_java = iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, f"firth.{table}")
    in_java.refresh()
    file = iceberg.FileMetadata.deleteFileBuilder(in_java.spec()).ofEqualityDeletes(ids)
    file.withPath(uri).withFileSizeInBytes(len(loaded.io.new_input(uri))).withRecordCount(1)
    in_java.newRowDelta().addDeletes(file.build()).commit()


def test_deletes_by_members_and_by_dropped_columns(
    cluster: DevCluster, table: str, spark: Any
) -> None:
    columns = "k string, n int, s struct<a int, b int>, z int"
    cluster.firth(
        "table", "create", table, columns, "--key=k", "--set=write.delete.mode=merge-on-read"
    )
    with firth.Client(cluster.url).writer(table) as writer:
        rows = [{"k": "k", "n": n, "s": {"a": n, "b": n}, "z": n} for n in range(6)]
        writer.wait_visible(writer.write(rows))
    spark.sql(f"delete from firth.{table} where n = 1")
    delete_equal(cluster, spark, table, "s.a", {"s": {"a": 2}})
    delete_equal(cluster, spark, table, "s.b", {"s": {"b": 3}})
    delete_equal(cluster, spark, table, "z", {"z": 4})

    def scan(*options: str) -> list[Any]:
        lines = cluster.firth("scan", table, "--json", *options).stdout.splitlines()
        return [json.loads(line) for line in lines]

    assert scan("--select=n") == [{"n": 0}, {"n": 5}]
    loaded = cluster.catalog().load_table(table)
    loaded.update_schema().delete_column("z").delete_column("s.b").commit()
    loaded.update_schema().rename_column("n", "z").commit()
    assert scan() == [{"k": "k", "z": n, "s": {"a": n}} for n in (0, 5)]
    assert cluster.firth("scan", table, "--count").stdout == "2\n"

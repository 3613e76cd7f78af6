import json
import uuid

import pyarrow as pa

import all_types
import firth
from dev_cluster import DevCluster


def test_the_catalog_says_where_the_store_is(cluster: DevCluster) -> None:
    _, config = cluster.request("GET", "/iceberg/v1/config")

    assert config["defaults"]["s3.endpoint"] == cluster.store["endpoint"]


def test_the_life_of_a_table(cluster: DevCluster, table: str) -> None:
    columns = "robot string not null, ts timestamptz, n int, pose struct<x double>, old binary"
    create = ["table", "create", table, columns, "--key", "robot", "--partition-by", "day(ts)"]
    cluster.firth(*create, "--buckets", "8")
    assert "exists" in cluster.firth(*create, check=False).stderr
    assert table in cluster.firth("table", "list", "test").stdout.split()

    changes = ["--add", "tags list<string>, pose.y double", "--widen", "n long", "--drop", "old"]
    changes += ["--rename", "ts=at", "--set", "team=maps"]
    shown = json.loads(cluster.firth("table", "alter", table, *changes, "--json").stdout)

    assert [(c["name"], c["type"]) for c in shown["columns"] if c["name"][0] != "_"] == [
        ("robot", "string not null"),
        ("at", "timestamptz"),
        ("n", "long"),
        ("pose", "struct<x double, y double>"),
        ("tags", "list<string>"),
    ]
    assert (shown["key"], shown["buckets"], shown["partitioning"]) == ("robot", 8, ["day(at)"])
    assert shown["properties"]["team"] == "maps"

    cluster.firth("table", "drop", table)
    gone = cluster.firth("table", "show", table, check=False)
    assert gone.returncode == 1
    assert gone.stderr.count("\n") == 1
    assert table in gone.stderr


def test_scanned_rows_can_be_written_again(cluster: DevCluster, table: str) -> None:
    copy = f"{table}_copy"
    with firth.Client(cluster.url) as client:
        for name in (table, copy):
            client.create_table(name, all_types.SCHEMA, key="robot")
        writer = client.writer(table)
        writer.wait_visible(writer.write(all_types.rows(range(6))))

    lines = cluster.firth("scan", table, "--json", "--select", ",".join(all_types.SCHEMA.names))
    rows = [json.loads(line) for line in lines.stdout.splitlines()]
    status, answer = cluster.request(
        "POST", f"/api/tables/{copy}/writes", rows, {"Idempotency-Key": "copy:1"}
    )

    assert status == 200, answer
    assert all_types.values(cluster.read(copy, 6)) == all_types.rows(range(6))


def test_scan_filters_streamed_and_imported_rows(cluster: DevCluster, table: str) -> None:
    cluster.firth(
        "table", "create", table, "robot string, n long, to list<struct<x int>>", "--key=robot"
    )
    with firth.Client(cluster.url) as client:
        job = client.bulk_import(str(uuid.uuid4()))
        job.plan(table, 1)
        job.write(0, pa.table({"n": [1, 2, None], "robot": ["a", "b", "b"]}), cluster.filesystem())
        imported = job.commit().version
        writer = client.writer(table)
        writer.wait_visible(writer.write([{"robot": "b", "n": n, "to": []} for n in (3, 4)]))

    shown = cluster.firth("scan", table, "--where=robot=b", "--where", "n != 4", "--select=n,to")

    assert shown.stdout.split() == ["n", "to", "2", "null", "3", "[]", "(2", "rows)"]
    assert cluster.firth("scan", table, "--count", "--at", str(imported)).stdout == "3\n"
    assert "'n'" in cluster.firth("scan", table, "--where", "n>many", check=False).stderr

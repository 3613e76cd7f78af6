"""Damage on the store stops its table, is shown everywhere, and ends when it is repaired."""

import os
import re
import shutil
import signal
import urllib.request
from pathlib import Path
from typing import Any

import pyarrow as pa

from browser import browser
from dev_cluster import ROOT, DevCluster, await_exit, dev_cluster, eventually

HEAD = "catalog/tables/test/hurt"


def create(cluster: DevCluster, table: str) -> None:
    schema = pa.schema([pa.field("robot", pa.string(), nullable=False)])
    cluster.catalog().create_namespace_if_not_exists("test")
    cluster.catalog().create_table(table, schema, properties={"firth.bucket-key": "robot"})


def write(cluster: DevCluster, table: str, write_id: str) -> tuple[int, Any]:
    path = f"/api/tables/{table}/writes"
    return cluster.request("POST", path, {"robot": "r"}, {"Idempotency-Key": write_id})


def put(cluster: DevCluster, key: str, content: bytes) -> None:
    with cluster.filesystem().open_output_stream(f"{cluster.store['bucket']}/{key}") as out:
        out.write(content)


def damage(cluster: DevCluster) -> list[Any]:
    return list(cluster.request("GET", "/api/cluster")[1]["damage"])


def test_a_damaged_head_is_shown_stops_only_its_table_and_heals(tmp_path: Path) -> None:
    with dev_cluster(tmp_path, nodes=1) as cluster:
        for table in ["test.hurt", "test.well"]:
            create(cluster, table)
        assert write(cluster, "test.hurt", "w:1")[0] == 200
        cluster.read("test.hurt", 1)

        good = cluster.get(HEAD)
        put(cluster, HEAD, good.replace(b'"generation":1', b'"generation":3'))
        assert cluster.request("GET", "/iceberg/v1/namespaces/test/tables/hurt")[0] == 503
        status, answer = write(cluster, "test.hurt", "w:2")
        assert (status, answer["error"]["retry"]) == (503, True)
        assert HEAD in answer["error"]["message"]
        assert write(cluster, "test.well", "w:1")[0] == 200

        line = cluster.firth("status").stdout.splitlines()[1]
        assert line.split()[:2] == [HEAD, "test.hurt"]
        metrics = urllib.request.urlopen(f"{cluster.url}/metrics").read().decode()
        assert f'firth_damaged_objects{{object="{HEAD}",table="test.hurt"}} 1' in metrics
        if shutil.which("chromedriver"):
            with browser() as page:
                page.open(cluster.url)
                eventually(lambda: page.texts("#damage code") == [HEAD] or None, "the damage")

        put(cluster, HEAD, good)
        eventually(lambda: not damage(cluster) or None, "the repair to be noticed")
        assert write(cluster, "test.hurt", "w:2")[0] == 200
        assert cluster.read("test.hurt", 2).num_rows == 2


def test_the_manuals_steps_free_the_name_of_a_head_that_was_lost_under_writes(
    tmp_path: Path,
) -> None:
    manual = (ROOT / "docs/troubleshooting.md").read_text().partition("# Giving up a lost head")[2]
    free_name = re.findall(r"```json\n(.*?)```", manual, re.S)[0]
    with dev_cluster(tmp_path, nodes=1) as cluster:
        for table in ["test.hurt", "test.well"]:
            create(cluster, table)
            assert write(cluster, table, "w:1")[0] == 200
        cluster.read("test.hurt", 1)
        files = [
            task.file.file_path
            for task in cluster.catalog().load_table("test.hurt").scan().plan_files()
        ]
        for table in ["test.hurt", "test.well"]:
            assert write(cluster, table, "w:2")[0] == 200
        node = cluster.nodes[0]
        os.kill(node.pid, signal.SIGKILL)
        await_exit(node.pid)

        put(cluster, HEAD, free_name.encode())

        with cluster.serving(node.name, int(node.http.rpartition(":")[2])):
            assert cluster.read("test.well", 2).num_rows == 2
            assert cluster.catalog().list_tables("test") == [("test", "well")]
            create(cluster, "test.hurt")
            status, answer = write(cluster, "test.hurt", "w:1")
            assert (status, answer["parts"][0]["duplicate"]) == (200, False)
            assert cluster.read("test.hurt", 1).num_rows == 1
            assert not damage(cluster)
            kept = cluster.filesystem().get_file_info([f.removeprefix("s3://") for f in files])
            assert [found.is_file for found in kept] == [True]

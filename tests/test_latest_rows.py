"""Stock readers get each key's latest row, whichever way it came into its table."""

import os
import signal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

import all_types
import firth
from dev_cluster import DevCluster, await_exit, dev_cluster, eventually
from test_backup import put_back, take_backup


def await_latest(cluster: DevCluster, table: str, notes: list[str]) -> None:
    def has_them() -> bool | None:
        rows = cluster.catalog().load_table(f"{table}__latest").scan().to_arrow()
        return sorted(rows["note"].to_pylist()) == notes or None

    eventually(has_them, f"the latest rows to be {notes}")


def create(cluster: DevCluster, table: str) -> None:
    columns = "robot string, n long, note string"
    cluster.firth("table", "create", table, columns, "--key=robot", "--set=firth.latest-by=n")


def write(cluster: DevCluster, table: str, *rows: dict[str, Any]) -> None:
    with firth.Client(cluster.url) as client, client.writer(table) as writer:
        writer.wait_visible(writer.write(list(rows)))


def test_streams_imports_and_an_engines_delete_all_show(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    create(cluster, table)
    write(cluster, table, *({"robot": r, "n": 5, "note": f"streamed {r}"} for r in "ab"))
    night = pa.table({"note": ["old", "imported b"], "n": [1, 9], "robot": ["a", "b"]})
    pq.write_table(night, tmp_path / "night.parquet")
    cluster.firth("import", table, str(tmp_path / "night.parquet"), "--append")
    await_latest(cluster, table, ["imported b", "streamed a"])

    cluster.firth("table", "alter", table, "--add=charge double")
    write(cluster, table, {"robot": "c", "n": 1, "note": "streamed c", "charge": 0.5})
    cluster.catalog().load_table(table).delete("note = 'streamed a'")

    await_latest(cluster, table, ["imported b", "old", "streamed c"])
    frame = cluster.polars(f"{table}__latest").sort("robot").collect()
    assert frame.columns == cluster.polars(table).collect().columns
    assert frame["charge"].to_list() == [None, None, 0.5]


def test_values_of_every_type_are_kept(cluster: DevCluster, table: str) -> None:
    with firth.Client(cluster.url) as client:
        client.create_table(table, all_types.SCHEMA, key="n")
        cluster.firth("table", "alter", table, "--set=firth.latest-by=_offset")
        writer = client.writer(table)
        for numbers in range(30), range(20, 40):
            writer.wait_visible(writer.write(all_types.table(numbers)))
            rows = cluster.read(f"{table}__latest", numbers.stop)

    assert all_types.values(rows) == all_types.values(all_types.table(range(40)))


def test_they_are_restored_with_their_source(tmp_path: Path) -> None:
    with dev_cluster(tmp_path, nodes=1) as cluster:
        create(cluster, "test.t")
        write(cluster, "test.t", {"robot": "a", "n": 1, "note": "backed up"})
        await_latest(cluster, "test.t", ["backed up"])
        node = cluster.nodes[0]
        port = int(node.http.rpartition(":")[2])
        os.kill(node.pid, signal.SIGKILL)
        await_exit(node.pid)
        backup = take_backup(cluster)
        with cluster.serving(node.name, port):
            write(cluster, "test.t", {"robot": "a", "n": 2, "note": "lost"})
            await_latest(cluster, "test.t", ["lost"])

        put_back(cluster, backup)

        with cluster.serving(node.name, port):
            write(cluster, "test.t", {"robot": "b", "n": 1, "note": "new"})
            await_latest(cluster, "test.t", ["backed up", "new"])

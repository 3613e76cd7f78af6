"""A backup that is taken as the manual says restores every acknowledged row, and its write IDs."""

import os
import signal
from pathlib import Path

import pyarrow as pa
import pytest
from pyarrow import fs

import firth
from dev_cluster import DevCluster, await_exit, dev_cluster, eventually
from test_damage import create, damage, get, put, write


def keys(cluster: DevCluster) -> list[str]:
    bucket = cluster.store["bucket"]
    found = cluster.filesystem().get_file_info(fs.FileSelector(bucket, recursive=True))
    return [info.path.removeprefix(f"{bucket}/") for info in found if info.is_file]


def acknowledge(cluster: DevCluster, write_id: str) -> None:
    eventually(lambda: write(cluster, "test.kept", write_id)[0] == 200 or None, write_id)


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=["drained", "one instant"])
def test_a_backup_is_restored_over_a_store_that_has_moved_on(tmp_path: Path, how: int) -> None:
    with dev_cluster(tmp_path, nodes=1) as cluster:
        create(cluster, "test.kept")
        client = firth.Client(cluster.url)
        client.create_table("test.lost", pa.schema({"robot": pa.string()}), key="robot")
        writer = client.writer("test.lost")
        for number in range(3):
            acknowledge(cluster, f"w:{number}")
        node = cluster.nodes[0]
        port = int(node.http.rpartition(":")[2])
        os.kill(node.pid, how)
        await_exit(node.pid)
        backup = {key: get(cluster, key) for key in keys(cluster)}
        with cluster.serving(node.name, port):
            acknowledge(cluster, "w:3")
            writer.write({"robot": "r"}).result()

        for key in keys(cluster):
            cluster.filesystem().delete_file(f"{cluster.store['bucket']}/{key}")
        for key, content in backup.items():
            put(cluster, key, content)

        with cluster.serving(node.name, port):
            assert cluster.read("test.kept", 3).num_rows == 3
            acknowledge(cluster, "w:3")
            for number in range(3):
                assert write(cluster, "test.kept", f"w:{number}")[1]["parts"][0]["duplicate"]
            assert cluster.read("test.kept", 4).num_rows == 4
            assert not damage(cluster)
            writer.write({"robot": "r"})
            with pytest.raises(firth.FirthError, match="gone back to an older copy"):
                writer.flush()
            writer.write({"robot": "r"})
            client.close()

"""A backup that is taken as the manual says restores every acknowledged row, and its write IDs."""

import contextlib
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import sys
from pathlib import Path

import confluent_kafka as kafka
import pyarrow as pa
import pytest

import firth
from dev_cluster import DevCluster, await_exit, dev_cluster, eventually
from test_damage import create, damage, put, write
from test_kafka_groups import connection, group_offset
from test_manual import examples, run_example


def acknowledge(cluster: DevCluster, write_id: str) -> None:
    eventually(lambda: write(cluster, "test.kept", write_id)[0] == 200 or None, write_id)


def take_backup(cluster: DevCluster) -> dict[str, bytes]:
    """Copies until nothing changes, as a killed node's last requests may still take effect."""
    return eventually(lambda: x if (x := cluster.objects()) == cluster.objects() else None, "quiet")


def put_back(cluster: DevCluster, backup: dict[str, bytes]) -> None:
    """Starts again if a killed node's last request takes effect in the restored store."""

    def restored() -> bool | None:
        for key in cluster.list_keys():
            cluster.delete(key)
        for key, content in backup.items():
            put(cluster, key, content)
        return cluster.objects() == backup or None

    eventually(restored, "the store to equal the backup")


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=["drained", "one instant"])
def test_a_backup_is_restored_over_a_store_that_has_moved_on(tmp_path: Path, how: int) -> None:
    with dev_cluster(tmp_path, nodes=1) as cluster:
        create(cluster, "test.kept")
        client = firth.Client(cluster.url)
        client.create_table("test.lost", pa.schema({"robot": pa.string()}), key="robot")
        writer = client.writer("test.lost")
        for number in range(3):
            acknowledge(cluster, f"w:{number}")
        group_offset(cluster, "test.kept", commit=3)
        follower = client.follow("test.kept", "earliest")
        assert len(list(itertools.islice(follower, 3))) == 3
        before_backup = follower.position
        (saved := tmp_path / "position").write_text(before_backup)
        tail = "tail", "test.kept", "--limit", "1", "--position", str(saved)
        node = cluster.nodes[0]
        port = int(node.http.rpartition(":")[2])
        os.kill(node.pid, how)
        await_exit(node.pid)
        backup = take_backup(cluster)
        with cluster.serving(node.name, port, node.kafka):
            acknowledge(cluster, "w:3")
            group_offset(cluster, "test.kept", commit=4)
            next(follower)
            cluster.firth(*tail)
            writer.write({"robot": "r"}).result()

        put_back(cluster, backup)

        with cluster.serving(node.name, port, node.kafka):
            assert cluster.read("test.kept", 3).num_rows == 3
            # The nodes have noticed the restore, and Kafka's offsets begin with its epoch.
            epoch, offset = divmod(group_offset(cluster, "test.kept"), 2**32)
            assert (epoch > 0, offset) == (True, 3)
            acknowledge(cluster, "w:3")
            for number in range(3):
                assert write(cluster, "test.kept", f"w:{number}")[1]["parts"][0]["duplicate"]
            assert cluster.read("test.kept", 4).num_rows == 4
            assert not damage(cluster)
            assert next(client.follow("test.kept", position=before_backup))
            for position in follower.position, saved.read_text():
                with pytest.raises(firth.FirthError, match="from before this position"):
                    client.follow("test.kept", position=position).poll(0)
            writer.write({"robot": "r"})
            with pytest.raises(firth.FirthError, match="gone back to an older copy"):
                writer.flush()
            writer.write({"robot": "r"})
            client.close()


def test_a_writer_notices_a_restore_though_its_offsets_are_refilled(tmp_path: Path) -> None:
    with dev_cluster(tmp_path, nodes=1) as cluster, firth.Client(cluster.url) as client:
        client.create_table("test.lost", pa.schema({"robot": pa.string()}), key="robot")
        writer = client.writer("test.lost")
        node = cluster.nodes[0]
        port = int(node.http.rpartition(":")[2])
        node.stop()
        backup = take_backup(cluster)
        with cluster.serving(node.name, port):
            writer.write({"robot": "r"}).result()

        put_back(cluster, backup)

        with cluster.serving(node.name, port):
            client.writer("test.lost").write({"robot": "r"}).result()
            with pytest.raises(firth.FirthError, match="gone back"):
                writer.write({"robot": "r"}).result()
            with pytest.raises(firth.FirthError, match="gone back"):
                writer.flush()


def set_faults(cluster: DevCluster, *faults: dict[str, object]) -> None:
    command = ["curl", "-fs", "--aws-sigv4", "aws:amz:us-east-1:s3"]
    command += ["-u", f"admin:{cluster.store['secret_key']}", "-d", json.dumps({"faults": faults})]
    command += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    subprocess.run([*command, f"{cluster.store['endpoint']}/_firth/faults"], check=True)


def snapshot_with_a_row_in_its_log(
    cluster: DevCluster, pid: int, write_id: str
) -> dict[str, bytes]:
    """Kills the node while it cannot commit the row that it has just acknowledged."""
    set_faults(cluster, {"kind": "SLOW_DOWN", "key_part": "catalog/tables/", "fraction": 1})
    acknowledge(cluster, write_id)
    os.kill(pid, signal.SIGKILL)
    await_exit(pid)
    set_faults(cluster)
    return take_backup(cluster)


def first_row_from(cluster: DevCluster, kafka_offset: int) -> int:
    """The `_offset` at which a consumer that has saved nothing but this number goes on."""
    with contextlib.closing(kafka.Consumer(connection(cluster) | {"group.id": "none"})) as client:
        client.assign([kafka.TopicPartition("test.kept", 0, kafka_offset)])
        record = eventually(lambda: next(iter(client.consume(1, 0.1)), None), "a record")
        assert record.error() is None
        return int(record.offset() or 0) % 2**32


@pytest.mark.parametrize("twice", [False, True], ids=["once", "again before any takeover"])
def test_readers_go_on_from_rows_that_a_snapshot_has_only_in_its_log(
    tmp_path: Path, twice: bool
) -> None:
    with dev_cluster(tmp_path, nodes=1) as cluster, firth.Client(cluster.url) as client:
        client.create_table("test.kept", pa.schema({"robot": pa.string()}), key="robot", buckets=1)
        acknowledge(cluster, "w:0")
        cluster.read("test.kept", 1)
        node = cluster.nodes[0]
        port = int(node.http.rpartition(":")[2])
        backup = snapshot_with_a_row_in_its_log(cluster, node.pid, "w:1")
        with cluster.serving(node.name, port, node.kafka):
            level, ahead = (client.follow("test.kept", "earliest") for _ in range(2))
            assert len(list(itertools.islice(level, 2))) == 2
            acknowledge(cluster, "lost")
            assert len(list(itertools.islice(ahead, 3))) == 3

        put_back(cluster, backup)
        if twice:
            # This node records the restore, and dies before it joins, as its port is taken.
            with socket.create_server(("127.0.0.1", 0)) as taken:
                serve = ["serve", "--store", "s3://firth", "--memory", "1g"]
                cluster.firth(*serve, "--port", str(taken.getsockname()[1]), check=False)
            put_back(cluster, take_backup(cluster))

        with cluster.serving(node.name, port, node.kafka):
            assert sum("restores/" in key for key in cluster.list_keys()) == 1 + twice
            assert level.poll(0).num_rows == 0
            acknowledge(cluster, "w:2")
            with pytest.raises(firth.FirthError, match=r'"offsets":\{"0":2\}'):
                ahead.poll(0)
            assert [first_row_from(cluster, offset) for offset in (1, 2, 3)] == [1, 2, 2]
            for offset in 2, 3:
                assert group_offset(cluster, "test.kept", commit=offset) % 2**32 == 2
            assert cluster.read("test.kept", 3).num_rows == 3


def three_free_ports() -> int:
    """The first of three adjacent free ports, below those that the system hands out."""
    while True:
        first = random.randrange(21_100, 21_990)
        try:
            for port in range(first, first + 3):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first


def drill_script(table: str) -> str:
    """The manual's drill as one script, on free ports."""
    start_store, check = examples("docs/backup.md", "sh")
    script = "\n".join(
        [
            "trap 'kill -9 $(jobs -p)' EXIT",
            "unset FIRTH_ENDPOINT",
            start_store,
            'curl -so /dev/null --retry 60 --retry-delay 1 --retry-connrefused "$AWS_ENDPOINT_URL"',
            f"{sys.executable} <<'END'\n{examples('docs/backup.md', 'python')[1]}END",
            check.replace("fleet.events", table),
        ]
    )
    port = three_free_ports()
    return script.replace("9470", str(port)).replace("9471", str(port + 1))


@pytest.mark.slow
def test_the_drill_works_on_another_store_and_another_prefix_is_refused(tmp_path: Path) -> None:
    back_up, restore = examples("docs/backup.md", "python")
    with dev_cluster(tmp_path, nodes=1) as cluster:
        create(cluster, "test.kept")
        acknowledge(cluster, "w:0")
        cluster.read("test.kept", 1)
        cluster.nodes[0].stop()
        run_example(cluster, "python", back_up, tmp_path)
        printed = run_example(cluster, "sh", drill_script("test.kept"), tmp_path)
        assert "1" in printed.splitlines()
        assert "damage" not in printed.lower()

        for key, content in cluster.objects().items():
            put(cluster, f"copy/{key}", content)
        port = cluster.url.rpartition(":")[2]
        refused = cluster.firth("serve", "--store", "s3://firth/copy", "--port", port, check=False)
        assert refused.returncode != 0
        assert "s3://firth/copy/ is a copy of the cluster at s3://firth/" in refused.stderr

    (tmp_path / "drill").mkdir()
    with dev_cluster(tmp_path / "drill", nodes=1) as drill:
        node = drill.nodes[0]
        node.stop()
        drill.filesystem().delete_dir_contents("firth")
        run_example(drill, "python", restore, tmp_path)

        with drill.serving(node.name, int(node.http.rpartition(":")[2])):
            assert drill.firth("scan", "test.kept", "--count").stdout.strip() == "1"
            acknowledge(drill, "w:0")
            acknowledge(drill, "w:1")
            assert write(drill, "test.kept", "w:0")[1]["parts"][0]["duplicate"]
            assert drill.read("test.kept", 2).num_rows == 2
            assert not damage(drill)

"""Releases up to 0.3.0 stored write IDs without the digests by which a repeat is known today."""

import json
from pathlib import Path

import pyarrow as pa
import pytest

import firth
from dev_cluster import dev_cluster
from test_backup import put_back, take_backup

TABLE = "test.old"
ROW = {"robot": "r"}


def without_digests(bucket_record: bytes) -> bytes:
    record = json.loads(bucket_record)
    del record["crc32c"]
    record["ids"] |= {"digests": [], "recent": []}
    return json.dumps(record).encode()


def test_no_repeat_adds_rows_or_is_called_unwritten(tmp_path: Path) -> None:
    file = tmp_path / "rows.csv"
    file.write_text("robot\nr\n")
    with dev_cluster(tmp_path, nodes=1) as cluster, firth.Client(cluster.url) as client:
        client.create_table(TABLE, pa.schema({"robot": pa.string()}), key="robot", buckets=1)
        # `firth write --writer night` used this ID up to 0.2.0.
        client.writer(TABLE).write(ROW, id="night:0").result()
        node = cluster.nodes[0]
        node.stop()
        store = take_backup(cluster)
        for key in store:
            if "buckets/" in key and "at-least/" not in key:
                store[key] = without_digests(store[key])
        put_back(cluster, store)

        with cluster.serving(node.name, int(node.http.rpartition(":")[2])):
            with pytest.raises(firth.FirthError, match="cannot be compared"):
                client.writer(TABLE).written("r", {"night:0": ROW})
            done = cluster.firth("write", TABLE, str(file), "--writer=night", check=False)
            assert done.returncode
            assert "need a new --writer" in done.stderr

            cluster.firth("write", TABLE, str(file), "--writer=day")
            assert len(cluster.read(TABLE, 2)) == 2

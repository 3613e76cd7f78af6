"""Spark and PyIceberg on a table whose history has been compacted and thinned."""

import contextlib
import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest

import firth
from dev_cluster import DevCluster, dev_cluster
from spark import spark_session, supported_java


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[DevCluster]:
    """One node, whose short grace period makes it compact within seconds."""
    with dev_cluster(tmp_path, 1, {"FIRTH_GRACE": "10s"}) as started:
        started.catalog().create_namespace("test")
        yield started


@pytest.mark.skipif(supported_java() is None, reason="Spark's streams need JDK 17 or 21")
@pytest.mark.slow
def test_engines_read_and_expire_thinned_history(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    properties = {
        "firth.bucket-key": "robot",
        "firth.compaction.files": "2",
        "firth.recent-snapshots": "1",
        "firth.large-manifest-files": "1",
    }
    schema = pa.schema([("robot", pa.string()), ("n", pa.int32())])
    loaded = cluster.catalog().create_table(table, schema, properties=properties)
    written: list[int] = []

    def write(versions: int) -> None:
        with firth.Client(cluster.url) as client, client.writer(table) as writer:
            for _ in range(versions):
                writer.wait_visible(writer.write([{"robot": "r", "n": len(written)}]))
                written.append(len(written))

    def joined() -> bool:
        summaries = [snapshot.summary for snapshot in loaded.refresh().snapshots()]
        joins = [x.operation.value for x in summaries if x and x["firth.synthetic"] == "joined"]
        return "replace" in joins

    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        first = pool.submit(write, 2)
        spark = stack.enter_context(spark_session(cluster))
        first.result()

        def stream(name: str) -> list[Any]:
            """Runs a stream up to the current version, from its checkpoint if it has one."""
            out = str(tmp_path / name)
            query = spark.readStream.table(f"firth.{table}").writeStream.trigger(availableNow=True)
            query.start(out, "json", checkpointLocation=f"{out}.place").awaitTermination()
            return sorted(row.n for row in spark.read.json(out).collect())

        assert stream("stopped") == written
        offsets = max((tmp_path / "stopped.place" / "offsets").glob("[0-9]*"))
        place = json.loads(offsets.read_text().splitlines()[-1])["snapshot_id"]
        loaded.refresh().manage_snapshots().create_tag(place, "stopped").commit()
        write(4)
        # About every tenth write brings a compaction, which is joined only if it comes late in a
        # run of four versions, and is not the first version of a ten-minute slot.
        while not joined():
            assert len(written) < 70, "no compaction was joined"
            write(1)

        assert stream("stopped") == written
        assert stream("new") == written

        log = loaded.refresh().history()
        gone = next(entry for entry in log if loaded.snapshot_by_id(entry.snapshot_id) is None)
        query = f"SELECT n FROM firth.{table} TIMESTAMP AS OF timestamp_millis({{}})"
        assert len(spark.sql(query.format(gone.timestamp_ms - 1)).collect()) < len(written)
        with pytest.raises(Exception, match="Cannot find snapshot"):
            spark.sql(query.format(gone.timestamp_ms)).collect()
        assert loaded.snapshot_as_of_timestamp(gone.timestamp_ms) is None
        assert spark.table(f"firth.{table}.history").collect()
        assert len(loaded.inspect.history()) == len(log)

        for _ in range(2):
            write(1)
            loaded.refresh().maintenance.expire_snapshots().older_than(datetime.now(UTC)).commit()
        assert stream("from-root") == written

    roots = [
        s
        for s in loaded.refresh().snapshots()
        if s.summary and s.summary["firth.synthetic"] == "root"
    ]
    assert any("-of-" in manifest.manifest_path for manifest in roots[-1].manifests(loaded.io))
    rooted = sorted(loaded.scan(snapshot_id=roots[-1].snapshot_id).to_arrow()["n"].to_pylist())
    assert rooted == written[: len(rooted)]
    assert len(rooted) > 2
    assert sorted(loaded.refresh().scan().to_arrow()["n"].to_pylist()) == written
    assert loaded.scan(snapshot_id=place).count() == 2

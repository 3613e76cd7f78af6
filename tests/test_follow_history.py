"""Follows a table's old rows on real processes, after upkeep has been over them."""

import json
from pathlib import Path
from typing import Any

from dev_cluster import DevCluster, dev_cluster, eventually
from follower import read_from_any
from test_kafka_consumers import write as write_numbers

TABLE = "fleet.trips"
BUCKETS = 2


def write(cluster: DevCluster, number: int) -> None:
    """Commits ten more rows in a version of their own."""
    rows = [{"robot": f"r{n % 5}", "site": n % 3, "n": 10 * number + n} for n in range(10)]
    path = f"/api/tables/{TABLE}/writes?id=w:{number}"
    eventually(lambda: cluster.request("POST", path, rows)[0] == 200 or None, "the write")

    def committed() -> bool | None:
        snapshot: Any = cluster.catalog().load_table(TABLE).current_snapshot()
        offsets = json.loads(f"[{snapshot.summary['firth.offsets']}]") if snapshot else []
        return sum(offsets) == 10 * (number + 1) or None

    eventually(committed, "the version")


def offsets(cluster: DevCluster, at: str) -> list[int]:
    path = f"/api/tables/{TABLE}/offsets?at={at}"
    buckets = eventually(lambda: cluster.request("GET", path)[1].get("buckets"), "the offsets")
    return [bucket["offset"] for bucket in buckets]


def follow(cluster: DevCluster, url: str) -> list[dict[str, Any]]:
    rows = []
    ends = offsets(cluster, "latest")
    for bucket, offset in enumerate(offsets(cluster, "earliest")):
        while offset < ends[bucket]:
            page = read_from_any([url], TABLE, bucket, offset)
            rows += page.rows()
            offset = page.next
    return rows


def test_rows_outlast_compaction_and_thinning(tmp_path: Path) -> None:
    with dev_cluster(tmp_path, 2, {"FIRTH_GRACE": "4s"}) as cluster:
        settings = ["--set=firth.compaction.files=2", "--set=firth.recent-snapshots=2"]
        layout = ["--key=robot", f"--buckets={BUCKETS}", "--partition-by=site"]
        cluster.firth("table", "create", TABLE, "robot string, site int, n int", *layout, *settings)
        number = 0
        write(cluster, number)

        def tended() -> bool:
            snapshots: Any = cluster.catalog().load_table(TABLE).snapshots()
            kinds = {s.summary["firth.synthetic"] for s in snapshots}
            operations = {s.summary.operation.value for s in snapshots}
            return "joined" in kinds and "replace" in operations

        while not tended():
            number += 1
            assert number < 60, "the table was never compacted and thinned"
            write(cluster, number)
        stored = cluster.read(TABLE, 10 * (number + 1))
        expected = stored.sort_by([("_bucket", "ascending"), ("_offset", "ascending")]).to_pylist()
        for node in cluster.nodes:
            assert follow(cluster, node.http) == expected
        assert offsets(cluster, "2020-01-01T00:00:00Z") == [0] * BUCKETS


def test_a_start_before_the_kept_rows_is_refused(cluster: DevCluster, table: str) -> None:
    short = ["--set=history.expire.max-snapshot-age-ms=1", "--set=firth.recent-snapshots=2"]
    cluster.firth("table", "create", table, "robot string, n long", "--key=robot", *short)

    def refusal() -> Any:
        write_numbers(cluster, table, range(1))
        status, answer = cluster.request("GET", f"/api/tables/{table}/offsets?at=2020-01-01T00:00Z")
        return None if status in (200, 429, 503) else answer

    assert "offset_not_kept" in str(eventually(refusal, "old versions to expire", 120))

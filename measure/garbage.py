"""A soak with a short grace period, which then looks for garbage. See docs/performance.md.

python -m measure.garbage DIR SECONDS GRACE_SECONDS
"""

import contextlib
import os
import signal
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
from pyiceberg.table import Table

import firth
from dev_cluster import DevCluster, dev_cluster
from measure.soak_samples import kind, objects, objects_outside_tables, store_admin
from test_garbage import reached

SCHEMA = pa.schema([("robot", pa.string()), ("n", pa.int64())])
TABLES = 10
FAULTS = 10
PAUSE_S = 10
ORPHAN_AGE_S = 120


def create(cluster: DevCluster, index: int) -> Table:
    """The first table is spread over the nodes. Odd ones keep only a minute of history."""
    properties = {"firth.bucket-key": "robot", "firth.buckets": "4" if index else "16"}
    if index % 2:
        properties["history.expire.max-snapshot-age-ms"] = "60000"
    table: Table = cluster.catalog().create_table(f"soak.t{index}", SCHEMA, properties=properties)
    return table


def stream(client: firth.Client, index: int, stop: threading.Event) -> int:
    """Writes rows numbered from 0, and returns how many."""
    rows = 0
    with client.writer(f"soak.t{index}") as writer:
        while not stop.wait(0.5 + index / 2):
            writer.write([{"robot": f"robot-{n % 97}", "n": n} for n in range(rows, rows + 20)])
            rows += 20
    return rows


def load(cluster: DevCluster, client: firth.Client, number: int) -> None:
    """An import of a row numbered -1, with an attempt that loses. Every other one is aborted."""
    bulk = client.bulk_import(f"load-{number}")
    bulk.plan("soak.t1", parts=1, append=True)
    for _ in range(2):
        bulk.write(0, pa.table({"robot": ["history"], "n": [-1]}), cluster.filesystem())
    _ = bulk.abort() if number % 2 else bulk.commit()


def harm(cluster: DevCluster, client: firth.Client, seconds: float) -> None:
    """Pauses the nodes in turn for long enough to be fenced, and in the end kills one."""
    for number in range(FAULTS):
        load(cluster, client, number)
        time.sleep(seconds / FAULTS - PAUSE_S)
        if number == FAULTS - 1:
            os.kill(cluster.nodes[-1].pid, signal.SIGKILL)
        with contextlib.suppress(ProcessLookupError), cluster.nodes[number % 2].paused():
            time.sleep(PAUSE_S)


def most_files(table: Table) -> int:
    summaries = (snapshot.summary for snapshot in table.refresh().snapshots())
    return max(int(str(summary["total-data-files"])) for summary in summaries if summary)


def unreachable(cluster: DevCluster, table: Table) -> set[str]:
    """What is stored beyond the retained versions, the metadata log and the orphan search."""
    stored = {f"s3://{key}" for key in objects(cluster, table.location())}
    logged = {entry.metadata_file for entry in table.refresh().metadata.metadata_log}
    kept = {table.metadata_location, *logged}
    kept |= {f"{table.location()}/{name}" for name in ("orphan-search.json", "announced-revision")}
    return stored - kept - reached(table)


def await_clean(cluster: DevCluster, tables: list[Table], grace_s: int) -> None:
    start = time.monotonic()
    while left := Counter(kind(key) for table in tables for key in unreachable(cluster, table)):
        waited_s = time.monotonic() - start
        print(f"Unreachable after {waited_s:.0f} s: {dict(left)}", flush=True)
        assert waited_s < ORPHAN_AGE_S + 6 * grace_s
        time.sleep(15)
    print(f"Nothing unreachable after {time.monotonic() - start:.0f} s", flush=True)


def read_every_version(table: Table, written: int) -> int:
    for snapshot in table.refresh().snapshots():
        assert snapshot.summary is not None
        numbers = table.scan(snapshot_id=snapshot.snapshot_id).to_arrow()["n"].to_pylist()
        streamed = [n for n in numbers if n >= 0]
        offsets = sum(map(int, str(snapshot.summary["firth.offsets"]).split(",")))
        assert len(streamed) == len(set(streamed)) == offsets
        assert len(numbers) == int(str(snapshot.summary["total-records"]))
    last = table.scan().to_arrow()["n"].to_pylist()
    assert sorted(n for n in last if n >= 0) == list(range(written))
    return len(table.snapshots())


def main(directory: Path, seconds: float, grace_s: int) -> None:
    directory.mkdir(parents=True)
    with dev_cluster(directory, 3, {"FIRTH_GRACE": f"{grace_s}s"}, "50-200") as cluster:
        cluster.catalog().create_namespace("soak")
        tables = [create(cluster, index) for index in range(TABLES)]
        stop = threading.Event()
        with firth.Client(cluster.url) as client, ThreadPoolExecutor(TABLES) as threads:
            streams = [threads.submit(stream, client, index, stop) for index in range(TABLES)]
            try:
                harm(cluster, client, seconds)
            finally:
                stop.set()
            written = [each.result() for each in streams]

            print("Most live files:", [most_files(table) for table in tables], flush=True)
            store_admin(cluster, "latency", {"min_ms": 0, "max_ms": 0})
            await_clean(cluster, tables, grace_s)
            print("Outside the tables:", objects_outside_tables(cluster), flush=True)
            print("Versions read in full:", sum(threads.map(read_every_version, tables, written)))


if __name__ == "__main__":
    main(Path(sys.argv[1]), float(sys.argv[2]), int(sys.argv[3]))

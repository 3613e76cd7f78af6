"""Times three PyIceberg queries on the same rows, as flushed and as compacted.

python -m measure.queries [SECONDS]
"""

import datetime as dt
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

import pyarrow as pa
from pyarrow import flight

from dev_cluster import DevCluster, dev_cluster, eventually

ROBOTS = 2_000
WRITES_PER_S = 100
ROWS_PER_WRITE = 20
TABLES = {"flushed": "false", "compacted": "true"}
SCHEMA = pa.schema(
    [
        ("robot", pa.string()),
        ("ts", pa.timestamp("us", "UTC")),
        *((name, pa.float64()) for name in ("x", "y", "speed", "battery")),
        ("message", pa.string()),
    ]
)


def write(chance: random.Random) -> pa.RecordBatch:
    rows = range(ROWS_PER_WRITE)
    columns = [
        [f"robot-{chance.randrange(ROBOTS):05}"] * ROWS_PER_WRITE,
        [dt.datetime.now(dt.UTC)] * ROWS_PER_WRITE,
        *([chance.random() for _ in rows] for _ in range(4)),
        [chance.randbytes(50).hex() for _ in rows],
    ]
    return pa.record_batch(columns, schema=SCHEMA)


def stream(cluster: DevCluster, seconds: int) -> None:
    chance = random.Random(1)
    with flight.connect(cluster.nodes[0].flight) as client:
        paths = [flight.FlightDescriptor.for_path("costs", name) for name in TABLES]
        streams = [client.do_put(path, SCHEMA) for path in paths]
        start = time.monotonic()
        for second in range(seconds):
            for number in range(second * WRITES_PER_S, (second + 1) * WRITES_PER_S):
                rows = write(chance)
                for writer, _ in streams:
                    writer.write_with_metadata(rows, f"w:{number}".encode())
            for _, results in streams * WRITES_PER_S:
                assert b"error" not in results.read().to_pybytes()
            time.sleep(max(0, start + second + 1 - time.monotonic()))
        for writer, _ in streams:
            writer.close()


def await_rows(cluster: DevCluster, name: str, rows: int) -> None:
    """Goes by the summary, since one scan of an hour's flushes can take minutes."""

    def committed() -> bool | None:
        snapshot = cluster.catalog().load_table(f"costs.{name}").current_snapshot()
        summary = snapshot.summary if snapshot else None
        return (summary is not None and summary["total-records"] == str(rows)) or None

    eventually(committed, f"{rows} rows in {name}")


def measure(cluster: DevCluster, name: str, query: str, row_filter: str) -> None:
    catalog = cluster.catalog()
    times = []
    for _ in range(3):
        start = time.monotonic()
        scan = catalog.load_table(f"costs.{name}").scan(row_filter)
        rows = scan.to_arrow().num_rows
        times.append(time.monotonic() - start)
    files = len(list(scan.plan_files()))
    print(f"{query:16} {name:10} {rows:8} rows {files:5} files {statistics.median(times):6.2f} s")


def main(seconds: int) -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        dev_cluster(Path(directory), nodes=1, latency="50-200") as cluster,
    ):
        cluster.catalog().create_namespace("costs")
        for name, enabled in TABLES.items():
            properties = {"firth.bucket-key": "robot", "firth.compaction.enabled": enabled}
            cluster.catalog().create_table(f"costs.{name}", SCHEMA, properties=properties)
        stream(cluster, seconds)
        minute_ago = dt.datetime.now(dt.UTC) - dt.timedelta(minutes=1)
        queries = {
            "the last minute": f"ts >= '{minute_ago.isoformat()}'",
            "one robot": "robot = 'robot-01017'",
            "everything": "true",
        }
        for name in TABLES:
            await_rows(cluster, name, seconds * WRITES_PER_S * ROWS_PER_WRITE)
        for query, row_filter in queries.items():
            for name in TABLES:
                measure(cluster, name, query, row_filter)


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 3600)

"""Ten imports that commit at the same moment, into a table that takes a stream."""

import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field

import pyarrow as pa

from bulk import Bulk, parquet
from dev_cluster import DevCluster

EVENTS = pa.schema([("robot", pa.string()), ("n", pa.int64())])


@dataclass
class TenImports:
    versions: set[int] = field(default_factory=set)
    rows: list[int] = field(default_factory=list)
    slowest_write_s: float = 0
    slowest_commit_s: float = 0


def ten_imports(cluster: DevCluster, table: str, waves: int) -> TenImports:
    """Streams into 64 buckets, while in each wave ten imports commit at the same moment."""
    streaming = {"firth.bucket-key": "robot", "firth.buckets": "64"}
    cluster.catalog().create_table(table, EVENTS, properties=streaming)
    run, stop, together = TenImports(), threading.Event(), threading.Barrier(10, timeout=120)
    path = f"/api/tables/{table}"

    def write(n: int) -> list[dict[str, int]]:
        rows = [{"robot": f"robot-{r}", "n": n} for r in range(400)]
        status, ack = cluster.request("POST", f"{path}/writes", rows, {"Idempotency-Key": f"w:{n}"})
        assert status == 200, ack
        assert len(ack["parts"]) == 64
        run.rows.extend([n] * len(rows))
        return list(ack["parts"])

    def watch(parts: list[dict[str, int]], acknowledged: float) -> None:
        while True:
            buckets = cluster.request("GET", f"{path}/buckets")[1]["buckets"]
            if all(buckets[p["bucket"]]["committed"] > p["offset"] for p in parts):
                run.slowest_write_s = max(run.slowest_write_s, time.monotonic() - acknowledged)
                return
            time.sleep(0.2)

    def stream() -> None:
        with ThreadPoolExecutor(64) as watchers:
            watched: list[Future[None]] = []
            while not stop.wait(0.2):
                watched.append(watchers.submit(watch, write(len(watched) + 1), time.monotonic()))
        for watcher in watched:
            watcher.result()

    def load(number: int) -> None:
        bulk = Bulk(cluster, table, 4, append=True)
        for part in range(4):
            n = -1 - 4 * number - part
            bulk.work(part, parquet(pa.table({"robot": ["history"], "n": [n]})))
            run.rows.append(n)
        together.wait()
        start = time.monotonic()
        status, answer = cluster.request("POST", f"{bulk.path}/commit", node=number % 3)
        assert status == 200, answer
        run.slowest_commit_s = max(run.slowest_commit_s, time.monotonic() - start)
        run.versions.add(answer["version"])

    write(0)
    with ThreadPoolExecutor(1) as background, ThreadPoolExecutor(10) as planners:
        streamed = background.submit(stream)
        try:
            for wave in range(waves):
                list(planners.map(load, range(10 * wave, 10 * wave + 10)))
        finally:
            stop.set()
        streamed.result()
    return run

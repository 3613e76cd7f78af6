"""What a query for one robot of 1,000 reads from a busy table, as flushed and once merged.

python -m measure.one_key frames|events MB_PER_S SECONDS [PROPERTY=VALUE ...]
"""

import contextlib
import os
import socket
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import polars as pl
import pyarrow as pa
from pyiceberg.io.pyarrow import PyArrowFileIO

import firth
from dev_cluster import DevCluster, dev_cluster, eventually
from spark import spark_session

TABLE = "fleet.busy"
ROBOTS = 1_000
SOUGHT = "robot-517"
SHAPES = {"frames": (6, 8_000), "events": (100, 60)}
"""A write's rows, and the random bytes in each."""


class Relay:
    """Passes connections on to the store, and counts its bytes and the requests."""

    def __init__(self, store_port: int) -> None:
        self.bytes = self.requests = 0
        self._store_port = store_port
        self._lock = threading.Lock()
        self._server = socket.create_server(("127.0.0.1", 0), backlog=512)
        self.url = f"http://127.0.0.1:{self._server.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            client = self._server.accept()[0]
            # Spark asks for the rest of a file and hangs up. What never left here must not count.
            client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 17)
            store = socket.create_connection(("127.0.0.1", self._store_port))
            for ends in ((client, store, False), (store, client, True)):
                threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source: socket.socket, sink: socket.socket, answers: bool) -> None:
        origin = f" http://127.0.0.1:{self._store_port}".encode()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                with self._lock:
                    self.bytes += len(data) if answers else 0
                    self.requests += data.startswith((b"GET ", b"HEAD "))
                # A client that takes this for a proxy names the store in its request line.
                sink.sendall(data if answers else data.replace(origin, b" ", 1))
            sink.shutdown(socket.SHUT_WR)


def stream(cluster: DevCluster, shape: str, mb_per_s: float, seconds: float) -> int:
    """Returns how many rows the sought robot wrote."""
    rows, size = SHAPES[shape]
    chance = np.random.default_rng(1)
    per_s = mb_per_s * 1e6 / (rows * (size + 40))
    sought = 0
    with firth.Client(cluster.url) as client:
        writer, start = client.writer(TABLE), time.monotonic()
        for number in range(int(per_s * seconds)):
            time.sleep(max(0, start + number / per_s - time.monotonic()))
            robot = f"robot-{number * 7919 % ROBOTS}"
            sought += rows * (robot == SOUGHT)
            noise = pa.py_buffer(chance.bytes(rows * size))
            columns = {
                "robot": pa.repeat(robot, rows),
                "ts": pa.array(np.full(rows, int(time.time() * 1e6)), pa.timestamp("us", "UTC")),
                **{name: chance.random(rows) for name in ("x", "y", "speed")},
                "payload": pa.Array.from_buffers(pa.binary(size), rows, [None, noise]),
            }
            last = writer.write(pa.table(columns))
        writer.wait_visible(last)
    return sought


def summary(cluster: DevCluster) -> Any:
    snapshot = cluster.catalog().load_table(TABLE).current_snapshot()
    return snapshot and snapshot.summary


def cpu_seconds(cluster: DevCluster) -> float:
    fields = Path(f"/proc/{cluster.nodes[0].pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def engines(cluster: DevCluster, relay: Relay, spark: Any) -> dict[str, Callable[[], int]]:
    catalog = cluster.catalog()
    store = {k: v for k, v in catalog.properties.items() if k.startswith("s3.")}
    store["s3.endpoint"] = relay.url
    table = catalog.load_table(TABLE)
    table.io = PyArrowFileIO(store)
    frame = pl.scan_iceberg(table, storage_options=store)
    query = f"SELECT * FROM firth.{TABLE} WHERE robot = '{SOUGHT}'"
    return {
        "PyIceberg": lambda: len(table.scan(row_filter=f"robot = '{SOUGHT}'").to_arrow()),
        "Polars": lambda: len(frame.filter(pl.col("robot") == SOUGHT).collect()),
        "Spark": lambda: len(spark.sql(query).collect()),
    }


def report(cluster: DevCluster, relay: Relay, spark: Any, rows: int) -> None:
    totals = summary(cluster)
    size = int(totals["total-files-size"])
    print(f"{size / 1e6:.0f} MB in {totals['total-data-files']} files")
    for name, query in engines(cluster, relay, spark).items():
        relay.bytes = relay.requests = 0
        assert query() == rows
        assert relay.bytes, "the query went past the relay"
        print(f"  {name}: {100 * relay.bytes / size:.1f}% in {relay.requests} requests", flush=True)


def main(shape: str, mb_per_s: str, seconds: str, *properties: str) -> None:
    # With a short grace period, files count as settled after a minute.
    with (
        tempfile.TemporaryDirectory() as directory,
        dev_cluster(Path(directory), 1, {"FIRTH_GRACE": "1m"}, "50-200") as cluster,
    ):
        columns = "robot string, ts timestamptz, x double, y double, speed double, payload binary"
        settings = [f"--set={each}" for each in ("firth.compaction.enabled=false", *properties)]
        cluster.firth("table", "create", TABLE, columns, "--key=robot", "--buckets=64", *settings)
        before = cpu_seconds(cluster)
        rows = stream(cluster, shape, float(mb_per_s), float(seconds))
        print(f"Taking the rows cost the node {cpu_seconds(cluster) - before:.1f} s of CPU")
        relay = Relay(int(cluster.store["endpoint"].rsplit(":", 1)[1]))
        with spark_session(cluster) as spark:
            # Spark takes the endpoint that the catalog gives it.
            spark.conf.set("spark.sql.catalog.firth.http-client.proxy-endpoint", relay.url)
            report(cluster, relay, spark, rows)
            before = cpu_seconds(cluster)
            with cluster.catalog().load_table(TABLE).transaction() as change:
                change.remove_properties("firth.compaction.enabled")
            seen = [""]

            def settled() -> bool | None:
                time.sleep(45)
                seen.append(summary(cluster)["total-data-files"])
                return seen[-1] == seen[-2] or None

            eventually(settled, "compaction to settle", limit_s=900)
            print(f"Upkeep cost the node {cpu_seconds(cluster) - before:.1f} s of CPU")
            report(cluster, relay, spark, rows)


if __name__ == "__main__":
    main(*sys.argv[1:])

"""How fast followers that are far behind read a table from its files, and what that costs a node.

python -m measure.replay frames|events MB_PER_S SECONDS [NODE_MEMORY [SKEW [flushed|merged]]]

Robot r of 1,000 writes in proportion to r ** -SKEW. The rows are read as Arrow over HTTP, after
their versions have been joined. A MB is a million bytes of values.
With the last argument, they are read again from such files after one robot has been erased.
"""

import http.client
import itertools
import json
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa

import firth
from dev_cluster import DevCluster, dev_cluster
from measure.one_key import cpu_seconds

TABLE, PROBES = "fleet.busy", "fleet.probes"
ROBOTS, BUCKETS = 1_000, 64
SHAPES = {"frames": (6, 8_000), "events": (10, 60)}
"""How many rows a robot sends together, and the random bytes in each."""
OTHER_BYTES = 40


def stream(cluster: DevCluster, shape: str, mb_per_s: float, seconds: float, skew: float) -> int:
    """Writes as a gateway does, half a megabyte at a time, and returns the number of rows."""
    run, size = SHAPES[shape]
    runs = 500_000 // (run * (size + OTHER_BYTES))
    rows, per_s = run * runs, 2 * mb_per_s
    chance = np.random.default_rng(1)
    names = pa.array([f"robot-{n}" for n in range(ROBOTS)])
    weights = np.arange(1, ROBOTS + 1) ** -skew
    with firth.Client(cluster.url) as client:
        writer, start = client.writer(TABLE), time.monotonic()
        for number in range(int(per_s * seconds)):
            time.sleep(max(0, start + number / per_s - time.monotonic()))
            robots = chance.choice(ROBOTS, runs, p=weights / weights.sum())
            noise = pa.py_buffer(chance.bytes(rows * size))
            columns = {
                "robot": names.take(pa.array(np.repeat(robots, run))),
                "ts": pa.array(np.full(rows, int(time.time() * 1e6)), pa.timestamp("us", "UTC")),
                **{name: chance.random(rows) for name in ("x", "y", "speed")},
                "payload": pa.Array.from_buffers(pa.binary(size), rows, [None, noise]),
            }
            last = writer.write(pa.table(columns))
        writer.wait_visible(last)
    return rows * int(per_s * seconds)


def follow(cluster: DevCluster, buckets: list[int]) -> int:
    """Reads a page of each bucket in turn, up to their ends, and returns the number of rows."""
    connection = http.client.HTTPConnection(cluster.url.removeprefix("http://"), timeout=60)
    offsets, rows = dict.fromkeys(buckets, 0), 0
    while offsets:
        for bucket, offset in list(offsets.items()):
            path = f"/api/tables/{TABLE}/buckets/{bucket}/rows?offset={offset}"
            connection.request(
                "GET", path, headers={"Accept": "application/vnd.apache.arrow.stream"}
            )
            answer = connection.getresponse()
            body = answer.read()
            if answer.status == 503:
                continue
            assert answer.status == 200, body
            got = pa.ipc.open_stream(body).read_all()["_offset"].to_numpy()
            offsets[bucket] = int(answer.headers["Firth-Next-Offset"])
            assert (np.diff(got, prepend=offset - 1, append=offsets[bucket]) > 0).all()
            rows += len(got)
            if offsets[bucket] == int(answer.headers["Firth-End-Offset"]):
                del offsets[bucket]
    return rows


def store_bytes(cluster: DevCluster) -> int:
    """What the stand-in store has written, to its sockets and its disk."""
    counts = (Path(f"/proc/{pid}/io").read_text().split() for pid in cluster.store["pids"])
    return sum(int(words[words.index("wchar:") + 1]) for words in counts)


def probe(cluster: DevCluster, stop: threading.Event) -> str:
    """Times the acknowledgements of small writes to another table."""
    times = []
    while not stop.is_set():
        start = time.monotonic()
        status, body = cluster.request(
            "POST",
            f"/api/tables/{PROBES}/writes",
            {"robot": "r"},
            {"Idempotency-Key": f"r:{time.time_ns()}"},
        )
        assert status == 200, body
        times.append(1e3 * (time.monotonic() - start))
    return f"acks {np.median(times):.0f} ms, at worst {max(times):.0f}"


def report(cluster: DevCluster, name: str, followers: list[list[int]], row_bytes: int) -> int:
    cpu, sent, start = cpu_seconds(cluster), store_bytes(cluster), time.monotonic()
    with ThreadPoolExecutor(len(followers)) as pool:
        rows = sum(pool.map(follow, itertools.repeat(cluster), followers))
    took, cpu = time.monotonic() - start, cpu_seconds(cluster) - cpu
    mb, fetched = rows * row_bytes / 1e6, (store_bytes(cluster) - sent) / 1e6
    print(f"{name}: {mb:.0f} MB, {mb / took:.0f} MB/s, {mb / cpu:.0f} per core", end="")
    print(f", {fetched:.0f} MB from the store", flush=True)
    return rows


def beside_writes(cluster: DevCluster, name: str, work: Callable[[], object]) -> None:
    stop = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        acks = pool.submit(probe, cluster, stop)
        try:
            work()
        finally:
            stop.set()
    print(f"{name}: {acks.result()}", flush=True)


def main(
    shape: str, mb_per_s: str, seconds: str, memory: str = "8g", skew: str = "0.5", erased: str = ""
) -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        dev_cluster(
            Path(directory),
            1,
            {"FIRTH_GRACE": "10s"} if erased else {},
            latency="50-200",
            memory=memory,
        ) as cluster,
    ):
        columns = "robot string, ts timestamptz, x double, y double, speed double, payload binary"
        settings = ["--set=firth.recent-snapshots=4", f"--buckets={BUCKETS}"]
        if erased == "merged":
            settings.append(f"--set=firth.compaction.small-bytes={64 << 20}")
            settings.append("--set=firth.compaction.files=8")
        cluster.firth("table", "create", TABLE, columns, "--key=robot", *settings)
        cluster.firth("table", "create", PROBES, "robot string", "--key=robot")
        rows = stream(cluster, shape, float(mb_per_s), float(seconds), float(skew))
        row_bytes = SHAPES[shape][1] + OTHER_BYTES
        every = list(range(BUCKETS))
        each = partial(report, cluster, "One for each bucket", [[b] for b in every], row_bytes)
        beside_writes(cluster, "Without followers", lambda: time.sleep(10))
        beside_writes(cluster, "With followers", each)
        for _ in range(3):
            assert each() == rows
            report(cluster, "One bucket alone", [[0]], row_bytes)
        assert report(cluster, "One for all, in turn", [every], row_bytes) == rows
        if erased:
            printed = cluster.firth("erase", TABLE, "--where=robot=robot-17", "--json").stdout
            left = rows - json.loads(printed)["rows"]
            for _ in range(3):
                assert report(cluster, "After the erasure", [[b] for b in every], row_bytes) == left
            report(cluster, "After it, one bucket alone", [[0]], row_bytes)


if __name__ == "__main__":
    main(*sys.argv[1:])

"""How fast followers that are far behind read a table from its files, and what that costs a node.

python -m measure.replay frames|events MB_PER_S SECONDS [SKEW]

Robot r of 1,000 writes in proportion to r ** -SKEW. The rows are read as Arrow over HTTP, after
their versions have been joined. A MB is a million bytes of values.
"""

import http.client
import itertools
import re
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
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
            assert answer.status == 200, body
            got = pa.ipc.open_stream(body).read_all()["_offset"].to_numpy()
            assert np.array_equal(got, np.arange(offset, offset + len(got)))
            rows += len(got)
            offsets[bucket] += len(got)
            if offsets[bucket] == int(answer.headers["Firth-End-Offset"]):
                del offsets[bucket]
    return rows


def ranges_read(cluster: DevCluster) -> float:
    with urllib.request.urlopen(cluster.url + "/metrics", timeout=60) as answer:
        pattern = r'firth_store_requests_total\{operation="get_?[rR]ange".*\} (\S+)'
        return sum(map(float, re.findall(pattern, answer.read().decode())))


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
    stop = threading.Event()
    with ThreadPoolExecutor(len(followers) + 1) as pool:
        acks = pool.submit(probe, cluster, stop)
        cpu, ranges, start = cpu_seconds(cluster), ranges_read(cluster), time.monotonic()
        try:
            rows = sum(pool.map(follow, itertools.repeat(cluster), followers))
            time.sleep(0 if followers else 5)
        finally:
            stop.set()
        took, cpu = time.monotonic() - start, cpu_seconds(cluster) - cpu
    mb = rows * row_bytes / 1e6
    print(
        f"{name}: {mb:.0f} MB at {mb / took:.0f} MB/s on {cpu / took:.2f} cores, {mb / cpu:.0f} MB/s"
        f" per core, {ranges_read(cluster) - ranges:.0f} requests, {acks.result()}",
        flush=True,
    )
    return rows


def main(shape: str, mb_per_s: str, seconds: str, skew: str = "0.5") -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        dev_cluster(Path(directory), 1, latency="50-200") as cluster,
    ):
        columns = "robot string, ts timestamptz, x double, y double, speed double, payload binary"
        settings = ("--set=firth.recent-snapshots=4", f"--buckets={BUCKETS}")
        cluster.firth("table", "create", TABLE, columns, "--key=robot", *settings)
        cluster.firth("table", "create", PROBES, "robot string", "--key=robot")
        rows = stream(cluster, shape, float(mb_per_s), float(seconds), float(skew))
        row_bytes = SHAPES[shape][1] + OTHER_BYTES
        every = list(range(BUCKETS))
        report(cluster, "No follower", [], row_bytes)
        for _ in range(2):
            assert report(cluster, "One for each bucket", [[b] for b in every], row_bytes) == rows
        assert report(cluster, "One for all, in turn", [every], row_bytes) == rows
        report(cluster, "One bucket alone", [[0]], row_bytes)


if __name__ == "__main__":
    main(*sys.argv[1:])

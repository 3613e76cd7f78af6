"""Measures how soon followers get acknowledged rows, and what they cost the nodes and the writers.

    python -m measure.follow [--nodes 2 --rate 1000 --row-bytes 20000]

Robots write one row at a time over HTTP, at a steady rate. In turns, nobody follows the table, each
bucket is followed at its owner, or at another node. Linux only.
"""

import argparse
import asyncio
import json
import os
import random
import re
import tempfile
import time
from bisect import bisect_right
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import pyarrow as pa

from dev_cluster import DevCluster, dev_cluster
from follower import ARROW
from measure.ways_in import cpu_ticks

PATH = "/api/tables/load.frames"
JSON_LINES = "application/x-ndjson"
# The name of a turn, the followers' format, and how many nodes away from the owner they ask.
TURNS = [
    ("no followers", None, 0),
    ("Arrow, at the owner", ARROW, 0),
    ("JSON, at the owner", JSON_LINES, 0),
    ("JSON, at another node", JSON_LINES, 1),
]
# An owner keeps rows for 10 s after its last follower has gone.
UNFOLLOW_S = 11
SETTLE_S = 2


class Ack(NamedTuple):
    bucket: int
    offset: int
    sent: float
    answered: float


class Arrival(NamedTuple):
    next_offset: int
    at: float


class Connection:
    """Just enough HTTP to leave the CPU to the nodes."""

    def __init__(self, url: str) -> None:
        self.address = urlsplit(url)

    async def __aenter__(self) -> "Connection":
        host, port = self.address.hostname, self.address.port
        self.reader, self.writer = await asyncio.open_connection(host, port, limit=1 << 24)
        return self

    async def __aexit__(self, *_: object) -> None:
        self.writer.close()

    async def call(self, request: str, header: str, body: bytes = b"") -> tuple[str, bytes]:
        """Repeats the request while the node says so."""
        lines = [f"{request} HTTP/1.1", f"Host: {self.address.netloc}", header]
        message = "\r\n".join([*lines, f"Content-Length: {len(body)}", "", ""]).encode() + body
        while True:
            self.writer.write(message)
            head = (await self.reader.readuntil(b"\r\n\r\n")).decode().lower()
            answer = await self.reader.readexactly(int(re.findall(r"length: (\d+)", head)[0]))
            if head.startswith("http/1.1 200"):
                return head, answer
            assert json.loads(answer)["error"]["retry"], answer
            await asyncio.sleep(0.1)


async def write_as(robot: str, url: str, options: argparse.Namespace, end: float) -> list[Ack]:
    batch = pa.record_batch({"robot": [robot], "frame": [os.urandom(options.row_bytes)]})
    body = batch.schema.serialize().to_pybytes() + batch.serialize().to_pybytes()
    acks: list[Ack] = []
    gap = options.writers / options.rate
    due = time.monotonic() + random.uniform(0, gap)
    async with Connection(url) as connection:
        while time.monotonic() < end:
            await asyncio.sleep(due - time.monotonic())
            sent = time.monotonic()
            request = f"POST {PATH}/writes?id={robot}:{len(acks)}"
            _, answer = await connection.call(request, f"Content-Type: {ARROW}", body)
            (part,) = json.loads(answer)["parts"]
            acks.append(Ack(part["bucket"], part["offset"], sent, time.monotonic()))
            due = max(due + gap, time.monotonic())
    return acks


def write(urls: list[str], options: argparse.Namespace, end: float) -> list[Ack]:
    async def run() -> list[list[Ack]]:
        robots = (f"robot-{n}" for n in range(options.writers))
        return await asyncio.gather(
            *(write_as(r, random.choice(urls), options, end) for r in robots)
        )

    return [ack for acks in asyncio.run(run()) for ack in acks]


async def follow_bucket(bucket: int, url: str, accept: str, end: float) -> list[Arrival]:
    arrivals, offset = [], "latest"
    async with Connection(url) as connection:
        while time.monotonic() < end:
            request = f"GET {PATH}/buckets/{bucket}/rows?offset={offset}&wait_ms=5000"
            head, _ = await connection.call(request, f"Accept: {accept}")
            offset = re.findall(r"firth-next-offset: (\d+)", head)[0]
            arrivals.append(Arrival(int(offset), time.monotonic()))
    return arrivals


def follow(urls: list[str], accept: str, end: float) -> list[list[Arrival]]:
    async def run() -> list[list[Arrival]]:
        return await asyncio.gather(*(follow_bucket(b, u, accept, end) for b, u in enumerate(urls)))

    return asyncio.run(run())


def nodes_to_ask(cluster: DevCluster, away: int) -> list[str]:
    urls = [node.http for node in cluster.nodes]
    buckets = cluster.request("GET", f"{PATH}/buckets")[1]["buckets"]
    return [urls[(urls.index(bucket["url"]) + away) % len(urls)] for bucket in buckets]


def delay(ack: Ack, arrivals: list[Arrival]) -> float:
    first = bisect_right(arrivals, ack.offset, key=lambda arrival: arrival.next_offset)
    return arrivals[first].at - ack.answered if first < len(arrivals) else float("inf")


def percentiles(seconds: list[float]) -> str:
    ms = sorted(1000 * s for s in seconds)
    return f"p50 {ms[len(ms) // 2]:.1f}, p99 {ms[len(ms) * 99 // 100]:.1f}, max {ms[-1]:.0f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"nodes": 2, "buckets": 16, "rate": 1000, "row-bytes": 20_000, "writers": 500}
    for name, default in (defaults | {"seconds": 10, "rounds": 3}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        dev_cluster(Path(folder), nodes=options.nodes, latency="50-200") as cluster,
        ProcessPoolExecutor(2) as pool,
    ):
        cluster.catalog().create_namespace("load")
        schema = pa.schema([("robot", pa.string()), ("frame", pa.binary())])
        properties = {"firth.bucket-key": "robot", "firth.buckets": str(options.buckets)}
        properties |= {"firth.min-owners": str(options.nodes), "firth.compaction.enabled": "false"}
        cluster.catalog().create_table("load.frames", schema, properties=properties)
        # The first round only warms the nodes up.
        turns = TURNS * (options.rounds + 1)
        seconds = sum(options.seconds + (2 * SETTLE_S + 1 if t[1] else UNFOLLOW_S) for t in turns)
        urls = [node.http for node in cluster.nodes]
        writing = pool.submit(write, urls, options, time.monotonic() + seconds + SETTLE_S)
        results = []
        for name, accept, away in turns:
            start = time.monotonic() + (SETTLE_S if accept else UNFOLLOW_S)
            end = start + options.seconds
            asked = nodes_to_ask(cluster, away)
            following = pool.submit(follow, asked, accept, end + SETTLE_S) if accept else None
            time.sleep(start - time.monotonic())
            before = cpu_ticks(cluster.nodes)
            time.sleep(end - time.monotonic())
            ticks = cpu_ticks(cluster.nodes) - before
            cpu_s = (ticks.total() - ticks["C1"] - ticks["C2"]) / os.sysconf("SC_CLK_TCK")
            results.append((name, start, cpu_s, following.result() if following else []))
        acks = writing.result()
    for name, start, cpu_s, arrivals in sorted(results[len(TURNS) :]):
        timed = [ack for ack in acks if start <= ack.answered < start + options.seconds]
        print(
            f"{name}: {len(timed) * options.row_bytes / options.seconds / 1e6:.1f} MB/s",
            f"on {cpu_s / options.seconds:.2f} cores without the JIT;",
            f"acknowledged in {percentiles([ack.answered - ack.sent for ack in timed])}",
            end="",
        )
        delays = [delay(ack, arrivals[ack.bucket]) for ack in timed] if arrivals else []
        print(f"; then followed in {percentiles(delays)}" if delays else "")


if __name__ == "__main__":
    main()

"""Measures what writes over HTTP with JSON, and over stock Flight, cost the nodes.

    python -m measure.ways_in --way http --rate 10000 --nodes 1 [--shape nested --size 10]

It starts a cluster, sends rows at a steady rate to one table, and prints the nodes' CPU. With
more than one node, each writer picks a node blindly, so most writes are forwarded. Linux only.
"""

import argparse
import asyncio
import json
import os
import random
import re
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import urlopen

import pyarrow as pa
from pyarrow import flight

from dev_cluster import Node, dev_cluster
from measure.row_shapes import SHAPES, Shape

PROCESSES = 4
RAMP_S = 15
WARM_UP_S = 35


async def post(node: Node, robot: str, options: argparse.Namespace, end: float) -> Counter[str]:
    """One connection, which sends a write when it is due and the last has been answered."""
    address = urlsplit(node.http)
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    body = options.made.json_lines(robot)
    outcomes: Counter[str] = Counter()
    gap = options.writers / options.rate
    due = time.time() + random.uniform(0, gap)
    while due < end and time.time() < end:
        await asyncio.sleep(due - time.time())
        head = (
            f"POST /api/tables/load.events/writes HTTP/1.1\r\nHost: {address.netloc}\r\n"
            f"Idempotency-Key: {robot}:{outcomes.total()}\r\n"
            f"Content-Type: application/x-ndjson\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        writer.write(head.encode() + body)
        length = re.findall(rb"length: (\d+)", await reader.readuntil(b"\r\n\r\n"))[0]
        outcomes[outcome(await reader.readexactly(int(length)))] += 1
        due += gap
    writer.close()
    return outcomes


def over_http(
    nodes: list[Node], robots: list[str], options: argparse.Namespace, end: float
) -> Counter[str]:
    async def run() -> list[Counter[str]]:
        return await asyncio.gather(*(post(random.choice(nodes), r, options, end) for r in robots))

    return sum(asyncio.run(run()), Counter())


def over_flight(
    nodes: list[Node], robots: list[str], options: argparse.Namespace, end: float
) -> Counter[str]:
    """A connection and a stream for each robot. Nothing is sent again, so it starts gently."""
    table = flight.FlightDescriptor.for_path("load", "events")
    unshared = [("grpc.use_local_subchannel_pool", 1)]
    clients = [
        flight.connect(random.choice(nodes).flight, generic_options=unshared) for _ in robots
    ]
    streams = [client.do_put(table, options.made.schema) for client in clients]
    batches = [options.made.batch(robot) for robot in robots]
    start, due, sent = time.time(), time.time(), 0
    while time.time() < end:
        gap = PROCESSES / options.rate
        due += max(gap, min(0.1, gap / (0.02 + ((due - start) / RAMP_S) ** 2)))
        time.sleep(max(0, due - time.time()))
        number, i = divmod(sent, len(robots))
        write_id = pa.py_buffer(f"{robots[i]}:{number}".encode())
        streams[i][0].write_with_metadata(batches[i], write_id)
        sent += 1
    outcomes: Counter[str] = Counter()
    for writer, _ in streams:
        writer.done_writing()
    for _, reader in streams:
        while (result := reader.read()) is not None:
            outcomes[outcome(result.to_pybytes())] += 1
    return outcomes


def outcome(answer: bytes) -> str:
    return "acknowledged" if b'"parts"' in answer else str(json.loads(answer)["error"]["code"])


def cpu_ticks(nodes: list[Node]) -> Counter[str]:
    """By the kind of thread."""
    used: Counter[str] = Counter()
    for node in nodes:
        for stat in Path(f"/proc/{node.pid}/task").glob("*/stat"):
            name, fields = stat.read_text().split("(", 1)[1].rsplit(")", 1)
            used[re.split(r"[-# ]", name)[0]] += sum(map(int, fields.split()[11:13]))
    return used


def shares(nodes: list[Node]) -> int:
    return sum(json.load(urlopen(f"{n.http}/api/status"))["counters"]["writes"] for n in nodes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--way", choices=["http", "flight"], required=True)
    parser.add_argument("--shape", choices=SHAPES, default="events")
    defaults = {"nodes": 1, "rate": 10_000, "size": 20, "writers": 4000, "seconds": 20}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    shape: Shape = SHAPES[options.shape](options.size)
    options.made = shape
    send = over_http if options.way == "http" else over_flight
    robots = [f"robot-{n:05}" for n in range(options.writers)]
    with (
        tempfile.TemporaryDirectory() as folder,
        dev_cluster(Path(folder), nodes=options.nodes, latency="50-200") as cluster,
        ProcessPoolExecutor(PROCESSES) as pool,
    ):
        cluster.catalog().create_namespace("load")
        properties = {"firth.bucket-key": "robot", "firth.buckets": "64"}
        cluster.catalog().create_table("load.events", shape.schema, properties=properties)
        end = time.time() + WARM_UP_S + options.seconds + 1
        senders = [
            pool.submit(send, cluster.nodes, robots[n::PROCESSES], options, end)
            for n in range(PROCESSES)
        ]
        time.sleep(WARM_UP_S)
        ticks, before = cpu_ticks(cluster.nodes), shares(cluster.nodes)
        time.sleep(options.seconds)
        ticks, timed = cpu_ticks(cluster.nodes) - ticks, shares(cluster.nodes) - before
        outcomes = sum((sender.result() for sender in senders), Counter[str]())
        writes = outcomes["acknowledged"] * timed / shares(cluster.nodes)
    print(dict(outcomes))
    if not writes:
        raise SystemExit("The nodes took no writes while they were timed")
    us = {name: n * 1e6 / os.sysconf("SC_CLK_TCK") / writes for name, n in ticks.most_common()}
    cost = sum(n for name, n in us.items() if name not in ("C1", "C2"))
    print(
        f"{writes / options.seconds:.0f} writes/s, {cost:.0f} us of CPU each without the JIT",
        end=", ",
    )
    print(f"{shape.bytes_each() / cost:.0f} MB/s per core")
    print(", ".join(f"{name} {n:.1f}" for name, n in us.items() if n >= 0.5))


if __name__ == "__main__":
    main()

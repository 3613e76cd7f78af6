"""Streams into tables with retention while nodes fail, and checks the tables as it goes.

Usage: python -m measure.retention_soak DIR SECONDS

`firth bench` checks every version after its load, so nothing may be deleted while it runs. Here
rows, versions and files all go within minutes. Prints a sample each minute and every broken
promise, as JSON lines, and exits with 1 if one broke.
"""

import itertools
import json
import os
import signal
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

import firth
from dev_cluster import DevCluster, await_exit, dev_cluster
from measure.soak_samples import sample, store_admin

TIME = pa.timestamp("us", "UTC")
SCHEMA = pa.schema({"robot": pa.string(), "n": pa.int64(), "ts": TIME, "payload": pa.binary()})
ROWS_PER_WRITE = 100, 40, 10, 1
"""One table for each. The first is spread over the nodes."""
RETENTION_S = 300
SETTINGS = {"FIRTH_GRACE": "60s"}
VISIBLE_S = 10
ACK_S = 15
FAULTS = "pause", "cut-store", "kill", "store-errors", "restart"
MINUTES_PER_FAULT = 2

broken = threading.Event()
stop = threading.Event()


def say(**facts: object) -> None:
    print(json.dumps({"time": time.strftime("%H:%M:%S"), **facts}) + "\n", end="", flush=True)


def require(held: object, promise: str, table: str) -> None:
    if not held:
        broken.set()
        say(broken=promise, table=table)


@dataclass
class Write:
    sent: float
    acknowledged: float = inf

    def answered(self, outcome: Future[Any]) -> None:
        if outcome.exception() is None:
            self.acknowledged = time.time()


@dataclass
class Stream:
    """A table whose rows are numbered from 0 in the order sent."""

    cluster: DevCluster
    name: str
    rows: int
    writes: list[Write] = field(default_factory=list)
    longest_invisible_s: float = 0

    def create(self, buckets: int) -> None:
        properties = {
            "firth.bucket-key": "robot",
            "firth.buckets": str(buckets),
            "firth.retention.column": "ts",
            "firth.retention.ms": str(RETENTION_S * 1000),
            "firth.recent-snapshots": "50",
            "history.expire.max-snapshot-age-ms": "120000",
        }
        self.cluster.catalog().create_table(f"soak.{self.name}", SCHEMA, properties=properties)

    def write(self, client: firth.Client) -> None:
        with client.writer(f"soak.{self.name}") as writer:
            while not stop.wait(0.25):
                first, write = len(self.writes) * self.rows, Write(time.time())
                numbers = range(first, first + self.rows)
                robots = [f"robot-{n % 97}" for n in numbers]
                times = [int(write.sent * 1e6)] * self.rows
                payloads = [os.urandom(200) for _ in numbers]
                self.writes.append(write)
                rows = pa.table([robots, list(numbers), times, payloads], schema=SCHEMA)
                writer.write(rows).add_done_callback(write.answered)

    def poll(self) -> None:
        """Times visibility by the count of rows ever written, which retention does not lower."""
        while not stop.wait(1):
            began = time.time()
            _, answer = self.cluster.request(
                "GET", f"/iceberg/v1/namespaces/soak/tables/{self.name}"
            )
            if "metadata" not in answer:
                say(table=self.name, load_failed=answer)
                continue
            metadata = answer["metadata"]
            for snapshot in metadata["snapshots"]:
                if snapshot["snapshot-id"] == metadata["current-snapshot-id"]:
                    shown = sum(map(int, snapshot["summary"]["firth.offsets"].split(",")))
                    unseen = sorted(w.acknowledged for w in self.writes)[shown // self.rows :]
                    late_s = began - min(unseen, default=inf)
                    self.longest_invisible_s = max(self.longest_invisible_s, late_s)
                    require(late_s <= VISIBLE_S, f"invisible for {late_s:.1f} s", self.name)

    def scan(self) -> None:
        began = time.time()
        table = self.cluster.catalog().load_table(f"soak.{self.name}")
        kept_from = time.time() - RETENTION_S
        found = table.scan(selected_fields=("n", "_bucket", "_offset")).to_arrow()
        found = found.sort_by([("_bucket", "ascending"), ("_offset", "ascending")])
        numbers, buckets = found["n"].to_numpy(), found["_bucket"].to_numpy()
        writes = self.writes.copy()
        counts = np.bincount(numbers // self.rows, minlength=len(writes))
        due = [w.sent > kept_from and w.acknowledged < began - VISIBLE_S for w in writes]
        require(len(np.unique(numbers)) == len(numbers), "a row is there twice", self.name)
        require((counts[due] == self.rows).all(), "a row is missing", self.name)
        require(((np.diff(numbers) > 0) | (np.diff(buckets) > 0)).all(), "out of order", self.name)
        oldest_s = round(began - writes[numbers.min() // self.rows].sent)
        say(table=self.name, rows=len(numbers), oldest_s=oldest_s)

    def finish(self) -> None:
        self.scan()
        longest_ack_s = max(write.acknowledged - write.sent for write in self.writes)
        require(longest_ack_s <= ACK_S, "a write waited too long", self.name)
        waits = {"longest_ack_s": longest_ack_s, "longest_invisible_s": self.longest_invisible_s}
        say(table=self.name, written=len(self.writes) * self.rows, **waits)


def inflict(cluster: DevCluster, number: int, processes: ExitStack) -> None:
    """Spares the first node, so that readers have one to ask and one process lives throughout."""
    fault = FAULTS[number % len(FAULTS)]
    node = sorted(cluster.nodes[1:], key=lambda node: node.name)[number % 2]
    say(fault=fault, node=node.name)
    if fault == "pause":
        with node.paused():
            time.sleep(20)
    elif fault in ("kill", "restart"):
        os.kill(node.pid, signal.SIGKILL if fault == "kill" else signal.SIGTERM)
        await_exit(node.pid)
        time.sleep(10)
        port, settings = int(node.http.rpartition(":")[2]), {"AWS_ACCESS_KEY_ID": node.name}
        processes.enter_context(cluster.serving(node.name, port, settings=SETTINGS | settings))
    else:
        kind, fraction = ("CUT", 1) if fault == "cut-store" else ("LOST_REPLY", 0.05)
        harm = {"kind": kind, "access_key": node.name, "fraction": fraction}
        store_admin(cluster, "faults", {"faults": [harm]})
        time.sleep(20)
        store_admin(cluster, "faults", {"faults": []})


def main(directory: Path, seconds: float) -> int:
    directory.mkdir(parents=True)
    with dev_cluster(directory, 3, SETTINGS, "50-200", "1g") as cluster, ExitStack() as processes:
        cluster.catalog().create_namespace("soak")
        streams = [Stream(cluster, f"t{i}", rows) for i, rows in enumerate(ROWS_PER_WRITE)]
        for stream in streams:
            stream.create(16 if stream is streams[0] else 4)
        with firth.Client(cluster.url) as client, ThreadPoolExecutor(16) as threads:
            work = [threads.submit(stream.write, client) for stream in streams]
            work += [threads.submit(stream.poll) for stream in streams]
            start, faults = time.monotonic(), itertools.count()
            try:
                for minute in range(1, round(seconds / 60) + 1):
                    time.sleep(max(0, start + 60 * minute - time.monotonic()))
                    say(**sample(cluster))
                    work += [threads.submit(stream.scan) for stream in streams]
                    if minute % MINUTES_PER_FAULT == 1:
                        inflict(cluster, next(faults), processes)
            finally:
                stop.set()
            for each in work:
                require(each.exception() is None, repr(each.exception()), "a client")
        time.sleep(VISIBLE_S)
        for stream in streams:
            stream.finish()
    return int(broken.is_set())


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), float(sys.argv[2])))

"""Measures Kafka's consumers, and checks that each gets every offset once and in order.

    python -m measure.consumers frames|events    how fast one catches up, and what that costs a node
    python -m measure.consumers calm|pause|kill  how long after its acknowledgement a row arrives

MB are those of the fields' values, without JSON's names and base64. Linux only.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import tempfile
import threading
import time
import uuid
from bisect import bisect_right
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import confluent_kafka as kafka
import pyarrow as pa
import pyarrow.compute as pc

import firth
from dev_cluster import ROOT, DevCluster, dev_cluster, eventually
from measure.ways_in import cpu_ticks

TABLE = "load.rows"
BUCKETS = 16
# From docs/kafka.md.
JAVA_ADVICE = {"request.timeout.ms": 5000}
LIBRDKAFKA_ADVICE = {"socket.timeout.ms": 5000, "api.version.request.timeout.ms": 3000}


class Arrivals:
    """For each bucket, how far one consumer had come and when."""

    def __init__(self) -> None:
        self.steps = [[(0, 0.0)] for _ in range(BUCKETS)]

    def add(self, bucket: int, first: int, last: int, count: int) -> None:
        assert first == self.steps[bucket][-1][0]
        assert last + 1 == first + count
        self.steps[bucket].append((last + 1, time.monotonic()))

    def await_rows(self, rows: int) -> None:
        eventually(lambda: sum(s[-1][0] for s in self.steps) == rows or None, "the rows", 200)

    def time_of(self, bucket: int, offset: int) -> float:
        steps = self.steps[bucket]
        return steps[bisect_right(steps, offset, key=lambda step: step[0])][1]


def common_settings(cluster: DevCluster) -> dict[str, Any]:
    servers = ",".join(node.kafka for node in cluster.nodes)
    return {"bootstrap.servers": servers, "enable.metrics.push": "false"}


@contextlib.contextmanager
def java_consumer(cluster: DevCluster, settings: dict[str, int]) -> Iterator[Arrivals]:
    arrivals = Arrivals()
    java_home = subprocess.check_output([ROOT / "bin/find-java"], text=True).strip()
    command = [f"{java_home}/bin/java", "-Xmx1g", "-cp", f"{ROOT}/.tools/lib/*"]
    command += ["-Dorg.slf4j.simpleLogger.defaultLogLevel=error"]
    command += [f"{ROOT}/measure/ConsumerLoad.java", TABLE, "auto.offset.reset=none"]
    command += [f"{name}={value}" for name, value in (common_settings(cluster) | settings).items()]

    def note(lines: Any) -> None:
        for line in lines:
            arrivals.add(*map(int, line.split()))

    with subprocess.Popen(command, stdout=subprocess.PIPE) as java, ThreadPoolExecutor() as pool:
        noting = pool.submit(note, java.stdout)
        try:
            yield arrivals
        finally:
            java.kill()
            noting.result()


@contextlib.contextmanager
def librdkafka_consumer(cluster: DevCluster, settings: dict[str, int]) -> Iterator[Arrivals]:
    arrivals, over = Arrivals(), threading.Event()
    own = {"group.id": "unused", "enable.auto.commit": False, "auto.offset.reset": "error"}
    consumer: Any = kafka.Consumer(common_settings(cluster) | own | settings | {"log_level": 0})
    consumer.assign([kafka.TopicPartition(TABLE, bucket, 0) for bucket in range(BUCKETS)])

    def note() -> None:
        while not over.is_set():
            if (record := consumer.poll(0.2)) is not None:
                assert record.error() is None, record.error()
                arrivals.add(record.partition(), record.offset(), record.offset(), 1)

    with contextlib.closing(consumer), ThreadPoolExecutor() as pool:
        noting = pool.submit(note)
        try:
            yield arrivals
        finally:
            over.set()
            noting.result()


def create(cluster: DevCluster, schema: pa.Schema) -> None:
    cluster.catalog().create_namespace("load")
    properties = {"firth.bucket-key": "robot", "firth.buckets": str(BUCKETS)}
    cluster.catalog().create_table(TABLE, schema, properties=properties)


def rows_of(shape: str, robot: str) -> pa.RecordBatch:
    count = 100 if shape == "frames" else 4000
    now_us = time.time_ns() // 1000
    columns = {
        "robot": [robot] * count,
        "ts": pa.array(range(now_us, now_us + count), pa.timestamp("us", "UTC")),
    }
    columns |= {f"v{i}": pc.random(count) for i in range(3 if shape == "frames" else 6)}
    if shape == "frames":
        return pa.record_batch(columns | {"payload": [os.urandom(8000) for _ in range(count)]})
    messages = [os.urandom(55).hex() for _ in range(count)]
    return pa.record_batch(columns | {"counter": range(count), "message": messages})


def catch_up(cluster: DevCluster, shape: str, megabytes: int) -> None:
    create(cluster, rows_of(shape, "").schema)
    rows = size = 0
    with firth.Client(cluster.url).writer(TABLE) as writer:
        while size < megabytes * 1e6:
            batch = rows_of(shape, f"robot-{rows}")
            writer.write(batch)
            rows, size = rows + batch.num_rows, size + batch.nbytes
    time.sleep(30)
    # The first round only warms the node up.
    for _ in range(5):
        before = cpu_ticks(cluster.nodes)
        with java_consumer(cluster, {}) as arrivals:
            arrivals.await_rows(rows)
        ticks = cpu_ticks(cluster.nodes) - before
        cpu_s = (ticks.total() - ticks["C1"] - ticks["C2"]) / os.sysconf("SC_CLK_TCK")
        times = [at for steps in arrivals.steps for _, at in steps[1:]]
        print(
            f"{size / 1e6 / (max(times) - min(times)):.0f} MB/s;",
            f"{size / 1e6 / cpu_s:.0f} MB/s and {rows / cpu_s:.0f} rows/s a core without the JIT;",
            f"ticks by thread: {ticks.most_common(6)}",
        )


def follow(cluster: DevCluster, fault: str) -> None:
    create(cluster, pa.schema([("robot", pa.string())]))
    rows = [{"robot": f"robot-{n}"} for n in range(100)]
    acks: list[tuple[float, Any]] = []

    def write_for(seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            path = f"/api/tables/{TABLE}/writes?id={uuid.uuid4()}"
            while (answer := cluster.request("POST", path, rows))[0] != 200:
                assert answer[1]["error"]["retry"], answer
            acks.append((time.monotonic(), answer[1]["parts"]))

    with contextlib.ExitStack() as stack:
        start = stack.enter_context
        consumers = {
            "Java's defaults": start(java_consumer(cluster, {})),
            "Java as advised": start(java_consumer(cluster, JAVA_ADVICE)),
            "librdkafka's defaults": start(librdkafka_consumer(cluster, {})),
            "librdkafka as advised": start(librdkafka_consumer(cluster, LIBRDKAFKA_ADVICE)),
        }
        write_for(25)
        warm = len(acks)
        if fault != "calm":
            os.kill(cluster.nodes[1].pid, signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        fault_at = time.monotonic()
        write_for(60 if fault == "calm" else 10)
        for name, arrivals in consumers.items():
            arrivals.await_rows(len(acks) * len(rows))
            times = [
                (arrivals.time_of(part["bucket"], part["offset"]), at)
                for at, parts in acks[warm:]
                for part in parts
            ]
            ms = sorted(1000 * (arrived - at) for arrived, at in times)
            if fault == "calm":
                print(
                    f"{name}: p50 {ms[len(ms) // 2]:.0f} ms, p99 {ms[len(ms) * 99 // 100]:.0f} ms"
                )
            else:
                print(
                    f"{name}: had the next write {max(times[:BUCKETS])[0] - fault_at:.1f} s later"
                )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["frames", "events", "calm", "pause", "kill"])
    parser.add_argument("--megabytes", type=int, default=500)
    options = parser.parse_args()
    behind = options.case in ("frames", "events")
    with (
        tempfile.TemporaryDirectory() as folder,
        dev_cluster(Path(folder), 1 if behind else 3, latency="50-200") as cluster,
    ):
        if behind:
            catch_up(cluster, options.case, options.megabytes)
        else:
            follow(cluster, options.case)


if __name__ == "__main__":
    main()

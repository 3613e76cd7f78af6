"""Measures the Python client beside the Java client.

    python -m measure.clients

One client writes one robot's rows to one node as fast as it can, with the default settings. A row
is a key, a long and a payload. The CPU is all of the client's process, after a warm-up.
"""

import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import pyarrow as pa

import firth
from dev_cluster import ROOT, dev_cluster
from spark import java_home

SECONDS = 8
SCHEMA = pa.schema([("robot", pa.string()), ("n", pa.int64()), ("payload", pa.binary())])
# Rows in a write, and bytes in a payload.
SHAPES = [(20, 185), (128, 8000)]


def in_python(url: str, table: str, form: str, rows: int, payload: int) -> list[float]:
    data: Any = [
        {"robot": "robot-1", "n": n, "payload": random.randbytes(payload)} for n in range(rows)
    ]
    data = data if form == "dicts" else pa.RecordBatch.from_pylist(data, SCHEMA)
    with firth.Client(url) as client:
        writer = client.writer(table)
        for seconds in (2, SECONDS):
            start, cpu, writes = time.monotonic(), time.process_time(), 0
            while time.monotonic() < start + seconds:
                writer.write(data)
                writes += 1
            writer.flush()
        return [writes, time.monotonic() - start, time.process_time() - cpu]


def in_java(url: str, table: str, form: str, rows: int, payload: int) -> list[float]:
    source = ROOT / "modules/client/src/test/java/dev/firth/client/Throughput.java"
    java = [f"{java_home()}/bin/java", "-XX:+UseSerialGC", "-cp", f"{ROOT}/.tools/lib/*", source]
    output = subprocess.check_output([*map(str, [*java, url, table, form, rows, payload, SECONDS])])
    return [float(number) for number in output.split()]


def main() -> None:
    ways = {"dicts": in_python, "arrow": in_python, "maps": in_java, "encoded": in_java}
    for rows, payload in SHAPES:
        for form, measure in ways.items():
            with (
                tempfile.TemporaryDirectory() as folder,
                dev_cluster(Path(folder), nodes=1, latency="50-200") as cluster,
            ):
                firth.Client(cluster.url).create_table("load.rows", SCHEMA, key="robot")
                writes, seconds, cpu = measure(cluster.url, "load.rows", form, rows, payload)
            megabytes = writes * rows * (15 + payload) / 1e6
            print(
                f"{measure.__name__} {form}, {rows} rows of {15 + payload} B:",
                f"{writes / seconds:.0f} writes/s, {megabytes / seconds:.0f} MB/s,",
                f"{1e6 * cpu / writes:.0f} us of CPU each, {megabytes / cpu:.0f} MB/s per core",
                flush=True,
            )


if __name__ == "__main__":
    main()

"""Measures what Kafka's producers cost the nodes, and checks the rows against their offsets.

    python -m measure.producers --values raw|json [--rate 100] [--nodes 1]

Two Java producers stand for 40,000 robots. They send 80% frames (1-3 rows of 2-14 kB) and 20%
events (10-30 rows of about 190 bytes) to two tables of 64 buckets. With `json` each row is a record
and fills columns. With `raw` a robot's rows are packed into one record. MB are those of the fields'
values, without names, framing or base64. Linux only.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from dev_cluster import ROOT, DevCluster, dev_cluster, eventually
from measure.ways_in import cpu_ticks

BUCKETS = 64
COLUMNS = {
    "load.frames": "ts timestamp, robot_id string, sensor string,"
    " x double, y double, heading double, payload binary",
    "load.events": "ts timestamp, robot_id string, kind string, severity int,"
    " v0 double, v1 double, v2 double, v3 double, v4 double, v5 double,"
    " counter long, job long, ok boolean, message string",
}


def create_tables(cluster: DevCluster, values: str) -> None:
    for table, columns in COLUMNS.items():
        typed = [columns, "--set=firth.time.epoch-unit=us"] if values == "json" else []
        cluster.firth("table", "create", table, *typed, f"--kafka={values}", f"--buckets={BUCKETS}")


def start_load(cluster: DevCluster, options: argparse.Namespace, times: list[float]) -> Any:
    java_home = subprocess.check_output([ROOT / "bin/find-java"], text=True).strip()
    java = [f"{java_home}/bin/java", "-Xmx3g", "-cp", f"{ROOT}/.tools/lib/*"]
    quiet = "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"
    settings = [cluster.nodes[0].kafka, options.values, str(options.rate)]
    milliseconds = [str(int(1000 * at)) for at in times]
    command = [*java, quiet, f"{ROOT}/measure/ProducerLoad.java", *settings, *milliseconds]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def totals_of(store: Any, uri: str, values: str) -> Any:
    """By bucket, a file's rows, and its sum of (offset + 1) * time as the producers keep it."""
    source = "ts" if values == "json" else "_value"
    with store.open_input_file(uri.removeprefix("s3://")) as file:
        parquet = pq.ParquetFile(pa.BufferReader(file.read_buffer()))
    rows = parquet.read(["_bucket", "_offset", source], use_threads=False)
    if values == "json":
        times = rows[source].cast(pa.int64()).to_numpy()
    else:
        times = np.frombuffer(b"".join(pc.binary_slice(rows[source], 0, 8).to_pylist()), "<i8")
    totals = np.zeros((2, BUCKETS), np.int64)
    np.add.at(totals[0], rows["_bucket"].to_numpy(), 1)
    np.add.at(totals[1], rows["_bucket"].to_numpy(), (rows["_offset"].to_numpy() + 1) * times)
    return totals


def matches(cluster: DevCluster, sent: dict[str, Any], values: str) -> bool:
    def complete() -> Any:
        table = cluster.catalog().load_table(sent["table"])
        snapshot = table.current_snapshot()
        rows = int(snapshot.summary["total-records"] or 0) if snapshot and snapshot.summary else 0
        return table if rows >= sum(sent["records"]) else None

    files = [task.file.file_path for task in eventually(complete, "the rows").scan().plan_files()]
    store = cluster.filesystem()
    with ThreadPoolExecutor(8) as pool:
        totals: Any = sum(pool.map(lambda uri: totals_of(store, uri, values), files))
    return bool(totals.tolist() == [sent["records"], sent["checksums"]])


def measure(cluster: DevCluster, options: argparse.Namespace) -> dict[str, Any]:
    create_tables(cluster, options.values)
    start = time.time() + 4
    window = [start + options.warm_up, start + options.warm_up + options.seconds]
    cpu = []
    with start_load(cluster, options, [start, *window]) as load:
        for at in window:
            time.sleep(max(0, at - time.time()))
            cpu.append(cpu_ticks(cluster.nodes))
        sent = [json.loads(line) for line in load.stdout]
    megabytes = sum(each["bytes"] for each in sent) / 1e6
    ticks_per_core = os.sysconf("SC_CLK_TCK") * options.seconds
    cores = {kind: ticks / ticks_per_core for kind, ticks in (cpu[1] - cpu[0]).most_common()}
    return {
        "values": options.values,
        "mb_s": round(megabytes / options.seconds, 1),
        "cores": round(sum(cores.values()), 2),
        "by_thread": {kind: round(used, 2) for kind, used in cores.items() if used >= 0.005},
        "mb_s_per_core": round(megabytes / options.seconds / sum(cores.values()), 1),
        "slowest_ack_ms": max(each["slowest_ms"] for each in sent),
        "records": sum(sum(each["records"]) for each in sent),
        "right": len(sent) == len(COLUMNS)
        and all(not each["failures"] and matches(cluster, each, options.values) for each in sent),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--values", choices=["raw", "json"], required=True)
    parser.add_argument("--rate", type=float, default=100, help="MB/s")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--warm-up", type=int, default=60, help="seconds")
    parser.add_argument("--seconds", type=int, default=60)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        dev_cluster(Path(folder), options.nodes, latency="50-200") as cluster,
    ):
        result = measure(cluster, options)
    print(json.dumps(result))
    return 0 if result["right"] else 1


if __name__ == "__main__":
    sys.exit(main())

"""Measures imports on a cluster that it starts. See docs/performance.md.

python tests/import_figures.py commit | streams | parquet | csv | jsonl | another name in INPUTS
"""

import json
import os
import resource
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from bulk import Bulk, parquet
from dev_cluster import FIRTH, DevCluster, clean_environment, dev_cluster
from import_inputs import INPUTS, telemetry

EVENTS = pa.schema([("robot", pa.string()), ("n", pa.int64())])
RIVAL = str(Path(__file__).with_name("convert_with_pyarrow.py"))
PARTS = 200
REPEATS = 3


def metric(cluster: DevCluster, name: str) -> list[float]:
    """A metric's value on each node."""
    values = []
    for node in cluster.nodes:
        with urllib.request.urlopen(node.http + "/metrics") as page:
            lines = page.read().decode().splitlines()
        values.append(sum(float(line.split()[-1]) for line in lines if line.startswith(name)))
    return values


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
        bulk = Bulk(cluster, table, 4)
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


def measure_streams(cluster: DevCluster) -> None:
    run = ten_imports(cluster, "figures.live", waves=10)
    assert sorted(cluster.read("figures.live", len(run.rows))["n"].to_pylist()) == sorted(run.rows)
    print(
        f"{len(run.versions)} imports, slowest commit {run.slowest_commit_s:.2f} s;",
        f"slowest write visible after {run.slowest_write_s:.2f} s;",
        f"{sum(metric(cluster, 'firth_commit_conflicts_total')):.0f} conflicts,",
        f"{sum(metric(cluster, 'firth_commits_total')):.0f} swaps won",
    )


def measure_commit(cluster: DevCluster, scratch: Path) -> None:
    """Workers report to one node. Another, which has seen nothing of the import, commits it."""
    for files in (PARTS, 100_000):
        folder = scratch / str(files)
        folder.mkdir()
        for n in range(files):
            pq.write_table(telemetry(n * 10, 10), folder / f"{n:06}.parquet")
        for repeat in range(REPEATS):
            name = f"figures.files_{files}_{repeat}"
            start = time.monotonic()
            cluster.firth("import", "plan", name, str(folder), "--id", name, "--parts", str(PARTS))
            command(cluster, [FIRTH, "import", "work", name, "--workers", "16"])
            worked = time.monotonic()
            status, answer = cluster.request("POST", f"/api/imports/{name}/commit", node=1)
            took = time.monotonic() - worked
            assert (status, answer["files"], answer["version"]) == (200, files, 1)
            print(
                f"{files} files: reported in {worked - start:.0f} s, commit {took:.2f} s,",
                f"live heap by node {[live_heap_mb(node.pid) for node in cluster.nodes]} MB",
            )
        assert cluster.catalog().load_table(name).scan().count() == 10 * files


def live_heap_mb(pid: int) -> int:
    jcmd = Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
    histogram = subprocess.check_output([jcmd, str(pid), "GC.class_histogram"], text=True)
    return int(histogram.split()[-1]) // 10**6


def command(cluster: DevCluster, arguments: list[str]) -> tuple[float, float]:
    """Runs it, and returns the wall and CPU seconds of its whole life."""

    def cpu() -> float:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime

    environment = {**clean_environment(), **cluster.environment()}
    start, before = time.monotonic(), cpu()
    done = subprocess.run(arguments, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return time.monotonic() - start, cpu() - before


def measure_worker(cluster: DevCluster, scratch: Path, kind: str) -> None:
    """Each process is held to one core, and its start counts."""
    one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    files, folder = INPUTS[kind], scratch / kind
    megabytes = files.make(folder)
    pq.write_metadata(files.table(0, 100).schema, f"{folder}.schema")

    def measure(program: str, *arguments: str) -> None:
        wall, cpu = command(cluster, [*one_core, *arguments])
        print(
            f"{program}, {megabytes:.0f} MB of {kind}:",
            f"{megabytes / cpu:.0f} MB per CPU second, {megabytes / wall:.0f} MB per second",
        )

    for repeat in range(REPEATS):
        name = f"figures.worker_{repeat}"
        cluster.firth("import", "plan", name, str(folder), "--id", name, "--parts", "4")
        measure("firth", FIRTH, "import", "work", name)
        committed = json.loads(cluster.firth("import", "commit", name, "--json").stdout)
        assert committed["rows"] == files.rows * files.copies
        if kind != "parquet":
            target = f"{cluster.store['bucket']}/pyarrow"
            measure("pyarrow", sys.executable, RIVAL, str(folder), f"{folder}.schema", target)


def main(what: str) -> None:
    with (
        tempfile.TemporaryDirectory() as scratch,
        dev_cluster(Path(scratch), nodes=3, latency="50-200") as cluster,
    ):
        cluster.catalog().create_namespace("figures")
        if what == "streams":
            measure_streams(cluster)
        elif what == "commit":
            measure_commit(cluster, Path(scratch))
        else:
            measure_worker(cluster, Path(scratch), what)


if __name__ == "__main__":
    main(sys.argv[1])

"""Measures imports on a cluster that it starts. See docs/performance.md.

python -m measure.imports commit | streams | parquet | csv | jsonl | another name in INPUTS
"""

import json
import os
import resource
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import pyarrow.parquet as pq

from dev_cluster import FIRTH, DevCluster, clean_environment, dev_cluster
from measure.import_inputs import INPUTS, telemetry
from ten_imports import ten_imports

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

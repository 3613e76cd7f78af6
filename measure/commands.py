"""Times the commands that read and write files, beside pyarrow or Polars. See docs/performance.md.

python -m measure.commands WHAT SHAPE ROWS FILES [LAUNCHER ...]

Each runs on one core, with its start. Launchers of other releases take turns with this one.
"""

import os
import sys
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

import firth
from dev_cluster import FIRTH, DevCluster, dev_cluster
from measure import import_inputs
from measure.imports import REPEATS, command

BASELINE = str(Path(__file__).with_name("command_baselines.py"))
OPTIONS = {
    "write-parquet": [],
    "write-csv": [],
    "import-copied": [],
    "import-partitioned": ["--partition-by", "half"],
    "scan-json": ["--json"],
    "scan-count": ["--count", "--where", "third=1"],
}


def make_files(folder: Path, shape: str, count: int, files: int, is_csv: bool) -> pa.Schema:
    """Adds the columns that are partitioned, filtered and bucketed by."""
    rows = getattr(import_inputs, shape)(0, count)
    rows = rows.append_column("half", [[2 * n // count for n in range(count)]])
    rows = rows.append_column("third", [[n % 3 for n in range(count)]])
    folder.mkdir()
    pq.write_metadata(rows.schema, f"{folder}.schema")
    for n in range(files):
        (pyarrow.csv.write_csv if is_csv else pq.write_table)(rows, folder / str(n))
    return rows.schema


def measure(
    cluster: DevCluster, what: str, folder: Path, schema: pa.Schema, launchers: list[str]
) -> None:
    verb = what.partition("-")[0]
    one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    table = "figures.rows"
    if verb == "write":
        with firth.Client(cluster.url) as client:
            client.create_table(table, schema, key="robot" if "robot" in schema.names else "third")
    elif verb == "scan":
        cluster.firth("import", table, str(folder))
    seconds: dict[str, list[float]] = {name: [] for name in [*launchers, BASELINE]}
    for repeat in range(REPEATS):
        for number, launcher in enumerate(launchers):
            if verb == "import":
                name = f"{table}_{repeat}_{number}"
                cluster.firth("import", "plan", name, str(folder), "--id", name, *OPTIONS[what])
                arguments = ["work", name]
            else:
                arguments = [table, str(folder)] if verb == "write" else [table, *OPTIONS[what]]
            seconds[launcher].append(command(cluster, [*one_core, launcher, verb, *arguments])[1])
        baseline = [sys.executable, BASELINE, what, str(folder), table, cluster.store["bucket"]]
        seconds[BASELINE].append(command(cluster, [*one_core, *baseline])[1])
    megabytes = sum(file.stat().st_size for file in folder.iterdir()) / 1e6
    for name, runs in seconds.items():
        print(
            f"{what}, {megabytes:.1f} MB, {name}: CPU seconds", *(f"{s:.2f}" for s in sorted(runs))
        )


def main(what: str, shape: str, rows: str, files: str, *others: str) -> None:
    with (
        tempfile.TemporaryDirectory() as scratch,
        dev_cluster(Path(scratch), nodes=1, latency="50-200") as cluster,
    ):
        folder = Path(scratch, "inputs")
        schema = make_files(folder, shape, int(rows), int(files), is_csv=what == "write-csv")
        measure(cluster, what, folder, schema, [FIRTH, *others])


if __name__ == "__main__":
    main(*sys.argv[1:])

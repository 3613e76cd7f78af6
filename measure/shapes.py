"""Runs the workloads in workloads/shapes, each at a tenth of its size and then as written.

    python -m measure.shapes [NAME ...]

CPU is the nodes', without the JIT's, which at these rates would hide the rest.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from dev_cluster import FIRTH, ROOT, clean_environment

# The fields that make each shape's size.
SIZES = {
    "plain": ["mb_per_s"],
    "gateway": ["rows_per_write", "keys_per_write"],
    "uuid-ids": ["mb_per_s"],
    "sparse": ["copies"],
    "lists": ["copies"],
    "large-rows": ["bytes"],
    "idle-tables": ["tables", "mb_per_s"],
    "reconnect": ["connections"],
    "bursts": ["factor"],
}
ROW = (
    "{verdict}: {mb_per_s:.1f} MB/s, {writes_per_s:.0f} writes/s, {cores:.2f} cores,"
    " {store_puts_per_s:.0f} puts/s, ack p99 {ack_p99_s:.2f} s, max {ack_max_s:.2f} s,"
    " visible p99 {visible_p99_s:.1f} s, {node_peak_mb:.0f} MB"
)


def tenth(value: Any, fields: list[str], inside: bool = False) -> Any:
    if isinstance(value, dict):
        return {name: tenth(item, fields, name in fields) for name, item in value.items()}
    if isinstance(value, list):
        return [tenth(item, fields, inside) for item in value]
    if not inside:
        return value
    return value // 10 if value % 10 == 0 else value / 10


def run(workload: dict[str, Any], warm_up_s: int) -> str:
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        Path(file.name).write_text(json.dumps(workload))
        command = [FIRTH, "bench", file.name, "--json", "--warm-up", str(warm_up_s)]
        done = subprocess.run(command, env=clean_environment(), capture_output=True, text=True)
    if not done.stdout:
        return f"failed: {done.stderr[-2000:]}"
    report = json.loads(done.stdout)
    jit = sum(n for name, n in report["node_cores_by_thread"].items() if "Compiler" in name)
    faults = report["violations"] or report["could_not_keep_up"]
    return ROW.format(verdict=faults or "held", cores=report["node_cores"] - jit, **report)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", choices=SIZES)
    parser.add_argument("--warm-up", type=int, default=30)
    options = parser.parse_args()
    for name in options.names or SIZES:
        whole = json.loads((ROOT / "workloads" / "shapes" / f"{name}.json").read_text())
        print(f"{name}, a tenth, {run(tenth(whole, SIZES[name]), options.warm_up)}", flush=True)
        print(f"{name}, {run(whole, options.warm_up)}", flush=True)


if __name__ == "__main__":
    main()

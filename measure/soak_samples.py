"""Samples a local cluster once a minute, from outside, as JSON lines, until it is gone.

Usage: python -m measure.soak_samples DIR, where DIR holds the cluster.json of `firth dev` or
`firth bench`. The figures are in docs/performance.md.
"""

import json
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

from pyarrow.fs import FileSelector, FileType
from pyiceberg.table import Table

from dev_cluster import ROOT, DevCluster

TABLES_SAMPLED = 20


def memory(pid: int) -> dict[str, int]:
    """Resident memory, and then the heap that survives a full collection."""
    resident = subprocess.check_output(["ps", "-o", "rss=", "-p", str(pid)])
    home = subprocess.check_output([ROOT / "bin/find-java"], text=True).strip()
    classes = subprocess.check_output(
        [f"{home}/bin/jcmd", str(pid), "GC.class_histogram"], text=True, timeout=45
    )
    return {"pid": pid, "rss_mb": int(resident) >> 10, "heap_mb": int(classes.split()[-1]) >> 20}


def cpu_seconds(pid: int) -> int:
    return int(subprocess.check_output(["ps", "-o", "cputimes=", "-p", str(pid)]))


def store_admin(cluster: DevCluster, path: str, body: object = None) -> Any:
    """Calls the stand-in store's own API, which docs/stand-in-store.md describes."""
    store = cluster.store
    command = ["curl", "-sf", "--aws-sigv4", f"aws:amz:{store['region']}:s3"]
    command += ["-u", f"admin:{store['secret_key']}"]
    command += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    command += [] if body is None else ["-d", json.dumps(body)]
    answer = subprocess.check_output([*command, f"{store['endpoint']}/_firth/{path}"])
    return json.loads(answer or "null")


def objects(cluster: DevCluster, folder: str) -> list[str]:
    found = cluster.filesystem().get_file_info(
        FileSelector(folder.removeprefix("s3://"), recursive=True, allow_not_found=True)
    )
    return [file.path for file in found if file.type == FileType.File]


def kind(key: str) -> str:
    return Path(key).name.partition(".")[2]


def objects_outside_tables(cluster: DevCluster) -> dict[str, int]:
    (root,) = {table.location().rpartition("/tables/")[0] for table in sampled(cluster, 1)}
    entries = cluster.filesystem().get_file_info(FileSelector(root.removeprefix("s3://")))
    folders = [e for e in entries if e.type == FileType.Directory and e.base_name != "tables"]
    return {folder.base_name: len(objects(cluster, folder.path)) for folder in folders}


def sampled(cluster: DevCluster, count: int) -> list[Table]:
    catalog = cluster.catalog()
    names = sorted(
        name for space in catalog.list_namespaces() for name in catalog.list_tables(space)
    )
    return [catalog.load_table(name) for name in names[:: -(-len(names) // count)]]


def shape(cluster: DevCluster, table: Table) -> dict[str, Any]:
    snapshot = table.refresh().current_snapshot()
    manifests = snapshot.manifests(table.io) if snapshot else []
    return {
        "version": table.last_sequence_number,
        "files": sum((m.added_files_count or 0) + (m.existing_files_count or 0) for m in manifests),
        "manifests": len(manifests),
        "objects": Counter(map(kind, objects(cluster, table.location()))),
    }


def sample(cluster: DevCluster) -> dict[str, Any]:
    return {
        "time": time.strftime("%H:%M:%S"),
        "nodes": {node.name: memory(node.pid) for node in cluster.nodes},
        "cpu_s": {node.pid: cpu_seconds(node.pid) for node in cluster.nodes},
        "requests": store_admin(cluster, "counts")["requests"],
        "objects": objects_outside_tables(cluster),
        "tables": {t.name()[-1]: shape(cluster, t) for t in sampled(cluster, TABLES_SAMPLED)},
    }


def main(directory: Path) -> None:
    while (directory / "cluster.json").exists():
        try:
            print(json.dumps(sample(DevCluster(directory))), flush=True)
        except (OSError, subprocess.SubprocessError) as failure:
            print(f"No sample, perhaps because of a fault: {failure}", file=sys.stderr)
        time.sleep(60 - time.time() % 60)


if __name__ == "__main__":
    main(Path(sys.argv[1]))

"""Watches load move under hot buckets, a new node and a rolling restart. See docs/performance.md.

python -m measure.balance DIR
"""

import contextlib
import subprocess
import sys
import time
from pathlib import Path
from statistics import mean

from dev_cluster import FIRTH, ROOT, DevCluster, clean_environment, dev_cluster, eventually
from measure.imports import metric
from plain_clients import PlainClients

WINDOW_S = 10
NEW_PORT = 18470


def watch(cluster: DevCluster, clients: PlainClients, phase: str, seconds: int) -> None:
    """Prints each window's bytes by node, and the buckets that moved in it."""
    for elapsed in range(WINDOW_S, seconds + 1, WINDOW_S):
        taken = metric(cluster, "firth_write_bytes_total")
        moved = sum(metric(cluster, "firth_buckets_moved_total"))
        time.sleep(WINDOW_S)
        now = metric(cluster, "firth_write_bytes_total")
        rates = [(b - a) / WINDOW_S / 1e6 for a, b in zip(taken, now, strict=True)]
        print(
            f"{phase} +{elapsed} s: MB/s {[round(rate, 1) for rate in rates]},",
            f"busiest {max(rates) / mean(rates):.2f} x mean,",
            f"{sum(metric(cluster, 'firth_buckets_moved_total')) - moved:.0f} buckets moved",
            flush=True,
        )
    waits, clients.waits_s = clients.waits_s, []
    print(f"{phase}: {len(waits)} plain writes, longest {max(waits):.2f} s, {clients.errors}")
    clients.errors.clear()


def main(directory: Path) -> None:
    directory.mkdir(parents=True)
    with dev_cluster(directory, 3, latency="50-200") as cluster, contextlib.ExitStack() as running:
        cluster.catalog().create_namespace("plain")
        clients = PlainClients(cluster, "plain.rows")
        workload, report = ROOT / "workloads/hot-buckets.json", directory / "report.json"
        bench = subprocess.Popen(
            [FIRTH, "bench", workload, "--warm-up", "0", "--report", report, "--url", cluster.url],
            env={**clean_environment(), **cluster.environment()},
            stderr=subprocess.STDOUT,
            stdout=running.enter_context((directory / "bench.log").open("w")),
        )
        running.callback(bench.terminate)
        eventually(lambda: sum(metric(cluster, "firth_write_bytes_total")) > 1e6 or None, "load")
        with clients.writing():
            watch(cluster, clients, "hot buckets", 60)
            running.enter_context(cluster.serving("node-3", NEW_PORT))
            watch(cluster, clients, "new node", 60)
            for node in cluster.nodes:
                running.enter_context(cluster.restarted(node))
                time.sleep(5)
            watch(cluster, clients, "rolling restart", 60)
        print("bench exited with", bench.wait())


if __name__ == "__main__":
    main(Path(sys.argv[1]))

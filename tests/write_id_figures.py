"""Measures how soon a bucket with very many write IDs knows its first one after a takeover.

    PYTHONPATH=python python tests/write_id_figures.py numbered 100000000
    PYTHONPATH=python python tests/write_id_figures.py uuid 10000000

The Java client fills one bucket with one-row writes, on three nodes and a 50-200 ms store. The
owner is then killed, and later its heir is paused. Each fault comes at once after a burst of
writes, so the heir has a log to replay. The time runs from the signal until the very first ID is
answered as a duplicate.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pyarrow as pa

import firth
from dev_cluster import ROOT, DevCluster, Node, dev_cluster
from soak_samples import memory
from spark import java_home

TABLE = "load.ids"
BURST = 500_000
SAMPLES = 2_000


class JavaClient:
    def __init__(self, url: str, form: str) -> None:
        source = ROOT / "modules/client/src/test/java/dev/firth/client/ManyIds.java"
        java = [f"{java_home()}/bin/java", "-XX:+UseParallelGC", "-cp", f"{ROOT}/.tools/lib/*"]
        self.process = subprocess.Popen(
            [*java, str(source), url, TABLE, form],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def write(self, ids: range) -> None:
        # Some may be duplicates: the client's own retries of writes that had landed.
        self._duplicates("write", ids)

    def resend(self, ids: range) -> None:
        known = self._duplicates("resend", ids)
        assert known == len(ids), f"only {known} of {len(ids)} old IDs were known"

    def _duplicates(self, verb: str, ids: range) -> int:
        assert self.process.stdin
        assert self.process.stdout
        print(verb, ids.start, ids.stop, ids.step, file=self.process.stdin, flush=True)
        return int(self.process.stdout.readline())


def owner(cluster: DevCluster) -> Node:
    _, answer = cluster.request("GET", f"/api/tables/{TABLE}/buckets")
    return next(node for node in cluster.nodes if node.name == answer["buckets"][0]["node"])


def stored_rows(cluster: DevCluster) -> int:
    tasks = cluster.catalog().load_table(TABLE).scan().plan_files()
    return sum(task.file.record_count for task in tasks)


def fail_over(cluster: DevCluster, client: JavaClient, fault: signal.Signals, ids: range) -> None:
    client.write(ids)
    victim = owner(cluster)
    os.kill(victim.pid, fault)
    start = time.monotonic()
    try:
        client.resend(range(1))
        seconds = time.monotonic() - start
        cluster.nodes.remove(victim)
        cluster.url = cluster.nodes[0].http
        client.resend(range(ids.stop - 1, ids.stop))
        client.resend(range(0, ids.stop, ids.stop // SAMPLES))
        print(f"{fault.name}: {seconds:.2f} s; the heir: {memory(owner(cluster).pid)}", flush=True)
    finally:
        if fault == signal.SIGSTOP:
            os.kill(victim.pid, signal.SIGCONT)


def measure(cluster: DevCluster, client: JavaClient, count: int) -> None:
    print(f"Empty: {memory(cluster.nodes[0].pid)}", flush=True)
    start = time.monotonic()
    client.write(range(count))
    rate = count / (time.monotonic() - start)
    print(f"Filled at {rate:.0f} writes/s; the owner: {memory(owner(cluster).pid)}", flush=True)
    for fault in (signal.SIGKILL, signal.SIGSTOP):
        fail_over(cluster, client, fault, range(count, count + BURST))
        count += BURST

    time.sleep(10)  # Whatever was acknowledged is now visible.
    rows = stored_rows(cluster)
    assert rows == count, f"{rows} rows for {count} IDs"
    print(f"The table has {rows} rows, one for each ID")


def main(form: str, count: int) -> None:
    with (
        tempfile.TemporaryDirectory() as folder,
        dev_cluster(Path(folder), nodes=3, latency="50-200") as cluster,
    ):
        schema = pa.schema([("robot", pa.string())])
        firth.Client(cluster.url).create_table(TABLE, schema, key="robot", buckets=1)
        client = JavaClient(cluster.url, form)
        with client.process:
            measure(cluster, client, count)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))

"""Measures how soon a bucket with very many write IDs knows its first one after a takeover.

    python -m measure.write_ids numbered 100000000
    python -m measure.write_ids uuid 10000000

The Java client fills one bucket with one-row writes, on four nodes and a 50-200 ms store. Each
owner in turn then takes a burst of writes and is killed or paused: at once, so that its heir has a
long log to replay, or after a rest. The time runs from the signal until the very first ID is
answered as a duplicate.
"""

import itertools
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
from measure.soak_samples import memory
from spark import java_home

TABLE = "load.ids"
BURST = 500_000
SAMPLES = 200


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


def fail_over(cluster: DevCluster, client: JavaClient, fault: signal.Signals, count: int) -> float:
    victim = owner(cluster)
    cluster.nodes.remove(victim)
    cluster.url = cluster.nodes[0].http
    os.kill(victim.pid, fault)
    start = time.monotonic()
    try:
        client.resend(range(1))
        seconds = time.monotonic() - start
        client.resend(range(count - 1, count))
        client.resend(range(0, count, count // SAMPLES + 1))
    finally:
        if fault == signal.SIGSTOP:
            os.kill(victim.pid, signal.SIGCONT)
            cluster.nodes.append(victim)
    return seconds


def measure(cluster: DevCluster, client: JavaClient, count: int) -> None:
    print(f"Empty: {memory(cluster.nodes[0].pid)}", flush=True)
    start = time.monotonic()
    client.write(range(count))
    rate = count / (time.monotonic() - start)
    print(f"Filled at {rate:.0f} writes/s; the owner: {memory(owner(cluster).pid)}", flush=True)
    for rest_s, fault in itertools.product((0, 10), (signal.SIGKILL, signal.SIGSTOP)):
        client.write(range(count, count + BURST))
        count += BURST
        time.sleep(rest_s)
        seconds = fail_over(cluster, client, fault, count)
        heir = memory(owner(cluster).pid)
        print(f"{fault.name} after {rest_s} s: {seconds:.2f} s; the heir: {heir}", flush=True)

    time.sleep(10)  # Whatever was acknowledged is now visible.
    rows = stored_rows(cluster)
    assert rows == count, f"{rows} rows for {count} IDs"
    print(f"The table has {rows} rows, one for each ID")


def main(form: str, count: int) -> None:
    with (
        tempfile.TemporaryDirectory() as folder,
        dev_cluster(Path(folder), nodes=4, latency="50-200") as cluster,
    ):
        schema = pa.schema([("robot", pa.string())])
        firth.Client(cluster.url).create_table(TABLE, schema, key="robot", buckets=1)
        client = JavaClient(cluster.url, form)
        with client.process:
            measure(cluster, client, count)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))

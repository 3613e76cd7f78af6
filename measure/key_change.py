"""Changes the key and revokes a token again and again, under HTTP, Python and Java writers.

Usage: python -m measure.key_change DIR CHANGES

Unlike those of tests/test_key_change.py, the HTTP writers send nothing again, not even after a 503.
"""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa

from dev_cluster import ROOT, dev_cluster
from test_key_change import ROWS, TABLE, Fleet, secure_settings

HTTP_WRITERS_PER_NODE = 4
PAST_BOTH_LIMITS_S = 16


def use_token(fleet: Fleet, token: str) -> None:
    fleet.token = token
    draft = fleet.cluster.directory / "next-token"
    draft.write_text(token)
    draft.replace(draft.with_name("token"))


def change_key(fleet: Fleet, old: str, new: str) -> None:
    keys, old_token = fleet.cluster.directory / "keys", fleet.token
    (keys / f"{new}.secret").write_text(f"the secret that takes the place of {old}")
    stolen = fleet.mint(new, f"thief-{new}")
    fleet.await_status(stolen, 200)
    use_token(fleet, fleet.mint(new, "fleet"))
    began = time.monotonic()
    fleet.command("revoke", "subject", f"thief-{new}")
    fleet.await_status(stolen, 401)
    print(f"{new}: revoked on every node after {time.monotonic() - began:.1f} s", flush=True)
    time.sleep(PAST_BOTH_LIMITS_S)
    (keys / f"{old}.secret").unlink()
    fleet.await_status(old_token, 401)


def main(directory: Path, changes: int) -> None:
    directory.mkdir(parents=True)
    with (
        dev_cluster(directory, 3, secure_settings(directory), "50-200") as cluster,
        ThreadPoolExecutor(16) as pool,
    ):
        fleet = Fleet(cluster, resends=False)
        use_token(fleet, fleet.token)
        schema = pa.schema({"robot": pa.string()})
        fleet.client().create_table(TABLE, schema, key="robot", buckets=16)
        java = subprocess.check_output([ROOT / "bin/find-java"], text=True).strip() + "/bin/java"
        command = [java, "-cp", f"{ROOT}/.tools/lib/*", f"{ROOT}/measure/KeyChangeWriter.java"]
        command += [cluster.url, TABLE, str(directory)]
        writer = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert writer.stdout
        assert writer.stdout.readline() == "started\n"
        nodes = cluster.nodes * HTTP_WRITERS_PER_NODE
        posts = [pool.submit(fleet.post_until_stopped, node) for node in nodes]
        stream = pool.submit(fleet.stream_until_stopped)
        try:
            for number in range(changes):
                change_key(fleet, f"k{number}" if number else "old", f"k{number + 1}")
        finally:
            fleet.stopping.set()
            java_rows = writer.communicate("stop")[0]
        stream.result()
        time.sleep(PAST_BOTH_LIMITS_S)
        statuses = {status for post in posts for status in post.result()}
        rows = json.loads(fleet.command("table", "show", TABLE, "--json"))["rows"]
        streamed = fleet.acknowledged.count("streamed")
        print(f"HTTP: {len(fleet.acknowledged) - streamed} writes, with the statuses {statuses}")
        print(f"Python: {streamed} writes. Java: {int(java_rows) // len(ROWS)}. Rows: {rows}")
        assert statuses == {200}
        assert rows == len(fleet.acknowledged) * len(ROWS) + int(java_rows)


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))

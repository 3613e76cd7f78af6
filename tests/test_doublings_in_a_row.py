"""A table is doubled again as soon as each doubling has been answered."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import firth
from dev_cluster import dev_cluster

DOUBLINGS = 5


def test_writers_get_their_turn_between_doublings(tmp_path: Path) -> None:
    with dev_cluster(tmp_path, nodes=3, latency="200-200") as cluster, ThreadPoolExecutor() as pool:
        cluster.firth(
            "table", "create", "depot.trips", "robot string", "--key=robot", "--buckets=1"
        )

        answered: list[int] = []

        def double() -> None:
            for power in range(1, DOUBLINGS + 1):
                change = {"action": "set-properties", "updates": {"firth.buckets": str(2**power)}}
                body = {"requirements": [], "updates": [change]}
                path = "/iceberg/v1/namespaces/depot/tables/trips"
                assert cluster.request("POST", path, body)[0] == 200
                answered.append(power)

        outlasted: list[int] = []
        with firth.Client(cluster.url) as client, client.writer("depot.trips") as writer:
            rows = [{"robot": f"robot-{n}"} for n in range(64)]
            writer.write(rows).result()
            doubled = pool.submit(double)
            while not doubled.done():
                before = len(answered)
                writer.write(rows).result()
                outlasted.append(len(answered) - before)
            doubled.result()

    # The answer to one doubling may still be on its way when a write begins to wait for the next.
    assert max(outlasted) <= 2

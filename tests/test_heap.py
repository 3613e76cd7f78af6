"""The heap that the launcher gives a node, and a small node under large requests."""

import os
import re
import subprocess
from pathlib import Path

import pyarrow as pa
import pytest

import firth
from dev_cluster import FIRTH, clean_environment, dev_cluster, eventually
from flood import CLOSED, COMMIT_SHED, OK, flooded_node


@pytest.mark.parametrize("memory", ["768m", "1200m", "2g", "3999M", "4g", "16g"])
def test_a_large_write_wastes_at_most_a_hundredth_of_the_heap(memory: str) -> None:
    printed = subprocess.check_output(
        [FIRTH, "serve", "--memory", memory, "--help"],
        env=clean_environment() | {"FIRTH_JAVA_OPTS": "-XX:+PrintFlagsFinal"},
        text=True,
    )

    flags = {name: int(value) for name, value in re.findall(r"(\w+) += (\d+) ", printed)}
    assert flags["G1HeapRegionSize"] <= flags["MaxHeapSize"] / 100


def test_the_smallest_node_takes_the_largest_compressed_write(tmp_path: Path) -> None:
    schema = pa.schema([("robot", pa.string()), ("frame", pa.binary())])
    with (
        dev_cluster(tmp_path, 1, memory="768m") as cluster,
        firth.Client(cluster.url, compress=True, give_up_after_s=60) as client,
    ):
        client.create_table("test.frames", schema, key="robot")
        row = {"robot": "r", "frame": os.urandom(29 << 20) + bytes(2 << 20)}

        assert client.writer("test.frames").write(row).result().parts[0].offset == 0


# The limit in docs/kafka.md.
FETCHED_RECORD_BYTES = (1200 << 20) // 40
LARGEST_WRITES = [
    "write/http/json/gzip/spread",
    "write/http/typed/identity/one-value",
    "write/http/protobuf/zstd/spread",
    "write/http/arrow+zstd/identity/one-list",
    "write/flight/gzip/noise",
    "write/stream/zstd/spread",
]


@pytest.mark.timed
@pytest.mark.slow
def test_a_node_of_1200m_outlives_the_largest_requests_of_every_kind_at_once(
    tmp_path: Path,
) -> None:
    """measure/heap.py keeps this up for longer, with every format and shape."""
    with flooded_node(tmp_path) as flood:

        def take(write: str) -> None:
            eventually(lambda: flood.call(write) == OK or None, f"{write} to be taken", 120)

        take(LARGEST_WRITES[0])
        assert flood.check() > 0
        others = [*flood.named("kafka", "one-value"), "write/python/zstd/spread"]
        others += flood.named("call") + flood.named("bomb") + flood.named("follow") * 3

        flood.run([[name] for name in LARGEST_WRITES * 2 + others], seconds=0)

        retry = {"429", "503", "overloaded", "unavailable", "_MSG_TIMED_OUT", CLOSED, COMMIT_SHED}
        final = dict.fromkeys(flood.named("bomb"), "413") | dict.fromkeys(flood.named("bad"), "400")
        for name, outcomes in flood.outcomes.items():
            assert set(outcomes) - retry <= {final.get(name, OK)}, name
        # Each of these needs most of the heap's budget, so none of that has been lost.
        for write in LARGEST_WRITES[1:]:
            take(write)
        flood.check()

        # Whether a fetch has met a row over its limit by now is a race, so one more must meet it.
        over_limit = flood.rows_over(FETCHED_RECORD_BYTES)
        table, bucket, offset = place = min(over_limit)

        def refused() -> bool | None:
            assert flood.fetch(table, {bucket: offset}) == OK
            return place in flood.oversized or None

        eventually(refused, "a fetch to be refused", 120)
        assert flood.oversized <= over_limit

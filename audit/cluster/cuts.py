"""Cuts some links of a local cluster, silently. Clients reach every node throughout."""

import itertools
import json
import random
import time
from collections.abc import Callable, Sequence

from audit.cluster.faults import inspect
from audit.cluster.local import LocalCluster
from audit.cluster.network import Link
from audit.record import Cut, Fault, Recorder

SHAPES = (
    "split", "pair", "mute", "chain", "two-pairs", "one-friend",
    "store-heartbeat", "store-other", "two-from-store", "peers-and-store", "split-and-store",
)  # fmt: skip
_SECONDS = 30


def links(shape: str, nodes: list[str], heartbeat: str, other: str) -> list[Link]:
    """Of the store's two processes, `heartbeat` holds the first node's record."""
    a, b, c, d, *more = nodes
    return {
        "split": _between([a, b], [c, d, *more]),
        "pair": _between([a], [b]),
        "mute": [(a, peer) for peer in nodes[1:]],
        "chain": [x for n, node in enumerate(nodes) for x in _between([node], nodes[n + 2 :])],
        "two-pairs": _between([a], [b]) + _between([c], [d]),
        "one-friend": _between([a], [c, d, *more]),
        "store-heartbeat": _between([a], [heartbeat]),
        "store-other": _between([a], [other]),
        "two-from-store": _between([a, b], [other]),
        "peers-and-store": _between([a], [*nodes[1:], other]),
        "split-and-store": _between([a, b], [c, d, *more, other]),
    }[shape]


def _between(these: list[str], those: list[str]) -> list[Link]:
    return [*itertools.product(these, those), *itertools.product(those, these)]


class Cuts:
    def __init__(
        self, cluster: LocalCluster, recorder: Recorder, seed: int, prelude: Callable[[], None]
    ) -> None:
        self._prelude = prelude
        self._cluster = cluster
        self._recorder = recorder
        self._random = random.Random(f"{seed}/cuts")

    def run(self, shapes: Sequence[str], until: float) -> None:
        """Goes through `shapes` in a shuffled order, each at least once, and ends healed."""
        order = self._random.sample(shapes, len(shapes))
        for done, shape in enumerate(itertools.cycle(order)):
            time.sleep(self._random.uniform(12, 18))  # For buckets to spread out again.
            inspect(self._cluster, self._recorder)
            if done >= len(order) and time.monotonic() > until:
                return
            self._inflict(shape)

    def _inflict(self, shape: str) -> None:
        cluster = self._cluster
        nodes = [node.name for node in self._random.sample(cluster.nodes, len(cluster.nodes))]
        holder = self._holder_of_record(nodes[0]) if "store" in shape else 0
        cut = links(shape, nodes, cluster.stores[holder].name, cluster.stores[1 - holder].name)
        gates = [cluster.network.gates[link] for link in cut]
        names = sorted({"|".join(sorted(x)) if x[::-1] in cut else ">".join(x) for x in cut})
        print(f"{time.strftime('%X')} {shape} {' '.join(names)}, {_SECONDS} s", flush=True)
        self._prelude()
        began = time.monotonic()
        for gate in gates:
            gate.held = 0
            gate.flowing.clear()
        time.sleep(_SECONDS)
        for gate in gates:
            gate.flowing.set()
        self._recorder.add(Fault(shape, names, began, time.monotonic()))
        self._recorder.add(Cut(began, sum(gate.held for gate in gates)))
        cluster.await_ready(cluster.nodes)

    def _holder_of_record(self, node: str) -> int:
        """As docs/storage-format.md and docs/stand-in-store.md say."""
        client = self._cluster.target.store.client()  # pyarrow would tear a record that changes.
        for _ in range(30):  # The node may be about to rejoin.
            listing = client.list_objects_v2(Bucket="firth", Prefix="audit/nodes/")
            for key in (each["Key"] for each in listing["Contents"]):
                record = json.load(client.get_object(Bucket="firth", Key=key)["Body"])
                if (record["member"]["name"], record["state"]) == (node, "LIVE"):
                    return _crc32c(key.encode()) * 0x9E3779B97F4A7C15 % 2**64 >> 63
            time.sleep(1)
        raise RuntimeError(f"{node} has no live record")


def _crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF

"""The file that every host is given: who runs what, and which faults strike when."""

import json
import random
from dataclasses import dataclass, field
from pathlib import Path

STORE_PORT = 8400
NODE_PORT = 8500


@dataclass(frozen=True)
class Place:
    """Where one process of the store, or one node, runs."""

    name: str
    host: str
    port: int

    @property
    def url(self) -> str:
        return f"http://{self.host}:{self.port}"


@dataclass(frozen=True)
class Fault:
    at_s: float
    for_s: float
    do: str
    target: str
    count: int = 1
    table: str | None = None

    def __post_init__(self) -> None:
        targets = ("nodes", "stores") if self.table is None else ("hot-owner", "committer")
        if self.do not in ("kill", "pause") or self.target not in targets:
            raise ValueError(
                "a fault must kill or pause nodes, stores, or a table's hot-owner or committer"
            )


@dataclass(frozen=True)
class Plan:
    store_hosts: list[str]
    node_hosts: list[str]
    client_hosts: list[str]
    stores: int
    nodes: int
    rest_s: float = 0
    workload: str | None = None
    faults: list[Fault] = field(default_factory=list)
    store_options: list[str] = field(default_factory=list)
    node_options: list[str] = field(default_factory=list)
    bench_options: list[str] = field(default_factory=list)
    node_jvm_flags: list[str] = field(default_factory=list)
    port_offset: int = 0
    seed: int = 0

    def __post_init__(self) -> None:
        if not (self.store_hosts and self.node_hosts and self.client_hosts):
            raise ValueError("each list needs a host")
        if not 0 < self.stores <= (NODE_PORT - STORE_PORT) * len(self.store_hosts):
            raise ValueError(f"a host runs 1 to {NODE_PORT - STORE_PORT} store processes")
        if self.nodes < 1:
            raise ValueError("a cluster needs a node")
        if self.faults and self.workload is None:
            raise ValueError("faults need a workload")
        for fault in self.faults:
            if fault.table is None and not 0 < fault.count <= len(self.places(fault.target)):
                raise ValueError(f"a fault cannot strike {fault.count} {fault.target}")

    @staticmethod
    def read(path: Path) -> "Plan":
        fields = json.loads(path.read_text())
        return Plan(**fields | {"faults": [Fault(**each) for each in fields.get("faults", [])]})

    @property
    def hosts(self) -> list[str]:
        return list(dict.fromkeys(self.client_hosts + self.node_hosts + self.store_hosts))

    def places(self, target: str) -> list[Place]:
        """Deals the processes out in turn, since a table's buckets go to nodes in name order."""
        if target == "stores":
            kind, count, hosts, port, ports = "store", self.stores, self.store_hosts, STORE_PORT, 1
        else:
            kind, count, hosts, port, ports = "node", self.nodes, self.node_hosts, NODE_PORT, 2
        first_port = port + self.port_offset
        return [
            Place(f"{kind}-{i:04}", hosts[i % len(hosts)], first_port + ports * (i // len(hosts)))
            for i in range(count)
        ]

    def victims(self, number: int) -> list[Place]:
        """Whom a fault without a table strikes. Every host draws the same."""
        fault = self.faults[number]
        return random.Random(f"{self.seed} {number}").sample(self.places(fault.target), fault.count)

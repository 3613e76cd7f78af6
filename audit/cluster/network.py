"""A relay from each node to each server, so that any one direction of any one link can be cut."""

from collections import defaultdict
from pathlib import Path

from audit.cluster.relay import Gate, Relay

Link = tuple[str, str]
"""A sender and a receiver, whichever of them opened the connection."""


class Network:
    """Every server goes by the name `localhost`, which each node resolves to an address of its own.

    The relays there thus know who calls. Clients and the store's processes meet no relay.
    """

    def __init__(self, nodes: list[str], ports: dict[str, int], folder: Path) -> None:
        self.gates: dict[Link, Gate] = defaultdict(lambda: Gate(holds_closes=True))
        self.relays: list[Relay] = []
        self._folder = folder
        for index, node in enumerate(nodes):
            host = f"127.0.0.{index + 2}"
            self._hosts_file(node).write_text(f"{host} localhost\n")
            for server, port in ports.items():
                there, back = self.gates[node, server], self.gates[server, node]
                self.relays.append(Relay((host, port), port, there, back))

    def java_option(self, node: str) -> str:
        return f"-Djdk.net.hosts.file={self._hosts_file(node)}"

    def _hosts_file(self, node: str) -> Path:
        return self._folder / f"{node}.hosts"

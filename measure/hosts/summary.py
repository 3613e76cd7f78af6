"""What the hosts saw of their processes, as lines for people."""

from statistics import mean, median
from typing import Any


def _nodes(hosts: list[Any]) -> dict[str, Any]:
    return {name: node for host in hosts for name, node in host["nodes"].items()}


def _replaced(hosts: list[Any], moment: str) -> int:
    """How often a running process had lost its place and joined again, up to that moment."""
    return sum(node[moment].get("incarnations", 1) - 1 for node in _nodes(hosts).values())


def _state(hosts: list[Any], moment: str) -> str:
    rosters = [node[moment].get("members") for node in _nodes(hosts).values()]
    sizes = [size for size in rosters if size is not None]
    return (
        f"{len(sizes)} nodes answer, with rosters of {min(sizes, default=0)} to"
        f" {max(sizes, default=0)}; {_replaced(hosts, moment)} have been replaced while running"
    )


def of_start(hosts: list[Any]) -> list[str]:
    waits = [node["ready_s"] for node in _nodes(hosts).values()]
    return [
        f"Start: half of {len(waits)} nodes were ready in {median(waits):.1f} s, and all in"
        f" {max(waits):.1f} s; {_state(hosts, 'before_rest')}"
    ]


def of_rest(hosts: list[Any], before: Any, after: Any, start: float, seconds: float) -> list[str]:
    def requests(counts: Any, node: str) -> int:
        return sum(counts["requests"].get(node, {}).values())

    nodes = _nodes(hosts)
    rates = [(requests(after, name) - requests(before, name)) / seconds for name in nodes]
    cpu_s = mean(n["after_rest"]["cpu_s"] - n["before_rest"]["cpu_s"] for n in nodes.values())
    busiest = max(
        (key for second, key in after["busiest"].items() if int(second) >= start),
        key=lambda key: key["requests"],
        default={"key": "none", "requests": 0},
    )
    return [
        f"Rest: a node made {mean(rates):.2f} store requests a second, and at most"
        f" {max(rates):.2f}; it used {cpu_s / seconds:.3f} cores; {_state(hosts, 'after_rest')}",
        f"Rest: the most requests for one key in one second were {busiest['requests']},"
        f" for {busiest['key']}",
    ]


def of_load(hosts: list[Any]) -> list[str]:
    lines = [f"Fault: {line}" for line in sorted(line for host in hosts for line in host["struck"])]
    for kind in ("node", "store", "bench"):
        each = [c for host in hosts for name, c in host["cores"].items() if name.startswith(kind)]
        ran, starved = zip(*each, strict=True)
        lines.append(
            f"Load: {len(each)} {kind} processes took {sum(ran):.1f} cores, the busiest"
            f" {max(ran):.2f}, and waited for {sum(starved):.1f} more"
        )
    return lines


def of_end(hosts: list[Any]) -> list[str]:
    def most_files(kind: str) -> int:
        counts = [n for host in hosts for name, n in host["files"].items() if name.startswith(kind)]
        return max(counts, default=0)

    return [
        f"End: {_state(hosts, 'at_end')}",
        f"Open files: at most {most_files('node')} in a node, {most_files('store')} in a store"
        f" process and {most_files('bench')} in a shard",
    ]

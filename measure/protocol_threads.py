"""Runs a workload, and shows whether its nodes wait while they have CPU. Needs Linux.

python -m measure.protocol_threads workloads/fleet-gateways.json
"""

import re
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.request import urlopen

FIRTH = Path(__file__).parents[1] / "bin" / "firth"
COUNTERS = ("write_bytes", "bundles", "proposals_turned_away", "buckets_moved")


@dataclass(frozen=True)
class Sample:
    """CPU is in hundredths of a second. A node has that of its protocol thread, and COUNTERS."""

    at_s: float
    machine: float
    nodes: dict[int, list[float]]


def descendants(pid: int) -> list[int]:
    listed = subprocess.run(["pgrep", "-P", str(pid)], capture_output=True, check=False)
    return [n for child in map(int, listed.stdout.split()) for n in (child, *descendants(child))]


def node_figures(pid: int, port: str) -> list[float]:
    threads = Path(f"/proc/{pid}/task").iterdir()
    stat = next(s for thread in threads if "(protocol" in (s := (thread / "stat").read_text()))
    with urlopen(f"http://127.0.0.1:{port}/metrics", timeout=4) as answer:
        totals = dict(re.findall(r"^firth_(\w+)_total (\S+)$", answer.read().decode(), re.M))
    cpu = sum(map(float, stat.split()[13:15]))
    return [cpu, *(float(totals[name]) for name in COUNTERS)]


def sample(bench: int) -> Sample:
    at_s, nodes = time.monotonic(), {}
    user, nice, system, _, _, irq, soft = map(float, Path("/proc/stat").read_text().split()[1:8])
    for pid in descendants(bench):
        try:
            command = Path(f"/proc/{pid}/cmdline").read_text()
            if port := re.search(r"\0serve\0.*--port=(\d+)", command):
                nodes[pid] = node_figures(pid, port[1])
        except OSError as error:
            print(f"Process {pid} is left out: {error}", file=sys.stderr)
    return Sample(at_s, user + nice + system + irq + soft, nodes)


def describe(old: Sample, new: Sample) -> str:
    seconds = new.at_s - old.at_s
    rates = [
        [(b - a) / seconds for a, b in zip(old.nodes[pid], figures, strict=True)]
        for pid, figures in new.nodes.items()
        if pid in old.nodes
    ]
    _, taken, bundles, refused, moved = map(sum, zip(*rates, strict=True))
    return (
        f"{taken / 1e6:.0f} {(new.machine - old.machine) / seconds / 100:.1f}"
        f" {bundles:.0f} {refused:.0f} {moved:.1f} {[round(rate[0]) for rate in rates]}"
    )


def main(arguments: list[str]) -> int:
    lines = ["second: MB/s, busy cores, bundles/s, turned away/s, moves/s, protocol threads' %"]
    last = None
    with subprocess.Popen(
        [FIRTH, "bench", *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as bench:
        for line in bench.stdout or ():
            print(line, end="", flush=True)
            if progress := re.match(r" *(\S+) s .* MB acknowledged", line):
                now = sample(bench.pid)
                if last:
                    lines.append(f"{progress[1]}: {describe(last, now)}")
                last = now
    print(*lines, sep="\n")
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))

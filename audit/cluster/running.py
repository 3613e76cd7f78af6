"""Watches a cluster that somebody else harms."""

import json
import time
from collections.abc import Callable
from pathlib import Path

from audit.clients.http import Http
from audit.cluster.faults import has_rebalanced
from audit.cluster.target import Target
from audit.record import Fault, Note, Recorder, Run


def watch(target: Target, recorder: Recorder, until: float, prelude: Callable[[], None]) -> None:
    http = Http(target)
    while time.monotonic() < until:
        time.sleep(5)
        prelude()
        for node in target.nodes:
            if has_rebalanced(http, node):
                recorder.add(Note("rebalancing"))


def reported_faults(file: Path, run: Run) -> list[Fault]:
    """Each line is a JSON object with the fields of a `Fault`, but in Unix time."""
    shift, faults = run.wall_minus_monotonic, []
    for fields in map(json.loads, file.read_text().splitlines()):
        times = {name: fields[name] - shift for name in ("began", "ended")}
        faults.append(Fault(**fields | times))
    return sorted(faults, key=lambda fault: fault.began)

"""Checks what the catalog told readers."""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from audit.checks.facts import Facts, Violation, grouped
from audit.checks.history import History
from audit.record import FailedLoad, Load, Scan, Unreadable, Version

BLIND_LIMIT = 10.0


def check_reads(facts: Facts, histories: dict[str, History]) -> Iterator[Violation]:
    for loads in grouped(facts.record.all(Load), lambda load: load.table).values():
        yield from _forward(facts, loads)
        yield from _available(facts, [load for load in loads if not load.thrifty])
    for same in grouped(facts.record.all(Load), lambda x: (x.uuid, x.version)).values():
        if len({load.snapshot for load in same}) > 1:
            yield Violation("P5", "one number names two versions", str(same))
    for copies in grouped(facts.record.all(Version), lambda x: (x.uuid, x.number)).values():
        if any(sorted(each.files) != sorted(copies[0].files) for each in copies):
            yield Violation("P5", "a version's files changed", str(copies))
    for failure in facts.record.all(Unreadable):
        life = facts.lives.get(failure.uuid)
        expired = min(failure.listed, life.sure_until if life else math.inf)
        if failure.failed - expired < facts.run.grace:
            yield Violation("R3", "a version's file was gone within the grace", str(failure))
    for scan in facts.record.all(Scan):
        totals = histories[scan.uuid].totals.get(scan.number)
        if totals and totals != (scan.rows, scan.digest):
            yield Violation("P5", "a scan differs from its version", f"{scan}, not {totals}")


def _forward(facts: Facts, loads: list[Load]) -> Iterator[Violation]:
    """Compares each load with the newest version that any reader had been given before it."""
    finished = sorted(loads, key=lambda load: -load.answered)
    newest: dict[str, Load] = {}
    lives = [life for life in facts.lives.values() if life.table == loads[0].table]
    for load in sorted(loads, key=lambda each: each.sent):
        while finished and finished[-1].answered < load.sent:
            done = finished.pop()
            if done.uuid and done.version >= newest.get(done.uuid, done).version:
                newest[done.uuid] = done
        sure = [x.uuid for x in lives if x.sure_from < load.sent and load.answered < x.sure_until]
        expected = sure if lives else list(newest)
        if expected and load.uuid not in expected:
            yield Violation("P5", "a table vanished", f"{facts.when(load.sent)} {load}")
        elif load.uuid in facts.lives and facts.lives[load.uuid].ended < load.sent:
            yield Violation("D1", "a dropped table was loaded", str(load))
        elif load.uuid and load.version < newest.get(load.uuid, load).version:
            yield Violation("P5", "a version went backward", f"{newest[load.uuid]}, then {load}")


def _available(facts: Facts, loads: list[Load]) -> Iterator[Violation]:
    """A write that no node will show is as late as one that is not committed."""
    for one, other in pairwise(sorted(load.answered for load in loads)):
        table = loads[0].table
        if (wait := facts.waited(one, other, table)) > BLIND_LIMIT:
            failed = (x for x in facts.record.all(FailedLoad) if x.table == table)
            tries = Counter((x.node, x.status) for x in failed if one <= x.sent <= other)
            detail = f"{table} for {wait:.1f} s, from {facts.when(one)}; the tries got {tries}"
            yield Violation("P1", "no node would load a table", detail)

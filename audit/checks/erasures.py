"""Checks that an erased robot is gone when its erasure says so. `History` guards the other rows."""

import math
from collections.abc import Iterator

from audit.checks.facts import Facts, Violation, grouped
from audit.checks.history import History
from audit.record import Erasing, Erasure, Latest, Load

_HIDDEN = "expiring", "deleting", "erased"


def check_erasures(facts: Facts, histories: dict[str, History]) -> Iterator[Violation]:
    states = grouped(facts.record.all(Erasing), lambda each: each.robot)
    for erasure in facts.record.all(Erasure):
        for kind, detail in _check(facts, histories, erasure, states[erasure.robot]):
            yield Violation("erasure", kind, f"{erasure.robot}: {detail}")


def _check(
    facts: Facts, histories: dict[str, History], erasure: Erasure, states: list[Erasing]
) -> Iterator[tuple[str, object]]:
    """Only rows that were acknowledged before the request have to go."""
    loads = [x for x in facts.record.all(Load) if x.table == erasure.table and x.uuid]
    history = histories[loads[0].uuid or ""]
    rows = [x for x in facts.erasable if facts.ranks[x][0] == erasure.robot and x in history.came]
    due = {row for row in rows if _acknowledged(facts, row.tag) < erasure.sent}
    before = max((x.version for x in loads if x.answered < erasure.sent), default=-1)
    if any(history.went.get(row, math.inf) <= before for row in rows):
        yield "a row left the table before its erasure", f"by version {before}"
    hidden = min((x.answered for x in states if x.state in _HIDDEN), default=math.inf)
    for number in {x.version for x in loads if x.sent > hidden} & history.totals.keys():
        if any(history.holds(number, row) for row in due):
            yield "a query got an erased row", f"version {number}"
    for end in (each for each in states if each.state == "erased"):
        if end.traces and len(due) == len(rows):
            yield "an erased robot has left traces", end.traces
        for latest in facts.record.all(Latest):
            if latest.sent > end.answered and not due.isdisjoint(latest.rows):
                yield "an erased row is among the latest rows", facts.when(latest.sent)


def _acknowledged(facts: Facts, tag: str) -> float:
    return min((x.answered for x in facts.tries[tag] if x.outcome == "ack"), default=math.inf)

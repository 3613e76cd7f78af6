"""Checks the answers and values of writes to a table whose columns change."""

import math
from collections.abc import Iterator

from audit.checks.facts import Facts, Violation, grouped
from audit.definition import Definition, always_fit, must_be_duplicate, possible_rows
from audit.record import Cell, Defined, Try, Valued


def check_changes(facts: Facts) -> Iterator[Violation]:
    changes = grouped(facts.record.all(Defined), lambda each: each.table)
    cells = grouped(facts.record.all(Cell), lambda cell: cell.tag)
    for write in facts.valued.values():
        its = changes[facts.writes[write.tag].table]
        yield from _check(its, write, facts.tries[write.tag], cells[write.tag])


def during(changes: list[Defined], began: float, ended: float) -> list[Definition]:
    """Those that may have been in force at some time in between."""
    sure = [n for n, x in enumerate(changes) if x.answered is not None and x.answered <= began]
    return [each.definition for each in changes[sure[-1] :] if each.sent <= ended]


def _check(
    changes: list[Defined], write: Valued, tries: list[Try], cells: list[Cell]
) -> Iterator[Violation]:
    began = min((each.sent for each in tries), default=math.inf)
    acked = min((each.answered for each in tries if each.outcome == "ack"), default=math.inf)
    rows = possible_rows(write.values, during(changes, began, acked))
    if acked < math.inf and not rows:
        yield Violation("W14", "a write that does not fit is taken", f"{write}: {tries}")
    elif cells and all(each.outcome == "refused" for each in tries):
        yield Violation("W1", "a refused write is in the table", f"{write}: {tries}")
    elif cells and not any(all(row.get(x.column) == x.value for x in cells) for row in rows):
        yield Violation("W13", "a value is not in its column", f"{cells}, not one of {rows}")
    for refusal in (each for each in tries if each.outcome == "refused"):
        first = during(changes, began, min(acked, refusal.answered))
        now = during(changes, refusal.sent, refusal.answered)
        since = during(changes, began, refusal.answered)
        duplicate = must_be_duplicate(write.values, first, now, since, write.arrow)
        if acked < refusal.sent:
            if duplicate:
                yield Violation("W5", "a repeat is refused after a change", f"{write}: {refusal}")
        # An earlier try that got no final answer may have made this one a repeat.
        elif always_fit(write.values, now) and (duplicate or refusal.sent == began):
            yield Violation("W3", "a write that fits is refused", f"{write}: {refusal}")

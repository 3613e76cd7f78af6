"""Checks what a drop without a purge leaves. `Streams` requires every acknowledged row of it."""

from collections.abc import Iterator

from audit.checks.facts import Facts, Violation
from audit.record import Left, Load, Unreadable


def check_drops(facts: Facts) -> Iterator[Violation]:
    for left in facts.record.all(Left):
        loads = (load for load in facts.record.all(Load) if load.uuid == left.uuid)
        if newer := next((load for load in loads if load.version > left.version), None):
            yield Violation("K7", "a drop left no file of the last version", f"{left}, {newer}")
        for failure in facts.record.all(Unreadable):
            if (failure.uuid, failure.number) == (left.uuid, left.version):
                yield Violation("K7", "a drop without a purge lost a file", str(failure))

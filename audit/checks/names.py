"""Checks that each change of names took effect at one instant, for all names and all nodes."""

from collections.abc import Iterator
from itertools import accumulate

from audit.checks.facts import Facts, Violation
from audit.record import Naming, Resolved


def check_names(facts: Facts) -> Iterator[Violation]:
    """Changes come one at a time, so each load must have seen the state after some number of them.

    That number is at least the least that an earlier load of any name can have seen.
    """
    changes = sorted(facts.record.all(Naming), key=lambda change: change.sent)
    nothing: dict[str, str | None] = {}
    states = list(accumulate((x.meanings for x in changes), lambda a, b: a | b, initial=nothing))
    open_loads: list[tuple[float, int]] = []
    shown = 0
    for load in sorted(facts.record.all(Resolved), key=lambda each: each.sent):
        shown = max([shown, *(count for ended, count in open_loads if ended < load.sent)])
        open_loads = [(ended, count) for ended, count in open_loads if ended >= load.sent]
        least = sum(change.answered < load.sent for change in changes)
        most = sum(change.sent < load.answered for change in changes)
        fits = [n for n in range(least, most + 1) if states[n].get(load.name) == load.meaning]
        detail = f"{facts.when(load.sent)} {load}, after {states[least]}"
        if not fits:
            yield Violation("D3", "a name has a meaning that it should not have", detail)
        elif fits[-1] < shown:
            yield Violation("D3", "a change of names was seen in part", detail)
        else:
            open_loads.append((load.answered, next(n for n in fits if n >= shown)))

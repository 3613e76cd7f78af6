"""Checks each version of a table's latest rows against the version that it was made from."""

from collections import Counter
from collections.abc import Iterator

from audit.checks.facts import Facts, Violation, grouped
from audit.checks.history import History
from audit.record import Latest, Lineage, Load, Row


def check_latest(facts: Facts, histories: dict[str, History]) -> Iterator[Violation]:
    sources = _sources(facts)
    for snapshot, same in grouped(facts.record.all(Latest), lambda each: each.snapshot).items():
        if snapshot not in sources:
            yield Violation("latest", "latest rows name no version", f"{same[0].table} {snapshot}")
            continue
        uuid, number = sources[snapshot]
        if number in histories[uuid].totals:
            due = Counter(_latest_rows(facts, histories[uuid], number))
            for each in (x for x in same if Counter(x.rows) != due):
                odd = Counter(each.rows) - due, due - Counter(each.rows)
                detail = f"version {number} of {each.table}: extra and missing are {odd}"
                yield Violation("latest", "latest rows differ from their version", detail)
    known = [each for each in facts.record.all(Latest) if each.snapshot in sources]
    for reads in grouped(known, lambda each: each.table).values():
        for read in reads:
            earlier = (sources[x.snapshot] for x in reads if x.answered < read.sent)
            if any(source > sources[read.snapshot] for source in earlier):
                detail = f"{read.table} {facts.when(read.sent)}"
                yield Violation("P5", "latest rows went backward", detail)


def latest_lag(facts: Facts) -> Iterator[str]:
    """The manual gives only a usual figure, so this is shown and not judged."""
    sources, lags = _sources(facts), []
    loads = grouped(facts.record.all(Load), lambda load: load.table)
    for each in (x for x in facts.record.all(Latest) if x.snapshot in sources):
        newer = (x.answered for x in loads[each.table] if x.version > sources[each.snapshot][1])
        lags.append(facts.waited(min(newer, default=each.sent), each.sent))
    if lags:
        yield f"{max(lags):>7.1f} s  longest that latest rows were behind their table"


def _sources(facts: Facts) -> dict[int, tuple[str, int]]:
    """The table and version of each snapshot."""
    lineages = facts.record.all(Lineage)
    return {x.id: (y.uuid, x.version) for y in lineages for x in y.snapshots if x.version}


def _latest_rows(facts: Facts, history: History, number: int) -> list[Row]:
    best: dict[str, tuple[int, int, Row]] = {}
    for row in (each for each in history.came if history.holds(number, each)):
        robot, rank = facts.ranks[row]
        if rank is not None:
            entry = rank, row.offset or 0, row
            best[robot] = max(entry, best.get(robot, entry))
    return [row for _, _, row in best.values()]

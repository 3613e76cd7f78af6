"""Checks that retention drops no row early, and leaves no file for long once all of it is old."""

import math
from collections.abc import Iterator

from audit.checks.facts import Facts, Violation
from audit.checks.history import History
from audit.record import File, Lifetimes, Load, Row, Version

GRACES_TO_DROP = 3
"""A node looks four times in each grace period, but a fault may keep it away."""


class Retention:
    def __init__(self, facts: Facts, uuid: str, history: History) -> None:
        self._facts = facts
        self._history = history
        self._ends = {each.tag: each.ends for each in facts.record.all(Lifetimes)}
        self._loads = [load for load in facts.record.all(Load) if load.uuid == uuid]
        self._versions = {x.number: x for x in facts.record.all(Version) if x.uuid == uuid}

    def check(self) -> Iterator[Violation]:
        for number, rows in self._history.aged_out.items():
            seen = self._first_seen(number)
            if (end := max(map(self._end, rows))) > seen + self._facts.run.clock_error:
                row = max(rows, key=self._end)
                detail = f"{row}, {end - seen:.1f} s early, in version {number}"
                yield Violation("upkeep", "retention dropped a row that was not old", detail)
        if self._ends and (read := [x for x in self._loads if x.version in self._versions]):
            yield from self._leftovers(max(read, key=lambda load: load.sent))

    def _leftovers(self, last: Load) -> Iterator[Violation]:
        held = set(self._versions[last.version].files)
        for file in (each for each in self._facts.record.all(File) if each.path in held):
            if (old := max(map(self._end, file.rows), default=math.inf)) < last.sent:
                came = min(n for n, version in self._versions.items() if file.path in version.files)
                late = self._facts.waited(max(old, self._first_seen(came)), last.sent)
                if late > GRACES_TO_DROP * self._facts.run.grace:
                    detail = f"{file.path}, for {late:.1f} s"
                    yield Violation("upkeep", "retention left a file of old rows", detail)

    def _end(self, row: Row) -> float:
        end = self._ends[row.tag][row.n] if row.tag in self._ends else None
        return math.inf if end is None else end

    def _first_seen(self, number: int) -> float:
        return min((x.answered for x in self._loads if x.version >= number), default=math.inf)

"""Checks that an incremental read of a table's retained history gives every row once."""

import bisect
from collections import Counter
from collections.abc import Iterator

from audit.checks.facts import Facts, Violation
from audit.checks.history import History
from audit.record import Appended, File, Lineage, Row, Snapshot

Stretch = tuple[int | None, int, tuple[str, ...]]
"""From one retained version, or from no start, to the next, with the appends that lead there."""


def ancestry(lineage: Lineage, tip: int | None) -> list[Snapshot]:
    """Oldest first."""
    unvisited, chain = {each.id: each for each in lineage.snapshots}, []
    while tip is not None and tip in unvisited:
        chain.append(unvisited.pop(tip))
        tip = chain[-1].parent
    return chain[::-1]


def stretches(lineage: Lineage) -> Iterator[Stretch]:
    """A read from any retained version is made of these."""
    start, appends = None, []
    for snapshot in ancestry(lineage, lineage.branches.get("main")):
        if snapshot.appended:
            appends.append(snapshot.appended)
        if snapshot.version is not None:
            yield start, snapshot.version, tuple(appends)
            start, appends = snapshot.version, []


class Lineages:
    def __init__(self, facts: Facts, uuid: str, history: History) -> None:
        self._uuid = uuid
        self._history = history
        self._lineages = [each for each in facts.record.all(Lineage) if each.uuid == uuid]
        self._appended = {each.manifest_list: each.files for each in facts.record.all(Appended)}
        self._files = {file.path: file.rows for file in facts.record.all(File)}
        self._rows = sorted(history.came, key=history.came.__getitem__)

    def check(self) -> Iterator[Violation]:
        for lineage in self._lineages:
            yield from self._ancestors(lineage)
        for start, end, appends in {x for each in self._lineages for x in stretches(each)}:
            versions_were_read = {start or 0, end} <= self._history.totals.keys()
            if versions_were_read and all(each in self._appended for each in appends):
                yield from self._read(start, end, appends)

    def _ancestors(self, lineage: Lineage) -> Iterator[Violation]:
        tips = [*lineage.branches.values(), *lineage.tags.values()]
        if set(lineage.snapshots) - {each for tip in tips for each in ancestry(lineage, tip)}:
            yield Violation("R4", "a retained snapshot is nobody's ancestor", str(lineage))
        main = {each.id for each in ancestry(lineage, lineage.branches.get("main"))}
        if not main.issuperset(lineage.tags.values()):
            yield Violation("R4", "a tag cannot start an incremental read", str(lineage))

    def _read(self, start: int | None, end: int, appends: tuple[str, ...]) -> Iterator[Violation]:
        came, went = self._history.came, self._history.went
        paths = (path for each in appends for path in self._appended[each])
        read = Counter(row for path in paths for row in self._files.get(path, []))
        due = self._came_between(start or 0, end)
        if start is None:
            due = [row for row in due if went.get(row, end + 1) > end]
        # A row that came and went between two versions that were read has no known version.
        extra = [x for x, n in read.items() if n > 1 or not (start or 0) < came.get(x, end) <= end]
        where = f"from version {start} to {end} of {self._uuid}, through {appends}"
        if missing := [row for row in due if row not in read]:
            detail = f"{len(missing)} rows such as {missing[0]}, {where}"
            yield Violation("R4", "an incremental read comes up short", detail)
        if extra:
            detail = f"{len(extra)} rows such as {extra[0]}, {where}"
            yield Violation("R4", "an incremental read gives a row twice", detail)

    def _came_between(self, start: int, end: int) -> list[Row]:
        came = self._history.came.__getitem__
        first, last = (bisect.bisect_right(self._rows, each, key=came) for each in (start, end))
        return self._rows[first:last]

"""Replays a table's versions, and checks what each adds against what was sent."""

from collections import Counter, defaultdict
from dataclasses import dataclass

from audit.checks.facts import Facts, Violation, grouped
from audit.record import (
    Attempt,
    DeleteFile,
    EngineCommit,
    File,
    Lifetimes,
    Produced,
    Row,
    SentRow,
    Version,
)

MOST_BUCKETS = 1024
ORIGIN_STEP = 10**10
"""Each table of a name starts so far above the last, as long as they are small."""
Masked = tuple[str, frozenset[int]]
"""A data file, and the places in it that delete files hide."""


@dataclass(frozen=True)
class Placed:
    """A share as the table holds it, from the first version that was read with it."""

    tag: str
    bucket: int
    offset: int
    version: int
    of: int
    """How many buckets the table then had."""


class History:
    def __init__(self, facts: Facts, versions: list[Version]) -> None:
        self.violations: list[Violation] = []
        self.shares: dict[tuple[str, int], Placed] = {}
        """By tag, and by each bucket that the share's rows have after every doubling."""
        self.imported: dict[str, int] = {}
        """For each attempt whose rows came, the first version that was read with them."""
        self.edited: dict[str, int] = {}
        """For each tag that an engine added or deleted, the first version that was read so."""
        self.aged_out: dict[int, list[Row]] = defaultdict(list)
        """The rows that left a table with retention, by the first version read without them."""
        self.came: dict[Row, int] = {}
        self.went: dict[Row, int] = {}
        """For each row, the first version that was read with it, and then without it."""
        origin = ORIGIN_STEP * facts.predecessors(versions[0].uuid) if versions else 0
        self.ends: dict[int, int] = defaultdict(lambda: origin)
        """For each bucket, the first offset that no version has held."""
        self.totals = {0: (0, 0)}
        """For each version that was read, its number of rows and the sum of their digests."""
        self._facts = facts
        self._files = {file.path: file.rows for file in facts.record.all(File)}
        self._hides = {file.path: file.places for file in facts.record.all(DeleteFile)}
        self._dated = {each.tag for each in facts.record.all(Lifetimes)}
        self._attempts = {attempt.tag: attempt for attempt in facts.record.all(Attempt)}
        self._produced = {each.tag for each in facts.record.all(Produced)}
        edits = facts.record.all(EngineCommit)
        self._appends = {edit.tag: edit for edit in edits if edit.verb == "append"}
        self._deletes = {edit.tag: edit for edit in edits if edit.verb == "delete"}
        self._buckets = 0
        self._ids: dict[tuple[str, int], str] = {}
        previous = Version("", 0, [], {})
        for version in sorted(versions, key=lambda each: each.number):
            self._step(previous, version)
            previous = version

    def holds(self, number: int, row: Row) -> bool:
        return self.came.get(row, number + 1) <= number < self.went.get(row, number + 1)

    def _step(self, previous: Version, version: Version) -> None:
        old, new = self._masked(previous), self._masked(version)
        came, went = self._rows(new - old), self._rows(old - new)
        added, removed = list((came - went).elements()), list((went - came).elements())
        self.came |= dict.fromkeys(added, version.number)
        self.went |= dict.fromkeys(removed, version.number)
        self._remove(version, [row for row in removed if row not in self._facts.erasable])
        count, digest = self.totals[previous.number]
        digest += sum(row.digest for row in added) - sum(row.digest for row in removed)
        self.totals[version.number] = count + len(added) - len(removed), digest
        self._follow_doubling(version)
        self._check_offsets(version, added)
        for (tag, bucket), rows in grouped(added, lambda row: (row.tag, row.bucket)).items():
            if tag in self._attempts:
                self._add_attempt(version, self._attempts[tag], rows)
            elif tag in self._appends:
                self._add_engine_rows(version, self._appends[tag], rows)
            elif tag in self._facts.writes and bucket is not None:
                self._add_share(version, tag, bucket, rows)
            elif tag not in self._produced:
                self._broke("P2", "a row that nobody sent", version, rows[0])

    def _masked(self, version: Version) -> Counter[Masked]:
        hidden: dict[str, set[int]] = defaultdict(set)
        for path, place in (each for file in version.files for each in self._hides.get(file, [])):
            hidden[path].add(place)
        return Counter((x, frozenset(hidden[x])) for x in version.files if x not in self._hides)

    def _rows(self, files: Counter[Masked]) -> Counter[Row]:
        return Counter(
            row
            for path, hidden in files.elements()
            for place, row in enumerate(self._files[path])
            if place not in hidden
        )

    def _remove(self, version: Version, removed: list[Row]) -> None:
        for tag, rows in grouped(removed, lambda row: row.tag).items():
            if tag in self._dated:
                self.aged_out[version.number] += rows
                continue
            if tag not in self._deletes or len(rows) != len(self._deletes[tag].rows):
                self._broke("P5", "a row left the table", version, rows[0])
            self.edited.setdefault(tag, version.number)

    def _follow_doubling(self, version: Version) -> None:
        """Both halves of a bucket go on from the offset at which it ended."""
        if stated := version.summary.get("firth.offsets"):
            count = len(stated.split(","))
            if self._buckets:
                for bucket in range(self._buckets, count):
                    self.ends[bucket] = self.ends[bucket % self._buckets]
            if count < self._buckets:
                self._broke("R1", "firth.offsets has lost buckets", version, stated)
            self._buckets = count

    def _check_offsets(self, version: Version, added: list[Row]) -> None:
        for bucket, rows in grouped(added, lambda row: row.bucket).items():
            if bucket is None:
                continue
            offsets = sorted(-1 if row.offset is None else row.offset for row in rows)
            start = self.ends[bucket]
            if offsets != list(range(start, start + len(rows))):
                detail = f"bucket {bucket} went from {start} to {offsets[:20]}"
                self._broke("P5", "offsets have a gap or a repeat", version, detail)
            self.ends[bucket] = max(start, offsets[-1] + 1)
        if stated := version.summary.get("firth.offsets"):
            ends = [int(end) for end in stated.split(",")]
            if ends != [self.ends[bucket] for bucket in range(len(ends))]:
                self._broke("R1", "firth.offsets differs from the rows", version, stated)

    def _add_share(self, version: Version, tag: str, bucket: int, rows: list[Row]) -> None:
        write = self._facts.writes[tag]
        rows.sort(key=lambda row: row.offset or 0)
        count = self._buckets or MOST_BUCKETS
        own = {n: x for n, x in enumerate(write.rows) if (x.bucket or 0) % count == bucket}
        sent, finals = {n: x.digest for n, x in own.items()}, {x.bucket or 0 for x in own.values()}
        places, first = [row.n for row in rows], rows[0].offset or 0
        life = self._facts.lives.get(version.uuid)
        if write.kind in ("bad", "forbidden"):
            promise = "W1" if write.kind == "bad" else "S1"
            self._broke(promise, f"a {write.kind} write is in the table", version, tag)
        elif not any(life in self._facts.lives_during(each) for each in self._facts.tries[tag]):
            self._broke("D1", "a row that was not sent to this table", version, tag)
        elif any((tag, x) in self.shares for x in finals) or len(set(places)) < len(places):
            self._broke("P2", "a write is doubled", version, rows)
        elif any(sent.get(row.n) != row.digest for row in rows):
            self._broke("P2", "a row is altered or in the wrong bucket", version, rows)
        elif len(rows) < len(sent):
            self._broke("P5", "a version has part of a share", version, rows)
        elif places != list(sent) or rows[-1].offset != first + len(rows) - 1:
            self._broke("P3", "a share's rows are out of order", version, rows)
        elif any(self._ids.setdefault((write.id, x), tag) != tag for x in finals):
            self._broke("P2", "an ID added rows twice", version, f"{write.id} by {tag}")
        for final in finals:
            self.shares.setdefault((tag, final), Placed(tag, bucket, first, version.number, count))

    def _add_attempt(self, version: Version, attempt: Attempt, rows: list[Row]) -> None:
        if attempt.tag in self.imported or Counter(rows) != _as_read(attempt.tag, attempt.rows):
            self._broke("P4", "a part is not there exactly once", version, attempt.tag)
        self.imported.setdefault(attempt.tag, version.number)

    def _add_engine_rows(self, version: Version, append: EngineCommit, rows: list[Row]) -> None:
        if append.tag in self.edited or Counter(rows) != _as_read(append.tag, append.rows):
            kind = "an engine's rows are not there exactly once"
            self._broke("catalog", kind, version, append.tag)
        self.edited.setdefault(append.tag, version.number)

    def _broke(self, promise: str, kind: str, version: Version, detail: object) -> None:
        where = f"version {version.number} of {version.uuid}"
        self.violations.append(Violation(promise, kind, f"{where}: {detail}"))


def _as_read(tag: str, rows: list[SentRow]) -> Counter[Row]:
    """Rows that come by no stream have no bucket and no offset."""
    return Counter(Row(tag, n, row.digest, None, None) for n, row in enumerate(rows))

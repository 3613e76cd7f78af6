"""Checks what followers, consumer groups and producers were told against the tables' rows."""

import bisect
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import accumulate, pairwise

from audit.checks.facts import Facts, Violation, grouped
from audit.checks.history import History
from audit.record import Following, OffsetCommit, OffsetFetch, Page, Produced, Reported, Row, Try

_COMMITTED_BY_SECONDS = 15


class _Highest:
    """The highest of some offsets, by any time."""

    def __init__(self, timed: Iterable[tuple[float, int]]) -> None:
        self._timed = sorted(timed)
        self._highest = [-1, *accumulate((offset for _, offset in self._timed), max)]

    def before(self, moment: float) -> int:
        return self._highest[bisect.bisect_left(self._timed, moment, key=lambda each: each[0])]


class Feeds:
    def __init__(self, facts: Facts, histories: dict[str, History]) -> None:
        self._facts = facts
        self._all = facts.record.all
        self._rows = {x.table: histories[x.uuid].came.keys() for x in facts.lives.values()}
        self._reports = {each.tag: each for each in self._all(Reported)}

    def check(self) -> Iterator[Violation]:
        for table, records in grouped(self._all(Produced), lambda x: x.table).items():
            yield from self._producers(records, grouped(self._rows[table], lambda row: row.tag))
        yield from self._pages()
        yield from self._coverage()
        yield from self._group_offsets()

    def _producers(
        self, records: list[Produced], by_tag: dict[str, list[Row]]
    ) -> Iterator[Violation]:
        placed = []
        for record in sorted(records, key=lambda each: each.sent):
            rows, report = by_tag[record.tag], self._reports.get(record.tag)
            placed += [(record.producer, row) for row in rows[:1]]
            if broken := _verdict_on(record, report, rows):
                yield Violation(
                    *broken, f"{self._facts.when(record.sent)} {record} {report} {rows}"
                )
        for sequence in grouped(placed, lambda each: (each[0], each[1].bucket)).values():
            for (_, one), (_, other) in pairwise(sequence):
                if (one.offset or 0) > (other.offset or 0):
                    yield Violation("P3", "a producer's order is broken", f"{one}, {other}")

    def _pages(self) -> Iterator[Violation]:
        for page in self._all(Page):
            if strays := [row for row in page.rows if row not in self._rows[page.table]]:
                kind = "a reader got a row that the table does not have at that offset"
                yield Violation("F1", kind, f"{self._about(page)}: {strays[0]}")
            start = (page.rows[0].offset or 0) if page.start is None else page.start
            places = [(row.bucket, row.offset) for row in page.rows]
            if places != [(page.bucket, start + n) for n in range(len(places))]:
                kind = "a reader's offsets skip, repeat or go back"
                yield Violation("F1", kind, f"{self._about(page)}: from {start} to {places[:20]}")

    def _coverage(self) -> Iterator[Violation]:
        pages = grouped(self._all(Page), lambda page: (page.table, page.reader))
        for each in self._all(Following):
            got = {row for page in pages[each.table, each.reader] for row in page.rows}
            if missed := self._rows[each.table] - got:
                detail = f"{each} lacks {len(missed)}, such as {min(missed)}"
                yield Violation("F1", "a reader never got a row", detail)

    def _group_offsets(self) -> Iterator[Violation]:
        """Members commit only what they have read, in order, so a group's offsets only rise."""
        resumed = [
            OffsetFetch(x.table, x.reader, x.bucket, x.rows[0].offset, x.assigned, x.answered)
            for x in self._all(Page)
            if x.assigned is not None
        ]
        fetches = grouped(resumed + self._all(OffsetFetch), lambda x: (x.table, x.bucket, x.reader))
        commits = grouped(self._all(OffsetCommit), lambda x: (x.table, x.bucket, x.reader))
        for (table, bucket, group), found in fetches.items():
            own = commits[table, bucket, group]
            taken = _Highest((x.answered, x.offset) for x in own if x.answered is not None)
            sent = _Highest((x.sent, x.offset) for x in own)
            offsets = (row.offset or 0 for row in self._rows[table] if row.bucket == bucket)
            start = min(offsets, default=0)
            for each in found:
                offset = -1 if each.offset is None else each.offset
                if offset < (floor := taken.before(each.sent)):
                    detail = f"{self._about(each)}: {offset} after {floor}"
                    yield Violation("F2", "a committed offset is lost or read stale", detail)
                elif offset > max(start, sent.before(each.answered)):
                    detail = f"{self._about(each)}: {offset}"
                    yield Violation("F2", "a group is ahead of all its commits", detail)

    def _about(self, event: Page | OffsetFetch) -> str:
        return f"{event.reader}, {event.table}/{event.bucket}, {self._facts.when(event.answered)}"

    def reached(self) -> dict[str, int]:
        pages, readers = self._all(Page), sorted({x.reader for x in self._all(Following)})
        rows = Counter(page.reader for page in pages for _ in page.rows)
        starts = Counter((x.reader, x.table, x.bucket) for x in pages if x.assigned is not None)
        counts = {"records with offsets": sum(x.offset is not None for x in self._reports.values())}
        counts |= {f"rows read by the {reader}": rows[reader] for reader in readers}
        for group in (reader for reader in readers if reader.endswith("group")):
            moves = sum(count - 1 for key, count in starts.items() if key[0] == group)
            counts[f"partitions reassigned in the {group}"] = moves
        first = {table: sizes[0] for table, sizes in self._facts.bucket_counts.items() if sizes}
        return counts | {
            "offsets committed": sum(x.answered is not None for x in self._all(OffsetCommit)),
            "offsets fetched": len(self._all(OffsetFetch)),
            "pages of buckets from a doubling": sum(x.bucket >= first[x.table] for x in pages),
            "rows first read long after their commit": sum(
                seconds > _COMMITTED_BY_SECONDS for _, seconds, _ in self._waits()
            ),
        }

    def longest_waits(self) -> Iterator[str]:
        """These rest on the clients' own timeouts too, so they are shown and not judged."""
        reports = [(x, self._reports[x.tag]) for x in self._all(Produced) if x.tag in self._reports]
        waits = [("producers", self._facts.waited(x.sent, y.answered), x.sent) for x, y in reports]
        for who, own in sorted(grouped([*waits, *self._waits()], lambda each: each[0]).items()):
            _, seconds, since = max(own)
            yield f"{seconds:>7.1f} s  longest wait of the {who}, {self._facts.when(since)}"

    def _waits(self) -> Iterator[tuple[str, float, float]]:
        """For each reader and row, the seconds from its acknowledgement, and the time of that."""
        acks = [(x.answered, x.tag) for x in self._all(Try) if x.outcome == "ack"]
        acks += [(x.answered, x.tag) for x in self._reports.values()]
        acknowledged = {tag: moment for moment, tag in sorted(acks, reverse=True)}
        pages = sorted(self._all(Page), key=lambda page: -page.answered)
        first = {(page.reader, row): page.answered for page in pages for row in page.rows}
        for (reader, row), moment in first.items():
            if (since := acknowledged.get(row.tag)) is not None:
                yield reader, self._facts.waited(since, moment), since


def _verdict_on(
    record: Produced, report: Reported | None, rows: list[Row]
) -> tuple[str, str] | None:
    if len(rows) > 1:
        return "P2", "a record is doubled"
    if report is None or report.error:
        return "W3", "a good record failed"
    if not rows:
        return "P2", "a delivered record is lost"
    if rows[0].digest != record.digest:
        return "P2", "a record is altered"
    # librdkafka has no offset for a batch whose success it infers from that of the next one.
    if report.bucket != rows[0].bucket or report.offset not in (None, rows[0].offset):
        return "P3", "a record's offset is not its row's"
    return None

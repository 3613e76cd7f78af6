"""The record, indexed for the checks."""

import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass
from typing import TypeVar

from audit.record import (
    Created,
    Damage,
    Dropped,
    Erasure,
    Fault,
    File,
    Part,
    Ranked,
    Record,
    Run,
    Try,
    Valued,
    Write,
)

T = TypeVar("T")
K = TypeVar("K", bound=Hashable)


@dataclass(frozen=True)
class Violation:
    promise: str
    kind: str
    detail: str


@dataclass(frozen=True)
class Life:
    """When a name can have meant this table, and the narrower time in which it surely did."""

    table: str
    uuid: str
    began: float
    sure_from: float
    sure_until: float
    ended: float


def grouped(items: Iterable[T], key: Callable[[T], K]) -> dict[K, list[T]]:
    groups: dict[K, list[T]] = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


class Facts:
    def __init__(self, record: Record) -> None:
        self.record = record
        (self.run,) = record.all(Run)
        self.writes = {write.tag: write for write in record.all(Write)}
        self.tries = grouped(record.all(Try), lambda each: each.tag)
        drops = {drop.uuid: (drop.sent, drop.answered) for drop in record.all(Dropped)}
        self.purged = {drop.uuid for drop in record.all(Dropped) if drop.purged}
        self.valued = {each.tag: each for each in record.all(Valued)}
        files = {file.path: file.rows for file in record.all(File)}
        self.ranks = {
            row: rank
            for each in record.all(Ranked)
            for row, rank in zip(files[each.path], each.ranks, strict=True)
        }
        robots = {each.robot for each in record.all(Erasure)}
        self.erasable = {row for row, (robot, _) in self.ranks.items() if robot in robots}
        never = math.inf, math.inf
        self.lives = {
            x.uuid: Life(x.table, x.uuid, x.sent, x.answered, *drops.get(x.uuid, never))
            for x in record.all(Created)
        }
        self._lives_by_name = grouped(self.lives.values(), lambda life: life.table)
        self.bucket_counts = {x.table: x.bucket_counts for x in record.all(Created)}
        self._outages = [fault for fault in record.all(Fault) if fault.outage]
        self.acks: dict[str, list[Try]] = defaultdict(list)
        """By table UUID. An answer that may have come from either side of a drop is left out."""
        for each in record.all(Try):
            if each.outcome == "ack" and len(lives := self.lives_during(each)) == 1:
                self.acks[lives[0].uuid].append(each)

    def predecessors(self, uuid: str) -> int:
        """How many tables had this one's name before it."""
        if not (life := self.lives.get(uuid)):
            return 0
        return sum(other.began < life.began for other in self._lives_by_name[life.table])

    def lives_during(self, attempt: Try) -> list[Life]:
        lives = self._lives_by_name[self.writes[attempt.tag].table]
        return [x for x in lives if x.began <= attempt.answered and attempt.sent <= x.ended]

    def final_buckets(self, ack: Try) -> list[tuple[int, Part]]:
        """The buckets of a write's rows after every doubling, each with the part that names it.

        An answer may name a row's bucket as it was before any of the doublings.
        """
        write = self.writes[ack.tag]
        parts, counts = {part.bucket: part for part in ack.parts}, self.bucket_counts[write.table]
        found = []
        for final in {row.bucket or 0 for row in write.rows}:
            names = [final, *(final % count for count in reversed(counts))]
            found += [(final, parts[name]) for name in names if name in parts][:1]
        return found

    def first_sent(self, tag: str) -> float:
        return min((each.sent for each in self.tries[tag]), default=math.inf)

    def waited(self, began: float, ended: float, table: str | None = None) -> float:
        """The seconds between two times, without outages and damage to the table."""
        stops: list[Fault | Damage] = [x for x in self.record.all(Damage) if x.table == table]
        overlaps = (min(ended, x.ended) - max(began, x.began) for x in [*self._outages, *stops])
        return ended - began - sum(max(0, overlap) for overlap in overlaps)

    def when(self, moment: float) -> str:
        """A time, and the latest fault that had begun by then."""
        earlier = [fault for fault in self.record.all(Fault) if fault.began <= moment]
        if not earlier:
            return f"at {moment:.2f}"
        fault = earlier[-1]
        return (
            f"at {moment:.2f} ({moment - fault.began:.1f} s from the start of"
            f" {fault.kind} {' '.join(fault.victims)})"
        )

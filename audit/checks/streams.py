"""Checks the acknowledgements of one streaming table against its versions."""

import bisect
import math
from collections.abc import Iterator
from itertools import accumulate, pairwise

from audit.checks.facts import Facts, Life, Violation, grouped
from audit.checks.history import History, Placed
from audit.record import Doubled, Load, Question, Try, Version

VISIBILITY_LIMIT = 10.0


class Streams:
    def __init__(self, facts: Facts, life: Life, history: History) -> None:
        self._facts = facts
        self._life = life
        self._history = history
        self._versions = [x for x in facts.record.all(Version) if x.uuid == life.uuid]
        self._acks = [x for x in facts.acks[life.uuid] if facts.writes[x.tag].kind == "good"]
        self._first_ack: dict[str, Try] = {}
        for ack in sorted(self._acks, key=lambda each: each.answered):
            self._first_ack.setdefault(ack.tag, ack)
        loads = [x for x in facts.record.all(Load) if x.uuid == life.uuid]
        loads = [x for x in loads if x.version in history.totals]
        self._loads = sorted(loads, key=lambda load: load.version)
        self._last_sent = list(accumulate((load.sent for load in self._loads), max))

    def check(self) -> Iterator[Violation]:
        yield from self._presence()
        yield from self._order()
        yield from self._doublings()
        yield from self._completeness()
        yield from self._cuts()
        yield from self._questions()
        late, ack = max(self.invisible(), key=lambda pair: pair[0], default=(0, None))
        if ack and late > VISIBILITY_LIMIT:
            detail = f"{ack.tag} was missing {late:.1f} s after {self._facts.when(ack.answered)}"
            yield Violation("P1", "a write was invisible for over 10 s", detail)

    def invisible(self) -> Iterator[tuple[float, Try]]:
        """From each acknowledgement to the start of the last load that lacked the write."""
        for ack in self._first_ack.values():
            version = self._version_with(ack)
            if stale := bisect.bisect_left(self._loads, version, key=lambda load: load.version):
                until = self._last_sent[stale - 1]
                yield self._facts.waited(ack.answered, until, self._life.table), ack

    def _version_with(self, ack: Try) -> float:
        shares = [self._history.shares.get((ack.tag, x)) for x, _ in self._facts.final_buckets(ack)]
        return max((share.version if share else math.inf for share in shares), default=0)

    def _presence(self) -> Iterator[Violation]:
        for ack in self._acks:
            for final, part in self._facts.final_buckets(ack):
                share = self._history.shares.get((ack.tag, final))
                # A purge may take the newest rows, but none that later ones have passed.
                passed = part.offset is not None and part.offset < self._history.ends[part.bucket]
                if share is None and (passed or self._life.uuid not in self._facts.purged):
                    detail = f"{self._facts.when(ack.answered)} {ack}"
                    yield Violation("P2", "an acknowledged write is lost", detail)
                elif share and part.offset not in (None, share.offset):
                    yield Violation("P3", "an acknowledged offset is wrong", f"{share}, {ack}")
                elif share and not part.duplicate and part.bucket != share.bucket:
                    yield Violation("P3", "an acknowledged bucket is wrong", f"{share}, {ack}")

    def _doublings(self) -> Iterator[Violation]:
        for each in (x for x in self._facts.record.all(Doubled) if x.table == self._life.table):
            for share in self._history.shares.values():
                if share.of < each.buckets and self._facts.first_sent(share.tag) > each.answered:
                    yield Violation("catalog", "a doubling did not take effect", f"{each}, {share}")

    def _sequences(self) -> Iterator[list[Placed]]:
        """The shares of each bucket, after those of the buckets that it was split from."""
        groups = grouped(set(self._history.shares.values()), lambda x: (x.bucket, x.of))
        for bucket, count in groups:
            counts = {of for _, of in groups if of <= count}
            yield [share for of in counts for share in groups.get((bucket % of, of), [])]

    def _order(self) -> Iterator[Violation]:
        writes = self._facts.writes
        for shares in self._sequences():
            shares.sort(key=lambda share: share.offset)
            latest, ahead = -math.inf, None
            for share in shares:
                if (ack := self._first_ack.get(share.tag)) and ack.answered < latest:
                    detail = f"{share} was acknowledged before {ahead} was sent"
                    yield Violation("P3", "a later write is ahead of an earlier one", detail)
                if (sent := self._facts.first_sent(share.tag)) > latest:
                    latest, ahead = sent, share
            for stream, its in grouped(shares, lambda share: writes[share.tag].stream).items():
                for one, other in pairwise(its if stream else []):
                    if writes[one.tag].seq > writes[other.tag].seq:
                        yield Violation("P3", "a stream's order is broken", f"{one}, {other}")

    def _completeness(self) -> Iterator[Violation]:
        acks = list(self._first_ack.values())
        needed = list(accumulate(map(self._version_with, acks), max))
        for version in self._versions:
            if (stated := self._stated_time(version)) is not None:
                through = stated - self._facts.run.clock_error
                count = bisect.bisect_left(acks, through, key=lambda ack: ack.answered)
                if count and needed[count - 1] > version.number:
                    missing = acks[bisect.bisect_right(needed, version.number)]
                    detail = (
                        f"version {version.number} is complete to {self._facts.when(through)}"
                        f" but lacks {missing}"
                    )
                    yield Violation("R2", "firth.complete-through-ms is too late", detail)

    def _cuts(self) -> Iterator[Violation]:
        shares = sorted(self._history.shares.values(), key=lambda share: share.version)
        newest = list(accumulate(((self._facts.first_sent(x.tag), x.tag) for x in shares), max))
        for version in self._versions:
            where = f"version {version.number} of {self._life.table}"
            if version.summary.get("firth.cut") == "false":
                yield Violation("P5", "a version says that it is no cut", where)
            held = bisect.bisect_right(shares, version.number, key=lambda share: share.version)
            if not held:
                continue
            (sent, tag), through = newest[held - 1], self._stated_time(version)
            if through is None:
                yield Violation("P5", "a version names no time", f"{where}: {version.summary}")
            elif sent > through + self._facts.run.clock_error:
                detail = (
                    f"{where} is a cut {self._facts.when(through)}, but holds {tag},"
                    f" sent {sent - through:.3f} s later: {version.summary}"
                )
                yield Violation("P5", "a cut holds a write that was sent after it", detail)

    def _stated_time(self, version: Version) -> float | None:
        stated = version.summary.get("firth.complete-through-ms")
        return int(stated) / 1000 - self._facts.run.wall_minus_monotonic if stated else None

    def _questions(self) -> Iterator[Violation]:
        for question in self._facts.record.all(Question):
            if self._facts.writes[question.tag].table != self._life.table:
                continue
            ack = self._first_ack.get(question.tag)
            if question.written and (question.tag, question.bucket) not in self._history.shares:
                yield Violation("W4", "an absent write is said to be written", str(question))
            if not question.written and ack and ack.answered < question.sent:
                yield Violation("W4", "an acknowledged write is said to be absent", str(question))

"""Runs every check on a record."""

from collections import defaultdict
from dataclasses import dataclass

from audit.checks.answers import check_answers, waits
from audit.checks.by_fault import FaultFigures, figures_by_fault
from audit.checks.catalog import check_catalog
from audit.checks.cells import cells_reached
from audit.checks.changes import check_changes
from audit.checks.damage import check_damage
from audit.checks.drops import check_drops
from audit.checks.erasures import check_erasures
from audit.checks.facts import Facts, Violation, grouped
from audit.checks.feeds import Feeds
from audit.checks.history import History
from audit.checks.imports import ImportCheck
from audit.checks.latest import check_latest, latest_lag
from audit.checks.lineage import Lineages
from audit.checks.names import check_names
from audit.checks.reach import reached
from audit.checks.reads import check_reads
from audit.checks.retention import Retention
from audit.checks.roll import check_roll, roll_reached
from audit.checks.rounds import check_rounds, rounds_reached
from audit.checks.streams import Streams
from audit.record import Crash, Import, Record, Unreadable, Version


@dataclass(frozen=True)
class Verdict:
    violations: list[Violation]
    reached: dict[str, int]
    longest_invisible: float
    longest_wait: float
    unread: int
    """Versions that were collected, as is allowed, before a reader got to them."""
    faults: list[FaultFigures]
    feed_waits: list[str]

    @property
    def never_reached(self) -> list[str]:
        return [what for what, count in self.reached.items() if not count]

    def __str__(self) -> str:
        lines = [f"{count:>9,}  {what}" for what, count in self.reached.items()]
        lines.append(f"{self.unread:>9,}  versions collected before they were read")
        lines.append(f"{self.longest_invisible:>7.1f} s  longest invisible after acknowledgement")
        lines.append(f"{self.longest_wait:>7.1f} s  longest wait for a final answer")
        lines += [*self.feed_waits, *map(str, self.faults)]
        for (promise, kind), same in grouped(
            self.violations, lambda x: (x.promise, x.kind)
        ).items():
            lines.append(f"BROKEN {promise}: {kind}, {len(same)} times")
            lines += [f"    {each.detail[:2000]}" for each in same[:3]]
        if self.never_reached:
            lines.append("NEVER REACHED: " + ", ".join(self.never_reached))
        if not self.violations:
            lines.append("No promise was broken.")
        return "\n".join(lines)


def judge(record: Record) -> Verdict:
    facts = Facts(record)
    histories: dict[str, History] = defaultdict(lambda: History(facts, []))
    for uuid, versions in grouped(record.all(Version), lambda version: version.uuid).items():
        histories[uuid] = History(facts, versions)
    tables = [Streams(facts, life, histories[uuid]) for uuid, life in facts.lives.items()]
    violations = [Violation("run", f"{x.who} failed", x.message) for x in record.all(Crash)]
    for uuid, history in histories.items():
        violations += [*history.violations, *Retention(facts, uuid, history).check()]
        violations += Lineages(facts, uuid, history).check()
    for table in tables:
        violations += table.check()
    for plan in record.all(Import):
        violations += ImportCheck(facts, plan, histories).check()
    violations += [*check_answers(facts), *check_reads(facts, histories)]
    violations += check_catalog(facts, histories)
    violations += [*check_changes(facts), *check_drops(facts), *check_damage(facts)]
    feeds = Feeds(facts, histories)
    violations += [*feeds.check(), *check_rounds(record), *check_roll(facts)]
    violations += [*check_erasures(facts, histories), *check_latest(facts, histories)]
    violations += check_names(facts)
    invisible, waited = [each for table in tables for each in table.invisible()], waits(facts)
    counts = {} if facts.run.only_feeds else reached(facts, histories)
    if facts.run.cells:
        counts = cells_reached(facts, counts)
    if facts.run.feeds:
        counts |= feeds.reached() | rounds_reached(record)
    if facts.run.roll:
        counts = roll_reached(facts, counts | feeds.reached())
    return Verdict(
        violations,
        counts,
        max([0, *(seconds for seconds, _ in invisible)]),
        max([0, *(seconds for seconds, _ in waited)]),
        len(record.all(Unreadable)),
        list(figures_by_fault(facts, invisible, waited)),
        [*feeds.longest_waits(), *latest_lag(facts)],
    )

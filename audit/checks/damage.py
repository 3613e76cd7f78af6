"""Checks what nodes did while an object was damaged. The other checks show that nothing is lost."""

from collections.abc import Iterator

from audit.checks.facts import Facts, Violation
from audit.record import Damage, Probe, Try


def check_damage(facts: Facts) -> Iterator[Violation]:
    for damage in facts.record.all(Damage):
        for kind, detail in _broken(facts, damage):
            yield Violation("D2", kind, f"{facts.when(damage.began)} {damage}: {detail}")


def probes_during(facts: Facts, damage: Damage) -> list[Probe]:
    probes = (each for each in facts.record.all(Probe) if each.key == damage.key)
    return [x for x in probes if damage.sure_from < x.sent and x.answered < damage.sure_until]


def tries_after_finding(facts: Facts, damage: Damage) -> list[Try]:
    """The writes that were sent to a node which had named the object."""
    found = [each for each in probes_during(facts, damage) if each.named]
    return [
        each
        for each in facts.record.all(Try)
        if damage.sure_from < each.sent and each.answered < damage.sure_until
        if facts.writes[each.tag].table == damage.table
        if any(x.node == each.node and x.answered < each.sent for x in found)
    ]


def _broken(facts: Facts, damage: Damage) -> Iterator[tuple[str, object]]:
    if not damage.untouched:
        yield "a damaged object was replaced", damage.key
    for probe in probes_during(facts, damage):
        # Every load reads the head, but a bucket record is read only when it is needed.
        if damage.head and probe.status not in (0, 429, 503):
            yield "a load passes over a damaged head", probe
    for each in tries_after_finding(facts, damage):
        if any(not part.duplicate for part in each.parts):
            yield "a node that has found damage takes a write", each

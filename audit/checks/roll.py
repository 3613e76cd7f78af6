"""In a rolling upgrade, only a fault may make a write wait long."""

from collections import Counter
from collections.abc import Iterator

from audit.checks.answers import HANDOFF_LIMIT, waits
from audit.checks.facts import Facts, Violation
from audit.record import Fault, Note, Produced, Reported

ROLL_LIMIT = 5.0
LONG_WAIT = "a write waited over 5 s without a fault"

_FAULTS = "kill", "pause"
_STEPS = "early finishes refused", "finishes", "old nodes turned away", "records at the new level"
_LOAD = (
    "acknowledgements over HTTP",
    "acknowledgements by the Java client", "acknowledgements by the Python client",
    "acknowledgements for several buckets", "shares acknowledged after a handoff",
    "imports committed", "versions read", "records with offsets", "offsets committed",
)  # fmt: skip


def check_roll(facts: Facts) -> Iterator[Violation]:
    if not facts.run.roll:
        return
    record = facts.record
    spans = [(each.tag, each.began, each.ended) for _, each in waits(facts)]
    reported = {each.tag: each.answered for each in record.all(Reported)}
    spans += [(x.tag, x.sent, reported[x.tag]) for x in record.all(Produced) if x.tag in reported]
    faults = [fault for fault in record.all(Fault) if fault.kind in _FAULTS]
    for tag, began, ended in spans:
        excused = any(began < fault.ended and fault.began < ended for fault in faults)
        if ended - began > ROLL_LIMIT and not excused:
            detail = f"{tag} waited {ended - began:.1f} s, from {facts.when(began)}"
            yield Violation("upgrade", LONG_WAIT, detail)
            if ended - began > HANDOFF_LIMIT:
                yield Violation("P6", "a write waited over 15 s without a fault", detail)


def roll_reached(facts: Facts, counts: dict[str, int]) -> dict[str, int]:
    """Of all the counts, those that the lighter load of a roll is meant to reach."""
    notes = Counter(note.what for note in facts.record.all(Note))
    return {what: counts.get(what, 0) for what in _LOAD} | {step: notes[step] for step in _STEPS}

"""Counts what a run on several cells exercised."""

from collections import Counter

from audit.checks.facts import Facts
from audit.record import Erasing, Latest, Naming, Note, Resolved, Try

_LOAD = (
    "acknowledgements over HTTP", "acknowledgements over Flight",
    "acknowledgements by the Java client", "acknowledgements by the Python client",
    "duplicates", "bad writes refused", "reused IDs refused", "forbidden writes refused",
    "versions read", "compactions", "imports committed", "doublings",
    "faults", "shares acknowledged after a handoff", "rebalancing",
)  # fmt: skip
_STEPS = (
    "looks that found several busy cells", "rounds of several nodes", "finishes",
    "writes refused after a revocation", "open streams stopped by a revocation",
    "robots found on the store before their erasure", "renamed tables scanned",
)  # fmt: skip
_MANY_BUCKETS = 8


def cells_reached(facts: Facts, counts: dict[str, int]) -> dict[str, int]:
    record = facts.record
    notes, changes = Counter(note.what for note in record.all(Note)), record.all(Naming)
    wide = sum(len(each.parts) >= _MANY_BUCKETS for each in record.all(Try))
    amid = (any(x.sent < y.sent < x.answered for x in changes) for y in record.all(Resolved))
    own = {
        "acknowledgements for eight buckets or more": wide,
        "versions of latest rows": len({each.snapshot for each in record.all(Latest)}),
        "erasures ended": sum(each.state == "erased" for each in record.all(Erasing)),
        "changes of names": len(changes),
        "loads of a name amid a change": sum(amid),
    }
    return {what: counts.get(what, 0) for what in _LOAD} | {x: notes[x] for x in _STEPS} | own

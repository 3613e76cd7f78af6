"""Counts what a run exercised, since a check passes trivially on what never happened."""

from collections import Counter

from audit.checks.facts import Facts
from audit.record import Dropped, Fault, ImportCall, Load, Note, Question, Scan, Try, Version


def reached(facts: Facts) -> dict[str, int]:
    record = facts.record
    tries, versions = record.all(Try), record.all(Version)
    acks = [each for each in tries if each.outcome == "ack"]
    parts = [part for ack in acks for part in ack.parts]
    refused = Counter(facts.writes[each.tag].kind for each in tries if each.outcome == "refused")
    calls = record.all(ImportCall)
    endings = Counter(call.body.get("state") for call in calls if call.verb == "status")
    notes = Counter(note.what for note in record.all(Note))
    counts = {
        "acknowledgements over HTTP": sum(ack.node.startswith("http") for ack in acks),
        "acknowledgements over Flight": sum(ack.node.startswith("grpc") for ack in acks),
        "acknowledgements for several buckets": sum(len(ack.parts) > 1 for ack in acks),
        "duplicates": sum(part.duplicate for part in parts),
        "bad writes refused": refused["bad"],
        "reused IDs refused": refused["reused"],
        "questions": len(record.all(Question)),
        "versions read": len(versions),
        "scans": len(record.all(Scan)),
        "compactions": sum(each.summary.get("operation") == "replace" for each in versions),
        "loads after an expiry": sum(load.retained < load.version for load in record.all(Load)),
        "data files collected": notes["data files collected"],
        "schema changes": notes["schema changes"],
        "drops": len(record.all(Dropped)),
        "imports committed": endings["committed"],
        "imports aborted": endings["aborted"],
        "losing attempts": sum(call.body.get("accepted") is False for call in calls),
    }
    if faults := record.all(Fault):
        counts |= {
            "faults": len(faults),
            "tries with no answer or told to retry": len(tries) - len(acks) - refused.total(),
            "shares acknowledged after a handoff": sum(part.epoch > 1 for part in parts),
            "forbidden writes refused": refused["forbidden"],
            "rebalancing": notes["rebalancing"],
        }
    return counts

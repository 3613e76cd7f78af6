"""Counts what a run exercised, since a check passes trivially on what never happened."""

import math
from collections import Counter

from audit.checks.changes import during
from audit.checks.damage import probes_during, tries_after_finding
from audit.checks.facts import Facts
from audit.checks.history import History
from audit.checks.lineage import ancestry, stretches
from audit.record import (
    Cell,
    Cut,
    Damage,
    Defined,
    DeleteFile,
    Doubled,
    Dropped,
    EngineCommit,
    Entry,
    Fault,
    Flood,
    Import,
    ImportCall,
    Left,
    Lineage,
    Load,
    MetadataFile,
    Note,
    Owner,
    Question,
    Scan,
    Try,
    Version,
)  # fmt: skip

MANY_TABLES = 16
OLD_ID_SECONDS = 90
"""Well past the minute for which docs/storage-format.md keeps the details of recent IDs."""


def reached(facts: Facts, histories: dict[str, History]) -> dict[str, int]:
    record = facts.record
    tries, versions = record.all(Try), record.all(Version)
    acks = [each for each in tries if each.outcome == "ack"]
    parts = [part for ack in acks for part in ack.parts]
    refused = Counter(facts.writes[each.tag].kind for each in tries if each.outcome == "refused")
    calls = record.all(ImportCall)
    endings = Counter(call.body.get("state") for call in calls if call.verb == "status")
    notes = Counter(note.what for note in record.all(Note))
    edits = Counter((edit.verb, edit.outcome) for edit in record.all(EngineCommit))
    full_loads = [load for load in record.all(Load) if not load.thrifty]
    entries = record.all(Entry)
    repeats = _repeats_on_streams(facts)
    counts = {
        "acknowledgements over HTTP": sum(ack.node.startswith("http") for ack in acks),
        "acknowledgements over Flight": sum(ack.node.startswith("grpc") for ack in acks),
        "acknowledgements by the Java client": sum(ack.node == "java" for ack in acks),
        "acknowledgements by the Python client": sum(ack.node == "python" for ack in acks),
        "repeats on streams": len(repeats),
        "acknowledgements for several buckets": sum(len(ack.parts) > 1 for ack in acks),
        "duplicates": sum(part.duplicate for part in parts),
        "bad writes refused": refused["bad"],
        "reused IDs refused": refused["reused"],
        "old reused IDs refused": _old_ids_refused(facts),
        "questions": len(record.all(Question)),
        "versions read": len(versions),
        "cuts in time": sum(each.summary.get("firth.cut") == "true" for each in versions),
        "scans": len(record.all(Scan)),
        "compactions": sum(each.summary.get("operation") == "replace" for each in versions),
        "loads after an expiry": sum(load.retained < load.version for load in full_loads),
        "data files collected": notes["data files collected"],
        "schema changes": notes["schema changes"],
        "drops": len(record.all(Dropped)),
        "imports committed": endings["committed"],
        "imports aborted": endings["aborted"],
        "losing attempts": sum(call.body.get("accepted") is False for call in calls),
        "metadata files compared": len(record.all(MetadataFile)),
        "loads answered 304": notes["not modified"],
        "versions found whole late in their grace": notes["whole late in its grace"],
        "files with bounds": sum(bool(entry.bounds) for entry in entries),
        "files in partitions": sum(bool(entry.partition) for entry in entries),
        "engine appends": edits["append", "committed"],
        "engine deletes": edits["delete", "committed"],
        "engine commits refused": edits["append", "refused"] + edits["delete", "refused"],
    }
    counts |= _incremental_reads(facts) | _doublings(facts)
    if facts.run.crowd:
        tables = Counter(node for node, _ in {(x.node, x.uuid) for x in record.all(Owner)})
        counts["nodes with many tables"] = sum(count > MANY_TABLES for count in tables.values())
    if facts.run.upkeep:
        counts |= _upkeep(facts, histories)
    if facts.run.changes:
        counts |= _changes(facts) | _drops_and_damage(facts, notes)
    if facts.run.flood:
        overloaded = [each for each in tries if each.code == "overloaded"]
        counts |= {
            "floods": len(record.all(Flood)),
            "overloaded over HTTP": sum(each.node.startswith("http") for each in overloaded),
            "overloaded over Flight": sum(each.node.startswith("grpc") for each in overloaded),
            "repeats on streams told to retry": sum(each.outcome == "retry" for each in repeats),
        }
    if faults := record.all(Fault):
        counts |= {
            "faults": len(faults),
            "faults that began in a doubling": sum(
                x.sent < fault.began < x.answered for x in record.all(Doubled) for fault in faults
            ),
            "tries with no answer or told to retry": len(tries) - len(acks) - refused.total(),
            "shares acknowledged after a handoff": sum(part.epoch > 1 for part in parts),
            "forbidden writes refused": refused["forbidden"],
            "rebalancing": notes["rebalancing"],
        }
    held = {cut.began: cut.held for cut in record.all(Cut)}
    for fault in (each for each in faults if each.began in held):
        what = f"sends held back by {fault.kind}"
        counts[what] = counts.get(what, 0) + held[fault.began]
    return counts


def _old_ids_refused(facts: Facts) -> int:
    writes = facts.writes.values()
    used = {(x.table, x.id): facts.first_sent(x.tag) for x in writes if x.kind == "good"}
    refusals = (x for x in facts.record.all(Try) if x.code == "id_reused")
    reuses = ((facts.writes[each.tag], each.sent) for each in refusals)
    return sum(sent - used[x.table, x.id] > OLD_ID_SECONDS for x, sent in reuses)


def _doublings(facts: Facts) -> dict[str, int]:
    doublings = facts.record.all(Doubled)
    tables = {each.table for each in doublings}
    writes = [write for write in facts.writes.values() if write.table in tables]
    firsts = {
        x.id: min((y.answered for y in facts.tries[x.tag] if y.outcome == "ack"), default=math.inf)
        for x in writes
        if x.kind == "good"
    }
    across = [
        each
        for write in writes
        for each in facts.tries[write.tag]
        if any(
            firsts.get(write.id, math.inf) < x.sent and x.answered < each.sent for x in doublings
        )
    ]
    counts = {"doublings": len(doublings)}
    for route in ("http", "grpc", "java", "python"):
        tries = [each for each in across if each.node.startswith(route)]
        counts[f"repeats across a doubling, by {route}"] = sum(x.outcome == "ack" for x in tries)
        counts[f"IDs reused across a doubling, by {route}"] = sum(
            x.code == "id_reused" for x in tries
        )
    return counts


def _incremental_reads(facts: Facts) -> dict[str, int]:
    lineages = facts.record.all(Lineage)
    reads = {stretch for each in lineages for stretch in stretches(each)}
    tagged = 0
    for each in lineages:
        main = ancestry(each, each.branches.get("main"))
        tagged += any(x.version is None and x.parent in each.tags.values() for x in main)
    return {
        "incremental reads from a root": sum(start is None and end > 1 for start, end, _ in reads),
        "incremental reads over thinned versions": sum(end > (x or end) + 1 for x, end, _ in reads),
        "loads with a tag before thinned versions": tagged,
    }


def _upkeep(facts: Facts, histories: dict[str, History]) -> dict[str, int]:
    record = facts.record
    aged = [row for x in histories.values() for rows in x.aged_out.values() for row in rows]
    deletes = {file.path for file in record.all(DeleteFile)}
    merges = (x for x in record.all(Version) if x.summary.get("operation") == "replace")
    partitioned = {plan.id for plan in record.all(Import) if plan.partitioned}
    calls = [call for call in record.all(ImportCall) if call.import_id in partitioned]
    committed = {call.import_id for call in calls if call.body.get("state") == "committed"}
    return {
        "rows aged out": len(aged),
        "delete files": len(deletes),
        "compactions beside delete files": sum(not deletes.isdisjoint(x.files) for x in merges),
        "imports into partitions": len(committed),
        "bad files refused": sum(call.status == 400 for call in calls),
    }


def _changes(facts: Facts) -> dict[str, int]:
    changes = facts.record.all(Defined)
    steps = Counter(each.step.split()[0] for each in changes)
    tries = [each for tag in facts.valued for each in facts.tries[tag]]
    repeats = (each for each in tries if any(part.duplicate for part in each.parts))
    columns = {pair for each in changes for pair in each.definition.current.items()}
    kinds = "add", "drop", "rename", "swap", "widen", "spec"
    return {f"table changes: {kind}": steps[kind] for kind in kinds} | {
        "names given to another column": len(columns) - len(dict(columns)),
        "writes that no longer fit": sum(each.outcome == "refused" for each in tries),
        "repeats across a change": sum(
            len(during(changes, facts.first_sent(x.tag), x.sent)) > 1 for x in repeats
        ),
        "values read in changing columns": len(facts.record.all(Cell)),
        "files in transformed partitions": sum("[" in x.transform for x in facts.record.all(Entry)),
    }


def _drops_and_damage(facts: Facts, notes: Counter[str]) -> dict[str, int]:
    damages, late = facts.record.all(Damage), "kept tables looked at after the grace"
    return {
        "drops without a purge": len(facts.record.all(Left)),
        late: notes[late],
        "damaged heads": sum(each.head for each in damages),
        "damaged bucket records": sum(not each.head for each in damages),
        "loads that named damage": sum(x.named for y in damages for x in probes_during(facts, y)),
        "writes to a node that knew of damage": sum(
            len(tries_after_finding(facts, each)) for each in damages
        ),
    }


def _repeats_on_streams(facts: Facts) -> list[Try]:
    """The tries that were sent after their write had been acknowledged."""
    repeats: list[Try] = []
    for tag, tries in facts.tries.items():
        answers = [each.answered for each in tries if each.outcome == "ack"]
        if answers and facts.writes[tag].stream:
            first = min(answers)
            repeats += (each for each in tries if each.sent > first)
    return repeats

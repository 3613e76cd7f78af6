"""Plants one violation at a time in a faultless record, and requires the audit to name it."""

from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from audit.checks.verdict import judge
from audit.clients.http_writer import outcome_of
from audit.cluster.running import reported_faults
from audit.record import (
    Appended,
    Attempt,
    Crash,
    Created,
    Cut,
    DeleteFile,
    Delivery,
    Dropped,
    EngineCommit,
    Entry,
    Event,
    Fault,
    File,
    Flood,
    Import,
    ImportCall,
    Lifetimes,
    Lineage,
    Load,
    MetadataFile,
    Owner,
    Part,
    Passed,
    Question,
    Record,
    Recorder,
    Row,
    Run,
    Scan,
    SentRow,
    Snapshot,
    Try,
    Unreadable,
    Version,
    Write,
)  # fmt: skip

A0, A1, A2 = Row("a", 0, 10, 0, 0), Row("a", 1, 11, 0, 1), Row("a", 2, 12, 1, 0)
B, C = Row("b", 0, 20, 0, 2), Row("c", 0, 30, 0, 3)
P0, P1, LOSER = (Row(tag, 0, 40, None, None) for tag in ("p0", "p1", "loser"))
COMMITTED = {"state": "committed", "version": 3, "rows": 2, "missing": []}


def ack(tag: str, at: float, *parts: Part) -> Try:
    return Try(tag, "n", at, at + 0.5, "ack", parts)


def refusal(tag: str, at: float, code: str, message: str = "") -> Try:
    return Try(tag, "n", at, at + 0.5, "refused", (), code, message)


def load(at: float, version: int) -> Load:
    return Load("t", "n", at, at + 0.5, "u", version, version)


def call(verb: Any, at: float, body: dict[str, Any], status: int = 200, tag: Any = None) -> Event:
    return ImportCall("i", verb, "n", at, at + 0.5, status, body, tag)


def cut(milliseconds: int, exact: str = "true") -> dict[str, str]:
    return {"firth.complete-through-ms": str(milliseconds), "firth.cut": exact}


ROOT, FIRST = Snapshot(10, None, None, "root"), Snapshot(1, None, 1, "l1")
JOINED, LAST = Snapshot(23, 1, None, "joined"), Snapshot(4, 23, 4, None)

FAULTLESS: dict[str, Event] = {
    "run": Run(seed=1, grace=20, wall_minus_monotonic=0, clock_error=0),
    "created": Created("t", "u", 0, 0.5),
    "a": Write("t", "a", "w:1", "good", [SentRow(0, 10), SentRow(0, 11), SentRow(1, 12)]),
    "b": Write("t", "b", "s:1", "good", [SentRow(0, 20)], "s", 1),
    "c": Write("t", "c", "s:2", "good", [SentRow(0, 30)], "s", 2),
    "reused": Write("t", "reused", "w:1", "reused", [SentRow(0, 50)]),
    "bad": Write("t", "bad", "w:2", "bad", [SentRow(0, 60)], culprit="km"),
    "forbidden": Write("t", "forbidden", "w:3", "forbidden", [SentRow(0, 70)]),
    "try_a": ack("a", 1, Part(0, 1, 2, False, 0), Part(1, 1, 1, False, 0)),
    "try_b": ack("b", 3, Part(0, 1, 1, False, 2)),
    "try_c": ack("c", 3.1, Part(0, 2, 1, False, 3)),
    "retry_b": ack("b", 6, Part(0, 2, 1, True)),
    "try_reused": refusal("reused", 4, "id_reused"),
    "try_bad": refusal("bad", 4, "invalid", "row 0, column km: not a number"),
    "try_forbidden": refusal("forbidden", 4, "forbidden"),
    "delivery": Delivery("a", 1, 1.5),
    "question": Question("a", 0, 4, True),
    "owner": Owner("u", 0, 1, "n"),
    "f1": File("f1", [A0, A1, A2]),
    "f2": File("f2", [B, C]),
    "parts": File("parts", [P0, P1]),
    "merged": File("merged", [A2, C, B, A1, A0]),
    "entry": Entry("f2", 2, (0,), (("offset", 2, 3), ("tag", "b", "c"))),
    "metadata": MetadataFile("m", "version 1", "version 1"),
    "v1": Version("u", 1, ["f1"], {"firth.offsets": "2,1", "firth.complete-through-ms": "2000"}),
    "v2": Version("u", 2, ["f1", "f2"], cut(3200)),
    "v3": Version("u", 3, ["f1", "f2", "parts"], cut(7000)),
    "v4": Version("u", 4, ["merged", "parts"], cut(7000)),
    "thinned": Lineage("u", [FIRST, JOINED, LAST], {"main": 4}, {"billing": 1}),
    "expired": Lineage("u", [ROOT, replace(LAST, parent=10)], {"main": 4}, {}),
    "first": Appended("l1", ["f1"]),
    "joined": Appended("joined", ["f2", "parts"]),
    "root": Appended("root", ["f1", "f2", "parts"]),
    "l1": load(2, 1),
    "l2": load(8, 2),
    "l3": load(14, 3),
    "l4": load(20, 4),
    "scan": Scan("u", 2, 5, 83),
    "import": Import("i", "t", 2, creates=False),
    "p0": Attempt("i", 0, "p0", [SentRow(None, 40)]),
    "p1": Attempt("i", 1, "p1", [SentRow(None, 40)]),
    "loser": Attempt("i", 1, "loser", [SentRow(None, 40)]),
    "report_p0": call("report", 5, {"accepted": True}, tag="p0"),
    "early_commit": call("commit", 6, {}, 409),
    "report_p1": call("report", 7, {"accepted": True}, tag="p1"),
    "report_loser": call("report", 7, {"accepted": False}, tag="loser"),
    "commit": call("commit", 9, COMMITTED),
    "abort": call("abort", 11, {}, 409),
}

EARLIER_TABLE: dict[str, Event | None] = {
    "x": Created("t", "old", -4, -3),
    "y": Dropped("old", -2, -1),
}


def edit(name: str, **fields: Any) -> dict[str, Event | None]:
    return {name: replace(FAULTLESS[name], **fields)}


def last_version_adds(row: Row) -> dict[str, Event | None]:
    return edit("merged", rows=[A0, A1, A2, B, C, row])


NO_C = edit("f2", rows=[B]) | edit("merged", rows=[A0, A1, A2, B]) | {"scan": None}
NO_C |= {"entry": None}
NO_LINEAGE: dict[str, Event | None] = {"thinned": None, "expired": None}
LATE = {"l2": load(8, 1), "l3": load(14, 1)}
Changes = dict[str, Any]

E = Row("e", 0, 80, None, None)
APPEND = EngineCommit("u", "append", "e", [SentRow(0, 80)], 4, 19, "committed")
DELETE = EngineCommit("u", "delete", "c", [SentRow(0, 30)], 4, 19, "committed")
APPENDED = last_version_adds(E) | NO_LINEAGE | {"engine": APPEND}
DELETED = edit("merged", rows=[A0, A1, A2, B]) | {"engine": DELETE}
MASKED = edit("v4", files=["merged", "parts", "mask"]) | {
    "engine": DELETE,
    "mask": DeleteFile("mask", [("merged", 1)]),
}
WITHOUT_C = edit("merged", rows=[A0, A1, A2, B])
OLD_FILE: Changes = edit("v4", files=["f1", "f2", "parts"]) | {
    "ends_b": Lifetimes("b", [10]),
    "ends_c": Lifetimes("c", [11]),
    **{f"at {at}": load(at, 4) for at in range(24, 73, 8)},
}
STALE_ACK: Changes = {
    "d": Write("t", "d", "w:4", "good", [SentRow(0, 90)]),
    "try_d": ack("d", 19, Part(0, 2, 1, False, 3)),
}

PLANTED: list[tuple[str, str, Changes]] = [
    ("P1", "a write was invisible for over 10 s", LATE),
    ("P1", "no node would load a table", {"l2": None}),
    ("P2", "an acknowledged write is lost", NO_C),
    ("P2", "a write is doubled", last_version_adds(B._replace(offset=4))),
    ("P2", "an ID added rows twice", last_version_adds(Row("reused", 0, 50, 0, 4))),
    ("P2", "a row that nobody sent", last_version_adds(Row("stranger", 0, 0, 0, 4))),
    ("P2", "a row is altered or in the wrong bucket", edit("f2", rows=[B._replace(digest=1), C])),
    ("P2", "a row is altered or in the wrong bucket", edit("f2", rows=[B, C._replace(bucket=1)])),
    ("P2", "a share was acknowledged as new twice", {"x": ack("b", 7, Part(0, 1, 1, False, 2))}),
    ("P2", "an acknowledgement names other buckets or rows", edit("try_a", parts=())),
    ("P3", "an acknowledged offset is wrong", edit("retry_b", parts=(Part(0, 2, 1, True, 3),))),
    ("P3", "a first acknowledgement has no offset", edit("try_b", parts=(Part(0, 1, 1, False),))),
    ("P3", "a later write is ahead of an earlier one", edit("try_a", sent=5, answered=6)),
    ("P3", "a stream's order is broken", edit("b", seq=3)),
    ("P3", "a client completed a bucket's writes out of order", {"x": Passed("c", ["b"])}),
    ("P3", "an answer is out of turn", edit("try_b", echoed_id="s:2")),
    (
        "P3",
        "a share's rows are out of order",
        edit("f1", rows=[A0._replace(offset=1), A1._replace(offset=0), A2]),
    ),
    ("P4", "a part is missing or doubled", edit("parts", rows=[P0])),
    ("P4", "a part is missing or doubled", edit("parts", rows=[P0, P1, LOSER])),
    ("P4", "a part is not there exactly once", edit("parts", rows=[P0, P1, P1])),
    ("P4", "an accepted attempt is not the one in the table", edit("parts", rows=[P0, LOSER])),
    (
        "P4",
        "the rows did not all come in the commit's version",
        edit("parts", rows=[P0]) | last_version_adds(P1),
    ),
    ("P4", "two attempts at a part were accepted", edit("report_loser", body={"accepted": True})),
    ("P4", "an import has two outcomes", {"abort": call("abort", 9, {"state": "aborted"})}),
    ("P4", "an import that was not committed is visible", {"commit": None}),
    ("P4", "an import opened again", {"x": call("plan", 12, {"state": "open", "missing": []})}),
    (
        "P4",
        "an accepted part is missing again",
        {"x": call("plan", 6, {"state": "open", "missing": [0, 1]})},
    ),
    ("P4", "an import closed unasked", {"x": call("status", 1, COMMITTED)}),
    ("P4", "a call succeeded without its effect", {"abort": call("abort", 11, COMMITTED)}),
    ("P4", "a conflict has no cause", {"x": call("commit", 8, {}, 409)}),
    ("P4", "a sound call was refused", {"x": call("status", 8, {}, 404)}),
    ("P4", "the status has the wrong number of rows", edit("commit", body=COMMITTED | {"rows": 3})),
    ("P4", "a load lacks a committed import", {"l3": load(10, 2)}),
    ("P4", "a load lacks a committed import", edit("import", creates=True)),
    ("P5", "a version went backward", {"x": load(21, 3)}),
    ("P5", "a table vanished", {"x": Load("t", "n", 21, 22, None)}),
    ("P5", "one number names two versions", {"x": replace(load(21, 4), snapshot=99)}),
    ("P5", "a row left the table", edit("merged", rows=[A0, A1, A2, B])),
    ("P5", "offsets have a gap or a repeat", edit("f2", rows=[B, C._replace(offset=4)])),
    ("P5", "offsets have a gap or a repeat", edit("v4", files=["merged", "parts", "f2"])),
    (
        "P5",
        "a version has part of a share",
        edit("f1", rows=[A0, A2]) | edit("f2", rows=[A1, B, C]),
    ),
    ("P5", "a scan differs from its version", edit("scan", digest=84)),
    ("P5", "a cut holds a write that was sent after it", edit("v2", summary=cut(3050))),
    ("P5", "a cut holds a write that was sent after it", edit("v4", summary=cut(3050))),
    ("P5", "a version's files changed", {"x": Version("u", 4, ["f1", "f2", "parts"], cut(7000))}),
    ("P5", "a version says that it is no cut", edit("v2", summary=cut(3200, "false"))),
    ("P5", "a cut holds a write that was sent after it", edit("v2", summary=cut(2000, "false"))),
    ("P5", "a version names no time", edit("v3", summary={})),
    ("R2", "firth.complete-through-ms is too late", edit("v1", summary=cut(3550))),
    ("R4", "an incremental read comes up short", edit("joined", files=["parts"])),
    ("R4", "an incremental read comes up short", edit("root", files=["f2", "parts"])),
    ("R4", "an incremental read comes up short", edit("expired", snapshots=[LAST])),
    (
        "R4",
        "an incremental read comes up short",
        edit("thinned", snapshots=[FIRST, replace(LAST, parent=1)]),
    ),
    ("R4", "an incremental read gives a row twice", edit("joined", files=["merged", "parts"])),
    ("R4", "an incremental read gives a row twice", edit("root", files=["merged", "f2", "parts"])),
    ("R4", "a tag cannot start an incremental read", edit("thinned", snapshots=[FIRST, LAST])),
    (
        "R4",
        "a retained snapshot is nobody's ancestor",
        edit("thinned", snapshots=[FIRST, LAST], tags={}),
    ),
    (
        "W2",
        "other rows under a used ID are not refused",
        {"x": ack("reused", 86_400, Part(0, 1, 2, True), Part(1, 1, 1, True))},
    ),
    ("P6", "a write waited over 15 s", edit("delivery", ended=16.1)),
    ("P6", "an epoch has two owners", {"x": Owner("u", 0, 1, "other")}),
    ("P6", "an old owner accepted after its heir", edit("try_b", parts=(Part(0, 3, 1, False, 2),))),
    ("W1", "a bad write is not refused by row and column", edit("try_bad", message="row 0: no")),
    ("W1", "a bad write is in the table", last_version_adds(Row("bad", 0, 60, 0, 4))),
    (
        "W2",
        "other rows under a used ID are not refused",
        edit("try_reused", outcome="ack", code=""),
    ),
    (
        "W2",
        "other rows under a used ID are not refused after a handoff",
        {"try_reused": ack("reused", 4, Part(0, 2, 1, True))},
    ),
    ("W3", "a good write is refused", {"x": refusal("a", 9, "id_reused")}),
    ("W3", "a good write is refused", {"x": refusal("a", 9, "not_found")}),
    ("W4", "an acknowledged write is said to be absent", edit("question", written=False)),
    ("W4", "an absent write is said to be written", edit("question", tag="bad")),
    ("R1", "firth.offsets differs from the rows", edit("v2", summary={"firth.offsets": "3,1"})),
    (
        "R2",
        "firth.complete-through-ms is too late",
        edit("v1", summary={"firth.complete-through-ms": "3550"}),
    ),
    ("R3", "a version's file was gone within the grace", {"x": Unreadable("u", 1, 2, 21, "")}),
    ("D1", "a dropped table acknowledged a write", {"x": Dropped("u", 5, 5.5)}),
    ("P5", "offsets have a gap or a repeat", EARLIER_TABLE),
    ("D1", "a dropped table was loaded", {"x": Dropped("u", 18, 19)}),
    ("D1", "a row that was not sent to this table", edit("created", sent=2, answered=2)),
    ("S1", "a wrong token is not refused", edit("try_forbidden", outcome="ack", code="")),
    ("S1", "a forbidden write is in the table", last_version_adds(Row("forbidden", 0, 70, 0, 4))),
    ("catalog", "a load names no metadata file of its version", edit("metadata", stored="other")),
    ("catalog", "a manifest miscounts a file's rows", edit("entry", rows=3)),
    ("catalog", "a row is in the wrong partition", edit("entry", partition=(None,))),
    ("catalog", "a row is outside its file's bounds", edit("entry", bounds=(("offset", 2, 2),))),
    ("catalog", "an engine's commit is not in its version", {"engine": APPEND}),
    ("catalog", "an engine's commit is not in its version", {"engine": DELETE}),
    ("catalog", "a load lacks an engine's commit", APPENDED | {"x": load(19.2, 3)}),
    (
        "catalog",
        "a refused commit took effect",
        DELETED | {"engine": replace(DELETE, outcome="refused")},
    ),
    (
        "catalog",
        "an engine's rows are not there exactly once",
        APPENDED | edit("parts", rows=[P0, P1, E]),
    ),
    ("P2", "a write is doubled", DELETED | {"x": Version("u", 5, ["f1", "f2", "parts"], {})}),
    ("P5", "a row left the table", DELETED | edit("merged", rows=[A0, A1, A2])),
    ("P6", "a write waited over 15 s", edit("delivery", ended=20) | {"x": Flood("other", 0, 20)}),
    ("P1", "a write was invisible for over 10 s", {**LATE, "x": Flood("t", 0, 20)}),
    ("P2", "an acknowledged write is lost", {**STALE_ACK, "x": Dropped("u", 30, 31)}),
    (
        "W1",
        "a bad write is not refused by row and column",
        edit("try_bad", message="row 10, column km: not a number"),
    ),
    (
        "P4",
        "a report of a bad file was not refused",
        {"x": call("bad-report", 4, {"accepted": False}, tag="loser")},
    ),
    ("P2", "a write is doubled", MASKED | {"x": Version("u", 5, ["merged", "parts"], {})}),
    (
        "P2",
        "a write is doubled",
        MASKED | {"x": Version("u", 5, ["f1", "f2", "parts", "mask"], {})},
    ),
    ("P5", "a row left the table", MASKED | {"mask": DeleteFile("mask", [("merged", 2)])}),
    ("upkeep", "retention dropped a row that was not old", WITHOUT_C | {"x": Lifetimes("c", [21])}),
    (
        "upkeep",
        "retention dropped a row that was not old",
        WITHOUT_C | {"x": Lifetimes("c", [None])},
    ),
    ("upkeep", "retention left a file of old rows", OLD_FILE),
    (
        "P2",
        "a write is doubled",
        WITHOUT_C
        | {"ends": Lifetimes("c", [20]), "again": File("again", [C._replace(offset=4)])}
        | {"x": Version("u", 5, ["merged", "parts", "again"], {})},
    ),
    ("run", "a client failed", {"x": Crash("a client", "")}),
]

ALLOWED: dict[str, Changes] = {
    "nothing amiss": {},
    "overlapping loads in any order": {"x": Load("t", "n", 19, 25, "u", 3, 3)},
    "a write that passes one for another bucket": {
        "d": Write("t", "d", "s:0", "good", [SentRow(1, 90)], "s", 0),
        "x": Passed("c", ["d"]),
    },
    "a later write within the clocks' error": edit("v2", summary=cut(3050))
    | edit("run", clock_error=0.1),
    "a version under a second manifest list": {"x": FAULTLESS["v4"]},
    "a version that was not read": {"v2": None, "scan": None},
    "a file gone after the grace": {"x": Unreadable("u", 1, 2, 23, "")},
    "an unanswered write that is absent": NO_C | edit("try_c", outcome="silent", parts=()),
    "an engine's append": APPENDED,
    "an engine's delete": DELETED,
    "a delete file": MASKED,
    "a row that aged out": WITHOUT_C | {"x": Lifetimes("c", [20])},
    "an old row in a file with a null": OLD_FILE | {"ends_c": Lifetimes("c", [None])},
    "a bad file that is refused": {"x": call("bad-report", 4, {}, 400, tag="loser")},
    "a drop that takes the newest write": STALE_ACK
    | {"try_d": ack("d", 19, Part(0, 2, 1, False, 4)), "x": Dropped("u", 30, 31)},
    "a commit with no answer": APPENDED | {"engine": replace(APPEND, outcome="unknown")},
    "a long wait in a flood": edit("delivery", ended=20) | {"x": Flood("t", 0, 20)},
    "a long wait in an outage": edit("delivery", ended=20) | {"x": Fault("kill", [], 2, 9, True)},
}


def broken(changes: Changes) -> set[tuple[str, str]]:
    events = [event for event in (FAULTLESS | changes).values() if event]
    return {(each.promise, each.kind) for each in judge(Record(events)).violations}


@pytest.mark.parametrize(("promise", "kind", "changes"), PLANTED, ids=[x[1] for x in PLANTED])
def test_a_planted_violation_is_named(promise: str, kind: str, changes: Changes) -> None:
    assert (promise, kind) in broken(changes)


@pytest.mark.parametrize("case", ALLOWED)
def test_what_the_promises_allow_passes(case: str) -> None:
    assert broken(ALLOWED[case]) == set()


def test_only_an_outage_stops_the_clock() -> None:
    late = "P1", "a write was invisible for over 10 s"
    assert late in broken({**LATE, "x": Fault("pause", [], 4, 9, outage=False)})
    assert late not in broken({**LATE, "x": Fault("kill", [], 4, 9, outage=True)})


def test_each_cut_has_its_own_figures_and_must_have_held_something_back() -> None:
    cuts: Changes = {
        "split": Fault("split", ["a|b"], 2, 15),
        "held": Cut(2, held=7),
        "pair": Fault("pair", ["c|d"], 18, 19),
        "idle": Cut(18, held=0),
    }
    events = FAULTLESS | LATE | edit("delivery", ended=17) | cuts
    verdict = judge(Record(event for event in events.values() if event))
    assert [(x.invisible, x.waits) for x in verdict.faults] == [(10.5, {"HTTP": 16}), (0, {})]
    assert "sends held back by pair" in verdict.never_reached
    assert "sends held back by split" not in verdict.never_reached


def test_a_status_means_one_outcome() -> None:
    outcomes = [outcome_of(status) for status in (200, 400, 429, 500, 503)]
    assert outcomes == ["ack", "refused", "retry", None, "retry"]


def test_reported_faults_are_put_on_the_records_clock(tmp_path: Path) -> None:
    file, run = tmp_path / "faults", Run(1, 20, wall_minus_monotonic=1000, clock_error=0)
    file.write_text('{"kind": "k", "victims": ["a"], "began": 1004, "ended": 1009, "outage": true}')
    assert reported_faults(file, run) == [Fault("k", ["a"], 4, 9, outage=True)]


def test_a_record_survives_its_files(tmp_path: Path) -> None:
    recorder = Recorder(tmp_path)
    for event in FAULTLESS.values():
        recorder.add(event)
    record = Record.read(tmp_path)
    assert all(event in record.all(type(event)) for event in FAULTLESS.values())

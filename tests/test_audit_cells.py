"""Plants violations in the record of latest rows, an erasure and a rename."""

from dataclasses import replace

import pytest

from audit.checks.verdict import judge
from audit.record import (
    Created,
    Erasing,
    Erasure,
    Event,
    File,
    Latest,
    Lineage,
    Load,
    Naming,
    Part,
    Ranked,
    Record,
    Resolved,
    Row,
    Run,
    SentRow,
    Snapshot,
    Try,
    Version,
    Write,
)

HIGH, TIED, LOW, NULL, GUEST = ROWS = [Row("a", n, 10 + n, 0, n) for n in range(5)]
RANKS: list[tuple[str, int | None]] = [("r", 7), ("r", 7), ("r", 6), ("s", None), ("guest", 1)]
CUT = {"firth.complete-through-ms": "2000"}
SNAPSHOTS = [Snapshot(11, None, 1, "unread"), Snapshot(12, 11, 2, None)]
BEFORE, AFTER = Latest("t", 3, 3.5, 11, [TIED, GUEST]), Latest("t", 10, 10.5, 12, [TIED])
ERASED = Erasing("guest", "erased", 9)


def found(name: str, at: float, meaning: str | None, seconds: float = 0.5) -> Resolved:
    return Resolved(name, "n", at, at + seconds, meaning)


FAULTLESS: dict[str, Event] = {
    "run": Run(seed=1, grace=20, wall_minus_monotonic=0, clock_error=0, cells=True),
    "created": Created("t", "u", 0, 0.5, (1,)),
    "write": Write("t", "a", "w:1", "good", [SentRow(0, row.digest) for row in ROWS]),
    "try": Try("a", "n", 1, 1.5, "ack", (Part(0, 1, 5, False, 0),)),
    "file": File("f", ROWS),
    "ranks": Ranked("f", RANKS),
    "copy": File("copy", ROWS[:4]),
    "v1": Version("u", 1, ["f"], CUT),
    "v2": Version("u", 2, ["copy"], CUT),
    "lineage": Lineage("u", SNAPSHOTS, {"main": 12}, {}),
    "l1": Load("t", "n", 2, 2.5, "u", 1, 11),
    "l2": Load("t", "n", 7, 7.5, "u", 2, 12),
    "before": BEFORE,
    "after": AFTER,
    "erasure": Erasure("t", "guest", 4),
    "expiring": Erasing("guest", "expiring", 6),
    "erased": ERASED,
    "imported": Naming({"night": "new", "current": "old"}, 1, 2),
    "renamed": Naming({"night": None, "current": "new"}, 10, 20),
    "early": found("current", 11, "old"),
    "slow": found("night", 11, "new", seconds=30),
    "first": found("current", 13, "new"),
    "second": found("night", 15, None),
}
DIFFERENT = "latest rows differ from their version"
IN_PART = "a change of names was seen in part"
WRONG_NAME = "a name has a meaning that it should not have"
PLANTED: list[tuple[str, dict[str, Event]]] = [
    (DIFFERENT, {"after": replace(AFTER, rows=[HIGH])}),
    (DIFFERENT, {"after": replace(AFTER, rows=[LOW])}),
    (DIFFERENT, {"after": replace(AFTER, rows=[])}),
    (DIFFERENT, {"after": replace(AFTER, rows=[TIED, TIED])}),
    (DIFFERENT, {"after": replace(AFTER, rows=[TIED, NULL])}),
    (DIFFERENT, {"after": replace(AFTER, rows=[TIED._replace(digest=0)])}),
    ("latest rows name no version", {"after": replace(AFTER, snapshot=13)}),
    ("latest rows went backward", {"again": replace(BEFORE, sent=11, answered=12)}),
    ("an erased row is among the latest rows", {"after": replace(BEFORE, sent=10, answered=11)}),
    ("a query got an erased row", {"copy": File("copy", ROWS)}),
    ("a query got an erased row", {"l2": Load("t", "n", 7, 7.5, "u", 1, 11)}),
    ("a row left the table", {"copy": File("copy", ROWS[:3])}),
    ("a row left the table", {"erasure": Erasure("t", "another", 4)}),
    ("a row left the table before its erasure", {"erasure": Erasure("t", "guest", 8)}),
    ("an erased robot has left traces", {"erased": replace(ERASED, traces=("f",))}),
    (IN_PART, {"second": found("night", 15, "new")}),
    (IN_PART, {"first": found("night", 13, None), "second": found("current", 15, "old")}),
    (WRONG_NAME, {"first": found("current", 13, None)}),
    (WRONG_NAME, {"early": found("current", 5, "new")}),
    (WRONG_NAME, {"late": found("night", 21, "new")}),
]


def kinds(changes: dict[str, Event]) -> set[str]:
    return {each.kind for each in judge(Record((FAULTLESS | changes).values())).violations}


def test_a_faultless_record_passes() -> None:
    assert not kinds({})


def test_rows_that_were_acknowledged_after_the_request_may_stay() -> None:
    stays: dict[str, Event] = {"erasure": Erasure("t", "guest", 1), "copy": File("copy", ROWS)}
    stays["after"] = replace(AFTER, rows=[TIED, GUEST])
    stays["erased"] = replace(ERASED, traces=("copy",))
    assert not kinds(stays)


@pytest.mark.parametrize(("kind", "changes"), PLANTED)
def test_a_planted_violation_is_named(kind: str, changes: dict[str, Event]) -> None:
    assert kind in kinds(changes)

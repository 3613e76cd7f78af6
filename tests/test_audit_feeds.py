"""Plants violations in the record of a producer, a follower and a group."""

from dataclasses import replace

import pytest

from audit.checks.verdict import judge
from audit.record import (
    Consumed,
    Created,
    Event,
    File,
    Following,
    OffsetCommit,
    OffsetFetch,
    Page,
    Produced,
    Record,
    Reported,
    Round,
    Row,
    Run,
    Version,
)

A, B = Row("a", 0, 10, 0, 0), Row("b", 0, 20, 0, 1)
FOLLOWED = Page("t", "follower", 0, [A, B], 3, start=0)
RESUMED = Page("t", "group", 0, [B], 7, start=None, assigned=6)
FETCH = OffsetFetch("t", "group", 0, 1, 5.5, 6)
FAULTLESS: dict[str, Event] = {
    "run": Run(seed=1, grace=20, wall_minus_monotonic=0, clock_error=0, feeds=True),
    "created": Created("t", "u", 0, 0.5, (1,)),
    "a": Produced("t", "a", "p", 10, 1),
    "b": Produced("t", "b", "p", 20, 1.5),
    "report_a": Reported("a", 2, 0, 0),
    "report_b": Reported("b", 2, 0, 1),
    "file": File("f", [A, B]),
    "version": Version("u", 1, ["f"], {}),
    "follower": Following("t", "follower"),
    "followed": FOLLOWED,
    "group": Following("t", "group"),
    "began": Page("t", "group", 0, [A], 3, start=None, assigned=1),
    "commit": OffsetCommit("t", "group", 0, 1, 4, 5),
    "fetch": FETCH,
    "resumed": RESUMED,
    "round": Round({0: 7, 1: 8, 2: 7, 3: 9}, erased=9, expired=True, readers=["member"]),
    "consumed": Consumed("member", [1, 0, 2, 0]),
}
STRAY = "a reader got a row that the table does not have at that offset"
DISORDER = "a reader's offsets skip, repeat or go back"
STALE = "a committed offset is lost or read stale"
PLANTED: list[tuple[str, dict[str, Event]]] = [
    ("a member missed rows as its table changed", {"consumed": Consumed("member", [1, 2])}),
    ("a member got a key's rows out of order", {"consumed": Consumed("member", [2, 1, 0])}),
    ("a delivered record is lost", {"file": File("f", [A])}),
    ("a record is doubled", {"file": File("f", [A, B, A._replace(offset=2)])}),
    ("a record is altered", {"b": Produced("t", "b", "p", 21, 1.5)}),
    ("a good record failed", {"report_b": Reported("b", 2, 0, None, "timed out")}),
    ("a good record failed", {"c": Produced("t", "c", "p", 30, 1.7)}),
    ("a record's offset is not its row's", {"report_b": Reported("b", 2, 0, 0)}),
    ("a producer's order is broken", {"a": Produced("t", "a", "p", 10, 1.6)}),
    (STRAY, {"followed": replace(FOLLOWED, rows=[A, B, Row("aborted", 0, 30, 0, 2)])}),
    (STRAY, {"followed": replace(FOLLOWED, rows=[B._replace(offset=0), A._replace(offset=1)])}),
    (DISORDER, {"followed": replace(FOLLOWED, rows=[B, A])}),
    (DISORDER, {"again": replace(FOLLOWED, rows=[B], start=2)}),
    (DISORDER, {"followed": replace(FOLLOWED, rows=[B])}),
    ("a reader never got a row", {"followed": replace(FOLLOWED, rows=[A])}),
    (STALE, {"fetch": replace(FETCH, offset=None)}),
    (STALE, {"resumed": replace(RESUMED, rows=[A, B])}),
    ("a group is ahead of all its commits", {"fetch": replace(FETCH, offset=2)}),
]


def kinds(changes: dict[str, Event]) -> set[str]:
    return {each.kind for each in judge(Record((FAULTLESS | changes).values())).violations}


def test_a_faultless_record_passes() -> None:
    assert not kinds({})


def test_rows_may_come_again_after_a_commit_that_failed() -> None:
    failed = OffsetCommit("t", "group", 0, 1, 4, None)
    assert not kinds({"commit": failed, "resumed": replace(RESUMED, rows=[A, B])})


@pytest.mark.parametrize(("kind", "changes"), PLANTED)
def test_a_planted_violation_is_named(kind: str, changes: dict[str, Event]) -> None:
    assert kind in kinds(changes)

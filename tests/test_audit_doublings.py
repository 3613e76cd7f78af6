"""Plants violations in the record of a table whose one bucket is doubled."""

from dataclasses import replace

import pytest

from audit.checks.verdict import judge
from audit.record import (
    Created,
    Doubled,
    Event,
    File,
    Part,
    Record,
    Row,
    Run,
    SentRow,
    Try,
    Version,
    Write,
)


def ack(tag: str, at: float, *parts: Part) -> Try:
    return Try(tag, "n", at, at + 0.5, "ack", parts)


def version(number: int, offsets: str, *files: str) -> Version:
    through = "1200" if number == 1 else "4200"
    summary = {"firth.offsets": offsets, "firth.complete-through-ms": through, "firth.cut": "true"}
    return Version("u", number, list(files), summary)


OLD = Write("t", "old", "s:1", "good", [SentRow(0, 10), SentRow(1, 11)], "s", 1)
NEW = Row("new", 0, 20, 1, 2)
FAULTLESS: dict[str, Event] = {
    "run": Run(seed=1, grace=20, wall_minus_monotonic=0, clock_error=0),
    "created": Created("t", "u", 0, 0.5, (1, 2)),
    "old": OLD,
    "new": Write("t", "new", "s:2", "good", [SentRow(1, 20)], "s", 2),
    "reused": Write("t", "reused", "s:1", "reused", [SentRow(1, 30)]),
    "try_old": ack("old", 1, Part(0, 1, 2, False, 0)),
    "doubled": Doubled("t", 2, 2, 3),
    "try_new": ack("new", 4, Part(1, 1, 1, False, 2)),
    "whole_repeat": ack("old", 5, Part(0, 2, 2, True)),
    "parted_repeat": ack("old", 6, Part(0, 2, 1, True), Part(1, 1, 1, True)),
    "try_reused": Try("reused", "n", 7, 7.5, "refused", (), "id_reused"),
    "f1": File("f1", [Row("old", 0, 10, 0, 0), Row("old", 1, 11, 0, 1)]),
    "f2": File("f2", [NEW]),
    "v1": version(1, "2", "f1"),
    "v2": version(2, "2,3", "f1", "f2"),
}


def upper_half_adds(row: Row) -> dict[str, Event]:
    return {"f2": File("f2", [NEW, row]), "v2": version(2, "2,4", "f1", "f2")}


UNSPLIT = {"f2": File("f2", [NEW._replace(bucket=0)])}
PLANTED: list[tuple[str, dict[str, Event]]] = [
    ("a write is doubled", upper_half_adds(Row("old", 1, 11, 1, 3))),
    ("an ID added rows twice", upper_half_adds(Row("reused", 0, 30, 1, 3))),
    ("a share was acknowledged as new twice", {"x": ack("old", 8, Part(1, 1, 1, False, 1))}),
    ("an acknowledgement names other buckets or rows", {"x": ack("old", 8, Part(0, 2, 1, True))}),
    ("an acknowledged bucket is wrong", {"try_new": ack("new", 4, Part(0, 2, 1, False, 2))}),
    ("other rows under a used ID are not refused", {"x": ack("reused", 8, Part(0, 1, 1, True))}),
    ("offsets have a gap or a repeat", {"f2": File("f2", [NEW._replace(offset=0)])}),
    ("a stream's order is broken", {"old": replace(OLD, seq=3)}),
    ("a row is altered or in the wrong bucket", {**UNSPLIT}),
    ("a doubling did not take effect", {**UNSPLIT, "v2": version(2, "3", "f1", "f2")}),
    ("firth.offsets has lost buckets", {"v3": version(3, "2", "f1", "f2")}),
]


def broken(changes: dict[str, Event]) -> list[str]:
    return [each.kind for each in judge(Record((FAULTLESS | changes).values())).violations]


def test_a_repeat_may_name_the_buckets_of_either_time() -> None:
    assert broken({}) == []


@pytest.mark.parametrize(("kind", "changes"), PLANTED, ids=[kind for kind, _ in PLANTED])
def test_a_planted_violation_is_named(kind: str, changes: dict[str, Event]) -> None:
    assert any(each.startswith(kind) for each in broken(changes))

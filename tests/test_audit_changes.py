"""Plants violations in the records of tables that are changed, dropped and damaged."""

from dataclasses import replace
from typing import Any

import pytest

from audit.checks.verdict import judge
from audit.definition import Definition, single
from audit.record import (
    Cell,
    Created,
    Damage,
    Defined,
    Delivery,
    Dropped,
    Entry,
    Event,
    File,
    Left,
    Load,
    Part,
    Probe,
    Record,
    Row,
    Run,
    SentRow,
    Try,
    Unreadable,
    Valued,
    Version,
    Write,
)
from test_audit_doublings import ack, version

Changes = dict[str, Any]


def defined(step: str, at: float, narrow: set[int], **columns: int) -> Defined:
    return Defined("t", step, Definition(columns, columns, frozenset(narrow)), at, at + 0.5)


def refusal(tag: str, at: float) -> Try:
    return Try(tag, "n", at, at + 0.5, "refused", (), "invalid")


def load(at: float, number: int) -> Load:
    return Load("t", "n", at, at + 0.5, "u", number, number)


FAULTLESS: dict[str, Event] = {
    "run": Run(seed=1, grace=20, wall_minus_monotonic=0, clock_error=0, changes=True),
    "created": Created("t", "u", 0, 0.5),
    "first": defined("create", 0, {1, 2}, fa=1, na=2),
    "old": Write("t", "old", "1", "good", [SentRow(0, 10)] * 2),
    "old_values": Valued("old", {"fa": 0.1, "na": 7}, arrow=False),
    "try_old": ack("old", 1, Part(0, 1, 2, False, 0)),
    "drop": defined("drop na", 2, {1}, fa=1),
    "stale": Write("t", "stale", "2", "good", [SentRow(0, 20)]),
    "stale_values": Valued("stale", {"na": 8}, arrow=False),
    "try_stale": refusal("stale", 2.6),
    "repeat": ack("old", 2.6, Part(0, 1, 2, True)),
    "add": defined("add na", 3.2, {3}, fa=1, na=3),
    "new": Write("t", "new", "3", "good", [SentRow(0, 30)]),
    "new_values": Valued("new", {"fa": 0.1, "na": 9}, arrow=False),
    "try_new": ack("new", 4, Part(0, 1, 1, False, 2)),
    "f1": File("f1", [Row("old", 0, 10, 0, 0), Row("old", 1, 10, 0, 1)]),
    "f2": File("f2", [Row("new", 0, 30, 0, 2)]),
    "entry": Entry("f1", 2, (0,), (), "truncate[2]"),
    "v1": version(1, "2", "f1"),
    "v2": version(2, "3", "f1", "f2"),
    "old_fa": Cell("old", 1, single(0.1)),
    "old_na": Cell("old", 3, None),
    "new_fa": Cell("new", 1, 0.1),
    "new_na": Cell("new", 3, 9),
    "l1": load(5, 2),
    "damage": Damage("t", "head", "altered", True, 6, 7, 29, 30, untouched=True),
    "probe": Probe("head", "n", 8, 8.5, 503, named=True),
    "told_to_retry": Try("new", "n", 9, 9.5, "retry"),
    "waited": Delivery("new", 9, 31),
    "l2": load(31, 2),
    "dropped": Dropped("u", 40, 41, purged=False),
    "left": Left("u", 2),
}


def edit(name: str, **fields: Any) -> Changes:
    return {name: replace(FAULTLESS[name], **fields)}


LAST: Changes = {
    "last": Write("t", "last", "4", "good", [SentRow(0, 40)]),
    "try_last": ack("last", 39, Part(0, 1, 1, False, 3)),
}
TAKEN_IN_DAMAGE: Changes = LAST | {
    "try_last": ack("last", 10, Part(0, 1, 1, False, 3)),
    "f3": File("f3", [Row("last", 0, 40, 0, 3)]),
    "v3": Version("u", 3, ["f1", "f2", "f3"], {"firth.complete-through-ms": "11000"}),
}
PLANTED: list[tuple[str, Changes]] = [
    ("a value is not in its column", {"old_na": Cell("old", 3, 7)}),
    ("a value is not in its column", {"new_na": Cell("new", 3, None)}),
    ("a value is not in its column", {"new_fa": Cell("new", 1, single(0.1))}),
    ("a value is not in its column", {"later": Cell("old", 1, 0.1)}),
    ("a write that does not fit is taken", edit("new_values", values={"nb": 9})),
    ("a write that does not fit is taken", edit("new_values", values={"na": 2**31})),
    ("a refused write is in the table", {"x": Cell("stale", 3, 8)}),
    ("a write that fits is refused", {"try_stale": refusal("stale", 4)}),
    ("a repeat is refused after a change", {"repeat": refusal("old", 2.6)}),
    ("a row is in the wrong partition", edit("entry", partition=(2,))),
    ("a row is in the wrong partition", edit("entry", transform="identity")),
    ("an acknowledged write is lost", LAST),
    ("a drop left no file of the last version", {"left": Left("u", 1)}),
    ("a drop without a purge lost a file", {"x": Unreadable("u", 2, 42, 99, "f2")}),
    ("a damaged object was replaced", edit("damage", untouched=False)),
    ("a load passes over a damaged head", edit("probe", status=200, named=False)),
    ("a load passes over a damaged head", edit("probe", status=404, named=False)),
    ("a node that has found damage takes a write", TAKEN_IN_DAMAGE),
    ("a write waited over 15 s", edit("waited", ended=46)),
    ("a write waited over 15 s", edit("damage", table="another") | {"l2": None}),
    ("no node would load a table", edit("damage", table="another") | {"waited": None}),
]
ALLOWED: dict[str, Changes] = {
    "nothing": {},
    "a purge takes the newest rows": LAST | edit("dropped", purged=True) | {"left": None},
    "owners may not know of a change": edit("add", answered=None)
    | {"try_stale": refusal("stale", 4)},
    "a node has not found the damage": TAKEN_IN_DAMAGE | edit("probe", node="another"),
    "a load needs no bucket record": edit("damage", head=False)
    | edit("probe", status=200, named=False),
}


def broken(changes: Changes) -> set[str]:
    events = filter(None, (FAULTLESS | changes).values())
    return {each.kind for each in judge(Record(events)).violations}


@pytest.mark.parametrize("changes", ALLOWED.values(), ids=list(ALLOWED))
def test_what_the_manual_allows_passes(changes: Changes) -> None:
    assert broken(changes) == set()


@pytest.mark.parametrize(("kind", "changes"), PLANTED, ids=[kind for kind, _ in PLANTED])
def test_a_planted_violation_is_named_alone(kind: str, changes: Changes) -> None:
    assert broken(changes) == {kind}

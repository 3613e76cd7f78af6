"""A table's columns change again before a write that the last change turned back has returned."""

import pytest
from pyiceberg.types import LongType

import firth
from dev_cluster import DevCluster
from firth._table import Table

STARVED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Any change turns dicts back, whatever they use"
)
# On a store that takes 200 ms, a change and a try each take 2 to 3 s.
TRIES_IN_15_S = 7


@pytest.mark.parametrize("changes", [2, pytest.param(TRIES_IN_15_S, marks=STARVED)])
def test_a_write_does_not_wait_for_every_change_of_other_columns(
    cluster: DevCluster, table: str, monkeypatch: pytest.MonkeyPatch, changes: int
) -> None:
    cluster.firth("table", "create", table, "robot string", "--key=robot", "--buckets=1")
    live = cluster.catalog().load_table(table)
    added: list[str] = []
    look_up = Table.reload_once

    def add_column() -> None:
        if len(added) < changes:
            added.append(f"c{len(added)}")
            live.update_schema().add_column(added[-1], LongType()).commit()

    def look_up_just_before_a_change(known: Table) -> None:
        look_up(known)
        add_column()

    with firth.Client(cluster.url) as client, client.writer(table) as writer:
        writer.write({"robot": "r1"}).result()
        monkeypatch.setattr(Table, "reload_once", look_up_just_before_a_change)
        add_column()
        writer.write({"robot": "r1"}).result()

    assert len(added) < TRIES_IN_15_S

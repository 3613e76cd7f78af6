"""A table's columns change again before a write that the last change turned back has returned."""

import pytest
from pyiceberg.types import LongType, MapType, StringType

import firth
from dev_cluster import DevCluster
from firth._table import Table

# On a store that takes 200 ms, a change and a try each take 2 to 3 s.
TRIES_IN_15_S = 7


@pytest.mark.parametrize("kind", ["add", "rename", "drop", "widen"])
def test_a_write_does_not_wait_for_every_change_of_other_columns(
    cluster: DevCluster, table: str, monkeypatch: pytest.MonkeyPatch, kind: str
) -> None:
    columns = ", ".join(["robot string", *(f"c{n} int" for n in range(TRIES_IN_15_S))])
    cluster.firth("table", "create", table, columns, "--key=robot", "--buckets=1")
    live = cluster.catalog().load_table(table)
    names: list[str] = []
    look_up = Table.reload_once

    def change() -> None:
        if len(names) < TRIES_IN_15_S:
            names.append(f"c{len(names)}")
            with live.update_schema() as update:
                if kind == "add":
                    update.add_column(f"new_{names[-1]}", LongType())
                elif kind == "rename":
                    update.rename_column(names[-1], f"new_{names[-1]}")
                elif kind == "drop":
                    update.delete_column(names[-1])
                else:
                    update.update_column(names[-1], LongType())

    def look_up_just_before_a_change(known: Table) -> None:
        look_up(known)
        change()

    with firth.Client(cluster.url) as client, client.writer(table) as writer:
        writer.write({"robot": "r1"}).result()
        monkeypatch.setattr(Table, "reload_once", look_up_just_before_a_change)
        change()
        writer.write({"robot": "r1"}).result()

    assert len(names) < TRIES_IN_15_S


def test_dicts_that_still_fit_do_not_overtake_those_that_are_turned_back(
    cluster: DevCluster, table: str
) -> None:
    options = ["--key=robot", "--buckets=1", "--set", "firth.unknown-fields=add"]
    cluster.firth("table", "create", table, "robot string, n long", *options)

    with firth.Client(cluster.url) as client, client.writer(table) as writer:
        writer.write({"robot": "r1", "n": 0}).result()
        by_road = MapType(1, StringType(), 2, LongType())
        cluster.catalog().load_table(table).update_schema().add_column("km", by_road).commit()
        writer.write({"robot": "r1", "n": 1, "km": {"A1": 5}})
        for n in range(2, 10):
            writer.write({"robot": "r1", "n": n})

    assert cluster.read(table, 10).sort_by("_offset")["n"].to_pylist() == list(range(10))

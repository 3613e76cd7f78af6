"""A part that Python's `write` reports is whole, whatever has failed or is repeated."""

import sys
import uuid
from collections.abc import Iterator
from itertools import islice
from typing import Any
from unittest import mock

import pyarrow as pa
import pytest

import firth
from dev_cluster import DevCluster

SCHEMA = pa.schema([("n", pa.int64())])


def rows(*values: int) -> pa.Table:
    return pa.table({"n": values}, SCHEMA)


@pytest.fixture
def job(cluster: DevCluster, table: str) -> Iterator[Any]:
    with firth.Client(cluster.url) as client:
        planned = client.bulk_import(str(uuid.uuid4()))
        planned.plan(table, 1, SCHEMA)
        yield planned


def committed(cluster: DevCluster, table: str, job: Any) -> list[int]:
    job.commit()
    return sorted(cluster.read(table, 0)["n"].to_pylist())


def test_a_repeated_write_leaves_the_first_ones_files(
    cluster: DevCluster, table: str, job: Any
) -> None:
    attempt, store = job.attempt(0), cluster.filesystem()

    def overtaken() -> Iterator[pa.Table]:
        assert job.write(attempt, rows(1, 2), store)
        yield rows(3, 4, 5)

    during = job.write(attempt, overtaken(), store, uncounted=True)
    job.commit()
    after = job.write(attempt, rows(6), store)

    assert committed(cluster, table, job) == [1, 2]
    assert (during, after) == (False, False)


@pytest.mark.parametrize("kind", ["generator", "iterator", "reader", "readers"])
def test_what_a_failed_write_left_of_an_iterator_is_refused(
    cluster: DevCluster, table: str, job: Any, kind: str
) -> None:
    pieces = [rows(1), rows(2)]
    data = {
        "generator": (piece for piece in pieces),
        "iterator": iter(pieces),
        "reader": pa.concat_tables(pieces).to_reader(),
        "readers": [piece.to_reader() for piece in pieces],
    }[kind]
    down = mock.Mock(**{"open_output_stream.side_effect": OSError("the store is down")})
    with pytest.raises(OSError, match="is down"):
        job.write(0, data, down, uncounted=True)

    with pytest.raises(firth.FirthError, match="Give a new one"):
        job.write(0, data, cluster.filesystem(), uncounted=True)

    assert job.write(0, iter(pieces), cluster.filesystem(), uncounted=True)
    assert committed(cluster, table, job) == [1, 2]


class Cursor:
    """It can be read once, and is no iterator."""

    def __init__(self, *values: int) -> None:
        self._left = iter(values)

    def __iter__(self) -> Iterator[pa.Table]:
        return (rows(value) for value in self._left)


@pytest.mark.parametrize("values", [(1, 2, 3, 4), (7, 7, 7)])
def test_the_rest_of_a_source_is_refused_in_any_wrapping(
    cluster: DevCluster, table: str, job: Any, values: tuple[int, ...]
) -> None:
    store = cluster.filesystem()

    def failing(source: Cursor) -> Iterator[pa.Table]:
        yield from islice(source, 2)
        raise TimeoutError

    for wrap in (lambda source: source, lambda source: (piece for piece in source)):
        cursor = Cursor(*values)
        with pytest.raises(TimeoutError):
            job.write(0, failing(cursor), store, uncounted=True)
        with pytest.raises(firth.FirthError, match="partly used up"):
            job.write(0, wrap(cursor), store, uncounted=True)

    assert job.write(0, Cursor(*values), store, uncounted=True)
    assert committed(cluster, table, job) == list(values)


@pytest.mark.parametrize("kind", ["cursor", "reader"])
def test_a_source_that_another_import_used_up_is_refused(
    cluster: DevCluster, table: str, job: Any, kind: str
) -> None:
    source = Cursor(1, 2) if kind == "cursor" else rows(1, 2).to_reader()
    job.write(0, source, cluster.filesystem(), uncounted=True)
    job.abort()
    with firth.Client(cluster.url) as client:
        again = client.bulk_import(str(uuid.uuid4()))
        again.plan(table, 1, SCHEMA)

        with pytest.raises(firth.FirthError, match=r"used up|Give a new one"):
            again.write(0, source, cluster.filesystem(), uncounted=True)


def test_the_rest_of_a_source_is_not_taken_as_a_list(cluster: DevCluster, job: Any) -> None:
    cursor = Cursor(1, 2)

    def failing() -> Iterator[pa.Table]:
        yield from islice(cursor, 1)
        raise TimeoutError

    with pytest.raises(TimeoutError):
        job.write(0, failing(), cluster.filesystem(), uncounted=True)
    with pytest.raises(firth.FirthError, match="partly used up"):
        job.write(0, list(cursor), cluster.filesystem())

    assert job.status().missing == [0]


def test_a_source_that_could_end_early_needs_a_count(cluster: DevCluster, job: Any) -> None:
    source = iter([rows(1)])
    with pytest.raises(firth.FirthError, match="Give expected_rows"):
        job.write(0, source, cluster.filesystem())
    with pytest.raises(firth.FirthError, match="expected_rows"):
        job.report(job.attempt(0), [])

    assert job.write(0, source, cluster.filesystem(), expected_rows=1)


def test_a_spark_task_must_show_that_its_input_was_whole(
    cluster: DevCluster, table: str, job: Any
) -> None:
    store = cluster.filesystem()
    with mock.patch.dict(sys.modules, pyspark=mock.Mock()):
        with pytest.raises(firth.FirthError, match="Give expected_rows"):
            job.write(0, iter([rows(1)]), store)
        with pytest.raises(firth.FirthError, match="should have 2 rows"):
            job.write(0, iter([rows(1)]), store, expected_rows=2)
        assert job.write(0, iter([rows(1), rows(2)]), store, expected_rows=2)

    assert committed(cluster, table, job) == [1, 2]


def test_a_second_load_needs_append_if_its_plan_says_so(
    cluster: DevCluster, table: str, job: Any
) -> None:
    job.write(0, rows(1), cluster.filesystem())
    job.commit()
    with firth.Client(cluster.url) as client:
        again = client.bulk_import(str(uuid.uuid4()))
        again.plan(table, 1, append=False)
        again.write(0, rows(2), cluster.filesystem())

        with pytest.raises(firth.FirthError, match="was made by import"):
            again.commit()
        again.commit(append=True)

    assert committed(cluster, table, job) == [1, 2]

"""The Spark example commits every row once or nothing, and can finish after a failure."""

import runpy
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice
from typing import Any
from unittest import mock

import pytest

from dev_cluster import ROOT, DevCluster

# Spark hands a task 10,000 rows at a time, so each of two parts has three batches or four.
ROWS = 60_000


def import_frame(cluster: DevCluster, table: str, frame: Any, parts: int = 2) -> Any:
    example = runpy.run_path(str(ROOT / "examples" / "spark_import.py"))
    return example["import_frame"](cluster.url, table, table, frame, parts)


@contextmanager
def second_task_stopped(frame: Any, after_batches: int) -> Iterator[None]:
    """Ends that task's input early and with no error, which is how Spark stops a task."""
    real = type(frame).mapInArrow

    def map_in_arrow(self: Any, work: Any, schema: str) -> Any:
        def stopped(batches: Any) -> Any:
            from pyspark import TaskContext

            task = TaskContext.get()
            assert task
            return work(islice(batches, after_batches) if task.partitionId() == 1 else batches)

        return real(self, stopped, schema)

    with mock.patch.object(type(frame), "mapInArrow", map_in_arrow):
        yield


def test_a_stopped_task_leaves_its_part_to_the_next_run(
    cluster: DevCluster, table: str, spark: Any
) -> None:
    frame = spark.range(ROWS)
    for batches in (0, 2):
        with second_task_stopped(frame, batches), pytest.raises(Exception, match="was stopped"):
            import_frame(cluster, table, frame)
        assert 1 in cluster.request("GET", f"/api/imports/{table}")[1]["missing"]

    # The same number of rows, so that only the checksums tell that the source has changed.
    with pytest.raises(RuntimeError, match="other inputs"):
        import_frame(cluster, table, spark.range(1, ROWS + 1))

    assert import_frame(cluster, table, frame)["rows"] == ROWS
    assert sorted(cluster.read(table, 0)["id"].to_pylist()) == list(range(ROWS))


def test_the_least_change_of_a_value_stops_a_second_run(
    cluster: DevCluster, table: str, spark: Any
) -> None:
    time = "timestamp_micros(1800000000000000 + {})"
    values = [
        time,
        f"cast({time} as timestamp_ntz)",
        f"array(named_struct('at', {time}))",
        f"map({time}, 0)",
        "cast(1 + {}e-15 as double)",
        "cast(1 + {} * 0.000000000000000000000000000001BD as decimal(38, 30))",
        "unhex('f{}')",
    ]

    def frame(changed: int | None) -> Any:
        columns = (f"{v.format(int(n == changed))} as c{n}" for n, v in enumerate(values))
        return spark.range(1).selectExpr(*columns)

    import_frame(cluster, table, frame(None), parts=1)

    for changed in range(len(values)):
        with pytest.raises(RuntimeError, match="other inputs"):
            import_frame(cluster, table, frame(changed), parts=1)


def test_a_frame_that_varies_is_not_imported(cluster: DevCluster, table: str, spark: Any) -> None:
    varying = spark.range(100).selectExpr("reflect('java.util.UUID', 'randomUUID') as id")

    with pytest.raises(Exception, match="gives other rows"):
        import_frame(cluster, table, varying, parts=1)


@pytest.mark.parametrize("rows", [0, 1])
def test_parts_without_rows_are_reported(
    cluster: DevCluster, table: str, spark: Any, rows: int
) -> None:
    assert import_frame(cluster, table, spark.range(rows), parts=3)["rows"] == rows

"""What a node makes of files from a stock Parquet writer."""

import datetime as dt
import math
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pytest
from pyiceberg.exceptions import BadRequestError
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.schema import Schema
from pyiceberg.transforms import BucketTransform
from pyiceberg.types import LongType, StringType

import all_types
from bulk import Bulk, parquet
from dev_cluster import DevCluster

POSE = pa.struct([pa.field("x", pa.float64(), nullable=False)])
SCHEMA = pa.schema(
    [
        pa.field("n", pa.int64(), nullable=False),
        ("at", pa.timestamp("us", "UTC")),
        ("name", pa.string()),
        ("pose", POSE),
    ]
)
NOON = dt.datetime(2027, 1, 5, 12, tzinfo=dt.UTC)
DAY = dt.timedelta(days=1)
GOOD = parquet(pa.table({"n": [1, 2]}))


def with_id(name: str, kind: pa.DataType, field_id: int) -> pa.Field:
    return pa.field(name, kind, metadata={"PARQUET:field_id": str(field_id)})


def file(**columns: Any) -> bytes:
    return parquet(pa.table({"n": [1], **columns}))


MISFITS = {
    "empty": (b"", "not Parquet"),
    "cut short": (GOOD[:-20], "truncated"),
    "hollow": (parquet(pa.table({"n": range(50_000)}))[-2000:], "truncated"),
    "wrong type": (file(n=["1"]), "column 'n' is string, but the table's is long"),
    "unsigned": (file(n=pa.array([1], pa.uint64())), "UINT_64"),
    "nanoseconds": (file(at=pa.array([1], pa.timestamp("ns", "UTC"))), "coerce_timestamps"),
    "milliseconds": (file(at=pa.array([1], pa.timestamp("ms", "UTC"))), "coerce_timestamps"),
    "no zone": (file(at=pa.array([1], pa.timestamp("us"))), "timestamptz"),
    "unknown column": (file(Name=["x"]), "no column 'Name'"),
    "unknown nested column": (file(pose=[{"x": 1.0, "z": 2.0}]), "no column 'pose.z'"),
    "list for a struct": (file(pose=[[1.0]]), "column 'pose' is a list"),
    "required column missing": (parquet(pa.table({"name": ["x"]})), "required column 'n'"),
    "null in a required column": (parquet(pa.table({"n": [1, None]})), "'n' is required"),
    "null in a required field": (
        parquet(pa.table({"n": [1, 2], "pose": [{"x": 1.0}, {"x": None}]})),
        "'pose.x' is required",
    ),
    "a local zone": (file(at=pa.array([1], pa.timestamp("us", "Europe/Zurich"))), "store_schema"),
    "a dictionary among streams": (file(name=pa.array(["x"]).dictionary_encode()), "store_schema"),
    "offsets": (file(_offset=[7]), "'_offset' must be null"),
    "brotli": (parquet(pa.table({"n": [1]}), compression="brotli"), "BROTLI"),
    "other field IDs": (
        parquet(pa.table([[1]], schema=pa.schema([with_id("n", pa.int64(), 3)]))),
        "field ID 3",
    ),
    "some field IDs": (
        parquet(
            pa.table(
                [[1], ["x"]], schema=pa.schema([with_id("n", pa.int64(), 1), ("name", pa.string())])
            )
        ),
        "'name' has no field ID",
    ),
}


@pytest.fixture(scope="module")
def waiting(cluster: DevCluster) -> Bulk:
    return Bulk(cluster, "test.refusals", 2, SCHEMA, properties={"firth.bucket-key": "n"})


@pytest.mark.parametrize("case", MISFITS)
def test_a_file_that_does_not_fit_is_refused_by_name(waiting: Bulk, case: str) -> None:
    content, reason = MISFITS[case]
    assert reason in waiting.refusal(waiting.upload(0, GOOD, content))


def test_a_file_that_is_not_the_attempts_own_is_refused_by_name(waiting: Bulk) -> None:
    report = waiting.upload(0, GOOD)
    mine = report["files"][0]
    theirs = waiting.upload(0, GOOD)["files"][0]
    climbing = mine.replace("/0.parquet", "/../" + "/".join(theirs.split("/")[-2:]))

    assert "not on the store" in waiting.refusal({**report, "files": [mine, mine + "x"]})
    assert "listed twice" in waiting.refusal({**report, "files": [mine, mine]})
    assert "outside" in waiting.refusal({**report, "files": [theirs]})
    assert "outside" in waiting.refusal(waiting.upload(1, GOOD))
    assert "'..'" in waiting.refusal({**report, "files": [climbing]})


def test_files_that_differ_harmlessly_are_read_right(cluster: DevCluster, table: str) -> None:
    bulk = Bulk(cluster, table, 1, SCHEMA)
    numbered = schema_to_pyarrow(Schema.model_validate(bulk.status["schema"]))
    bulk.work(
        0,
        parquet(pa.table({"name": ["reordered"], "n": pa.array([0], pa.int32())})),
        parquet(pa.table({"n": [1, 2], "pose": [None, {"x": 2.0}]}), compression="zstd"),
        parquet(
            pa.table({"n": [3], "name": pa.array(["coded"]).dictionary_encode()}),
            store_schema=False,
        ),
        parquet(pa.table({"n": [4], "at": [NOON]})),
        parquet(pa.Table.from_pylist([{"n": 5, "name": "numbered"}], numbered)),
        parquet(pa.table({"n": [6]}).replace_schema_metadata({"long footer": "x" * 400_000})),
        parquet(SCHEMA.empty_table()),
    )
    assert bulk.commit()["files"] == 6

    rows = cluster.read(table, 0).sort_by("n").to_pylist()
    assert [{k: v for k, v in row.items() if v is not None} for row in rows] == [
        {"n": 0, "name": "reordered"},
        {"n": 1},
        {"n": 2, "pose": {"x": 2.0}},
        {"n": 3, "name": "coded"},
        {"n": 4, "at": NOON},
        {"n": 5, "name": "numbered"},
        {"n": 6},
    ]


def test_bounds_cover_every_row_group(cluster: DevCluster, table: str) -> None:
    rows = pa.table(
        {
            "n": [5, -7, 9, None],
            "price": pa.array([Decimal("-1.50"), Decimal("20"), None, None], pa.decimal128(30, 2)),
            "text": ["é" * 40, "a" * 40, None, "b"],
            "wide": [0.5, 1.5, -2.5, None],
            "at": [NOON, NOON - DAY, NOON + DAY, None],
        }
    )
    bulk = Bulk(cluster, table, 1, rows.schema)
    bulk.work(0, parquet(rows, row_group_size=2), check_pages=False)
    bulk.commit()

    metrics = cluster.catalog().load_table(table).inspect.files()["readable_metrics"][0].as_py()
    assert {
        name: (m["lower_bound"], m["upper_bound"], m["null_value_count"], m["value_count"])
        for name, m in metrics.items()
    } == {
        "n": (-7, 9, 1, 4),
        "price": (Decimal("-1.50"), Decimal("20"), 2, 4),
        "text": ("a" * 16, "é" * 15 + "ê", 1, 4),
        "wide": (None, None, 1, 4),
        "at": (NOON - DAY, NOON + DAY, 1, 4),
    }


def test_filters_find_the_rows_of_every_type(cluster: DevCluster, table: str) -> None:
    bulk = Bulk(cluster, table, 1, all_types.SCHEMA)
    files = (all_types.table(range(n, n + 1)) for n in range(3))
    bulk.work(
        0,
        *(
            parquet(rows, write_statistics=all_types.BOUNDED, use_dictionary=all_types.BOUNDED)
            for rows in files
        ),
    )
    bulk.commit()
    imported = cluster.catalog().load_table(table)

    for condition in [
        "small < -5",
        "price < -1.0000",
        "day = '1969-12-31'",
        "instant < '1961-01-01T00:00:00+00:00'",
    ]:
        scan = imported.scan(condition)
        assert scan.to_arrow()["n"].to_pylist() == [0], condition
        assert len(list(scan.plan_files())) == 1, condition


def test_a_partition_is_derived_or_given(cluster: DevCluster, table: str) -> None:
    spec = [
        {"source-id": 2, "name": "day", "transform": "day"},
        {"source-id": 1, "name": "shard", "transform": "bucket[4]"},
    ]
    bulk = Bulk(cluster, table, 2, SCHEMA, partition_spec=spec)
    shard = BucketTransform(4).transform(LongType())
    alike = [n for n in range(40) if shard(n) == shard(0)]
    other = next(n for n in range(40) if shard(n) != shard(0))

    def upload(numbers: list[int], times: list[Any]) -> dict[str, Any]:
        at = pa.array(times, SCHEMA.field("at").type)
        return bulk.upload(0, parquet(pa.table({"n": numbers, "at": at})))

    assert "day=2027-01-05 and with 2027-01-06" in bulk.refusal(upload([1, 1], [NOON, NOON + DAY]))
    assert "spans partitions" in bulk.refusal(upload([1, 1], [NOON, None]))
    assert "spans partitions" in bulk.refusal(upload([0, other], [NOON, NOON]))
    report = upload(alike, [NOON] * len(alike))
    assert "under 'partitions'" in bulk.refusal(report)
    wrong = {report["files"][0]: {"shard": shard(other)}}
    assert "is given as" in bulk.refusal({**report, "partitions": wrong})

    bulk.must(
        "PUT", "/parts/0", {**report, "partitions": {report["files"][0]: {"shard": shard(0)}}}
    )
    bulk.work(1, file(n=[other]), file(n=[other], at=[NOON + DAY]))
    bulk.commit()

    partitions = cluster.catalog().load_table(table).inspect.files()["partition"].to_pylist()
    assert sorted(((str(p["day"]), p["shard"]) for p in partitions), key=str) == [
        ("2027-01-05", shard(0)),
        ("2027-01-06", shard(other)),
        ("None", shard(other)),
    ]


def test_a_column_renamed_during_an_import_keeps_its_values(
    cluster: DevCluster, table: str
) -> None:
    live = cluster.catalog().create_table(table, SCHEMA)
    bulk = Bulk(cluster, table, 2)
    bulk.work(0, file(name=["before"]))
    with live.update_schema() as update:
        update.rename_column("name", "label")
    bulk.work(1, file(label=["after"]))
    bulk.commit()

    assert sorted(cluster.read(table, 0)["label"].to_pylist()) == ["after", "before"]


def test_files_without_field_ids_stay_readable_after_columns_are_dropped(
    cluster: DevCluster, table: str
) -> None:
    rows = pa.table({"n": [1], "name": ["x"], "pose": [{"x": 1.0, "y": 2.0}]})
    bulk = Bulk(cluster, table, 1, rows.schema)
    bulk.work(0, parquet(rows))
    bulk.commit()
    live = cluster.catalog().load_table(table)

    live.update_schema().delete_column("name").delete_column("pose.y").commit()

    assert live.scan().to_arrow().to_pylist() == [{"n": 1, "pose": {"x": 1.0}}]
    earlier = live.scan(snapshot_id=live.snapshots()[0].snapshot_id)
    assert earlier.to_arrow().to_pylist() == rows.to_pylist()


def test_a_delete_by_range_spares_rows_of_nan(cluster: DevCluster, table: str) -> None:
    rows = pa.table({"x": [1.0, math.nan, 2.0]})
    bulk = Bulk(cluster, table, 1, rows.schema)
    bulk.work(0, parquet(rows, row_group_size=1))
    bulk.commit()

    cluster.catalog().load_table(table).delete("x < 100")

    assert [math.isnan(x) for x in cluster.read(table, 0)["x"].to_pylist()] == [True]


@pytest.mark.parametrize("with_ids", [False, True])
def test_a_new_column_never_shows_a_dropped_ones_values(
    cluster: DevCluster, table: str, with_ids: bool
) -> None:
    live = cluster.catalog().create_table(table, SCHEMA)
    fields = [with_id("n", pa.int64(), 1), with_id("name", pa.string(), 3)]
    rows = pa.table({"n": [1], "name": ["secret"]}, pa.schema(fields) if with_ids else None)
    bulk = Bulk(cluster, table, 1)
    bulk.work(0, parquet(rows))
    live.update_schema().delete_column("name").commit()

    def add_again() -> None:
        live.refresh().update_schema().add_column("name", StringType()).commit()

    with pytest.raises(BadRequestError, match="has had the name 'name'"):
        add_again()
    bulk.commit()
    if with_ids:
        add_again()
        assert cluster.read(table, 0)["name"].to_pylist() == [None]
    else:
        with pytest.raises(BadRequestError, match="has had the name 'name'"):
            add_again()

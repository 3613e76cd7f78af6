"""Flushed and compacted files, as pyarrow, Polars and PyIceberg read them."""

import datetime as dt
import json
import random
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import flight
from pyiceberg.manifest import DataFile

from dev_cluster import DevCluster, dev_cluster, eventually

SEEDS = range(8)
EPOCH = dt.datetime(1970, 1, 1, tzinfo=dt.UTC)
PRIMITIVES: dict[pa.DataType, Any] = {
    pa.bool_(): lambda r: r.random() < 0.5,
    pa.int32(): lambda r: r.randrange(-(2**31), 2**31),
    pa.int64(): lambda r: r.randrange(-(2**63), 2**63),
    pa.float32(): lambda r: r.randrange(-999, 999) / 8,
    pa.float64(): lambda r: r.gauss(),
    pa.decimal128(9, 2): lambda r: Decimal(r.randrange(-(10**8), 10**8)).scaleb(-2),
    pa.decimal128(18, 0): lambda r: Decimal(r.randrange(-(10**17), 10**17)),
    pa.decimal128(27, 9): lambda r: Decimal(r.randrange(-(10**26), 10**26)).scaleb(-9),
    pa.date32(): lambda r: EPOCH.date() + dt.timedelta(r.randrange(-9999, 99999)),
    pa.time64("us"): lambda r: dt.time(r.randrange(24), 1, 2, r.randrange(10**6)),
    pa.timestamp("us", "UTC"): lambda r: EPOCH + dt.timedelta(microseconds=r.randrange(10**15)),
    pa.string(): lambda r: "".join(r.choices("abé🤖", k=r.choice([0, 5, 90]))),
    pa.binary(): lambda r: r.randbytes(r.choice([0, 9, 2000])),
    pa.binary(5): lambda r: r.randbytes(5),
}


def random_type(chance: random.Random, depth: int = 0) -> pa.DataType:
    match chance.randrange(8 if depth < 2 else 5):
        case 5:
            return pa.list_(random_type(chance, depth + 1))
        case 6:
            return pa.map_(pa.string(), random_type(chance, depth + 1))
        case 7:
            return pa.struct([(name, random_type(chance, depth + 1)) for name in "ab"])
    return chance.choice(list(PRIMITIVES))


def random_value(kind: pa.DataType, chance: random.Random, nulls: float, distinct: int) -> Any:
    def inner(of: pa.DataType) -> Any:
        return random_value(of, chance, nulls, distinct)

    if chance.random() < nulls:
        return None
    if pa.types.is_map(kind):
        return [(key, inner(kind.item_type)) for key in "xyz"[: chance.randrange(4)]]
    if pa.types.is_list(kind):
        return [inner(kind.value_type) for _ in range(chance.randrange(4))]
    if pa.types.is_struct(kind):
        return {field.name: inner(field.type) for field in kind}
    return PRIMITIVES[kind](random.Random(chance.randrange(distinct)))


def random_rows(seed: int, count: int) -> pa.Table:
    chance = random.Random(seed)
    columns = {
        "n": pa.array(range(count)),
        "site": pa.array(["depot"] * count),
        "robot": pa.array([f"robot-{chance.randrange(9)}" for _ in range(count)]),
    }
    for index in range(8):
        kind = random_type(chance)
        habit = chance.choice([0, 0.1, 0.9]), chance.choice([1, 5, 2**40])
        values = [random_value(kind, chance, *habit) for _ in range(count)]
        columns[f"c{index}"] = pa.array(values, kind)
    return pa.table(columns)


@pytest.fixture(scope="module")
def hasty(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    """A short grace period makes upkeep look at its tables sooner."""
    with dev_cluster(tmp_path_factory.mktemp("hasty"), 1, {"FIRTH_GRACE": "8s"}) as cluster:
        cluster.catalog().create_namespace("test")
        yield cluster


def put(cluster: DevCluster, name: str, rows: pa.Table, number: int) -> None:
    def attempt() -> bool | None:
        with flight.connect(cluster.nodes[0].flight) as client:
            path = flight.FlightDescriptor.for_path("test", name)
            writer, results = client.do_put(path, rows.schema)
            with writer:
                writer.write_with_metadata(rows.to_batches()[0], f"w:{number}".encode())
                error = json.loads(results.read().to_pybytes()).get("error")
        assert error is None or error["retry"], error
        return error is None or None

    eventually(attempt, f"a write to {name}")


def entries(cluster: DevCluster, name: str) -> list[DataFile]:
    return [task.file for task in cluster.catalog().load_table(f"test.{name}").scan().plan_files()]


def wait_for_rows(cluster: DevCluster, name: str, rows: int) -> None:
    eventually(lambda: sum(e.record_count for e in entries(cluster, name)) == rows or None, name)


def wait_for_one_file(cluster: DevCluster, name: str) -> None:
    eventually(lambda: len(entries(cluster, name)) == 1 or None, f"the compaction of {name}")


def files(cluster: DevCluster, name: str) -> list[pa.Buffer]:
    store = cluster.filesystem()
    paths = [entry.file_path.removeprefix("s3://") for entry in entries(cluster, name)]
    return [store.open_input_file(path).read_buffer() for path in paths]


def check(cluster: DevCluster, name: str, expected: pa.Table) -> None:
    assert cluster.read(f"test.{name}", expected.num_rows).num_rows == expected.num_rows
    stored = files(cluster, name)
    by_pyarrow = pa.concat_tables(pq.read_table(pa.BufferReader(file)) for file in stored)
    by_polars = pl.concat(pl.read_parquet(file.to_pybytes()) for file in stored)
    assert by_pyarrow.sort_by("n").select(expected.column_names).to_pylist() == expected.to_pylist()
    assert by_polars.sort("n").equals(pl.DataFrame(by_pyarrow.sort_by("n")))


def test_random_tables_read_back_the_same_before_and_after_compaction(hasty: DevCluster) -> None:
    tables = {f"t{seed}": random_rows(seed, 900) for seed in SEEDS}
    properties = {"firth.bucket-key": "robot", "firth.compaction.enabled": "false"}
    for name, rows in tables.items():
        table = hasty.catalog().create_table(f"test.{name}", rows.schema, properties=properties)
        table.update_spec().add_identity("site").commit()  # A settled partition becomes one file.
    for flush in range(3):
        for name, rows in tables.items():
            put(hasty, name, rows.slice(300 * flush, 300), flush)
        for name in tables:
            wait_for_rows(hasty, name, 300 * (flush + 1))

    for name, rows in tables.items():
        check(hasty, name, rows)
        with hasty.catalog().load_table(f"test.{name}").transaction() as change:
            change.remove_properties("firth.compaction.enabled")

    for name, rows in tables.items():
        wait_for_one_file(hasty, name)
        check(hasty, name, rows)
        merged = pq.read_table(pa.BufferReader(files(hasty, name)[0]), columns=["robot", "_offset"])
        assert merged == merged.sort_by([("robot", "ascending"), ("_offset", "ascending")])

    hasty.catalog().load_table("test.t0").delete("n < 10")
    assert hasty.read("test.t0", 890).num_rows == 890

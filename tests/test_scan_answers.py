"""`firth scan` gives the right rows, or fails. Options mean what they say."""

import base64
import json
import math
import random
import subprocess
import uuid
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record

import firth
from dev_cluster import FIRTH, DevCluster, clean_environment

LOW, HIGH = uuid.UUID(int=5), uuid.UUID(int=2**127 + 5)
FILES: list[list[tuple[str, float | None, uuid.UUID | None]]] = [
    [("a$$b", math.nan, LOW), ("${x}", 9.0, HIGH), ("=a", -0.0, None)],
    [("a$b", math.nan, None), ("a", 0.1, None), ("b", math.inf, None), ("c", None, None)],
    [("d", math.nan, None), ("e", 0.0, None)],
]


@pytest.fixture(scope="module")
def odd(cluster: DevCluster) -> str:
    """A table of awkward values in three files, whose rows are numbered from 0."""
    name = "test.scan_answers"
    cluster.firth("table", "create", name, "k string, n int, f float, id uuid", "--key=k")
    numbers = iter(range(9))
    with firth.Client(cluster.url) as client:
        writer = client.writer(name)
        for file in FILES:
            rows = [{"k": k, "n": next(numbers), "f": f, "id": u} for k, f, u in file]
            writer.wait_visible(writer.write(rows))
    return name


def run(
    cluster: DevCluster, *arguments: str, stdout: Any = subprocess.PIPE, **variables: str
) -> subprocess.CompletedProcess[str]:
    environment = clean_environment() | cluster.environment() | variables
    return subprocess.run(
        [FIRTH, *arguments],
        env=environment,
        stdout=stdout,
        stderr=subprocess.PIPE,
        text=True,
        timeout=120,
    )


def numbers(done: subprocess.CompletedProcess[str]) -> list[int]:
    assert done.returncode == 0, done.stderr
    return sorted(json.loads(line)["n"] for line in done.stdout.splitlines())


@pytest.mark.parametrize(
    ("condition", "rows"),
    [
        ("f=0", [2, 8]),
        ("f>0.1", [0, 1, 3, 5, 7]),
        ("f=Infinity", [5]),
        (f"id>{LOW}", [1]),
    ],
)
def test_conditions(cluster: DevCluster, odd: str, condition: str, rows: list[int]) -> None:
    assert numbers(run(cluster, "scan", odd, "--json", "--select=n", "--where", condition)) == rows


def test_variables_are_taken_as_they_are(cluster: DevCluster, odd: str) -> None:
    for key, row in {"a$$b": 0, "${x}": 1, "'=a'": 2}.items():
        assert numbers(run(cluster, "scan", odd, "--json", FIRTH_WHERE=f"k={key}")) == [row]


def test_a_flag_and_its_variable_agree(cluster: DevCluster, odd: str) -> None:
    assert run(cluster, "scan", odd, "--count", FIRTH_COUNT="true").stdout == "9\n"


def test_an_export_has_no_columns_that_writes_refuse(cluster: DevCluster, odd: str) -> None:
    row = json.loads(run(cluster, "scan", odd, "--json", "--limit=1").stdout)
    assert list(row) == ["k", "n", "f", "id"]


@pytest.mark.skipif(not Path("/dev/full").exists(), reason="needs a device that is always full")
def test_lost_output_is_a_failure(cluster: DevCluster, odd: str) -> None:
    for arguments in (["scan", odd, "--json"], ["table", "list"]):
        with Path("/dev/full").open("w") as full:
            done = run(cluster, *arguments, stdout=full)
        assert (done.returncode, "cannot write the output" in done.stderr) == (1, True)


def test_a_reader_that_leaves_is_no_failure(cluster: DevCluster, odd: str) -> None:
    with subprocess.Popen(["true"], stdin=subprocess.PIPE) as reader:
        reader.wait()
        assert run(cluster, "scan", odd, "--json", stdout=reader.stdin).returncode == 0


def test_an_engines_file_and_totals(cluster: DevCluster, table: str) -> None:
    cluster.firth("table", "create", table, "n long, city string", "--partition-by=city")
    loaded = cluster.catalog().load_table(table)
    uri = f"{loaded.location()}/data/city=Oslo/0.parquet"
    with loaded.io.new_output(uri).create() as out:
        pq.write_table(pa.table({"n": [1, 2]}), out, store_schema=False)
    file = DataFile.from_args(
        content=DataFileContent.DATA,
        file_path=uri,
        file_format=FileFormat.PARQUET,
        partition=Record("Oslo"),
        record_count=2,
        file_size_in_bytes=len(loaded.io.new_input(uri)),
    )
    file.spec_id = 0
    with loaded.transaction() as change:
        with change.update_snapshot().fast_append() as append:
            append.append_data_file(file)
        added: Any = next(update for update in change._updates if hasattr(update, "snapshot"))
        added.snapshot.summary["total-records"] = "1"

    assert numbers(run(cluster, "scan", table, "--json", "--where=city=Oslo")) == [1, 2]
    assert run(cluster, "scan", table, "--count").stdout == "2\n"


def test_a_property_that_has_an_option_too(cluster: DevCluster, table: str) -> None:
    create = ["table", "create", table, "k string", "--key=k", "--set=firth.buckets=16", "--json"]
    assert run(cluster, *create, "--buckets=8").returncode == 2
    assert json.loads(run(cluster, *create).stdout)["buckets"] == 16


@pytest.mark.parametrize(
    "arguments",
    [
        "scan test.scan_answers --where k==a",
        "scan test.scan_answers --where k<>a",
        "scan test.scan_answers --limit=-1",
        "table create a.b k --buckets=8",
        "drain --url=http://127.0.0.1:1,http://127.0.0.1:2",
        "status --from=-1",
    ],
)
def test_wrong_arguments_exit_with_2(cluster: DevCluster, odd: str, arguments: str) -> None:
    done = run(cluster, *arguments.split())
    assert (done.returncode, done.stdout) == (2, ""), done.stderr


def test_a_large_file_is_read_in_pieces_and_printed_in_order(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    """One row group is larger than a piece, and the others are much smaller."""
    draw = random.Random(1)
    frames = [draw.randbytes(200_000 if 1000 <= n < 1070 else 4000) for n in range(3000)]
    file = tmp_path / "rows.parquet"
    pq.write_table(pa.table({"n": range(3000), "frame": frames}), file, row_group_size=100)
    cluster.firth("import", table, str(file), "--parts=1")

    done = run(cluster, "scan", table, "--json", "--limit=2990")

    assert (done.returncode, done.stderr) == (0, "")
    found = [base64.b64decode(json.loads(line)["frame"]) for line in done.stdout.splitlines()]
    assert list(map(hash, found)) == list(map(hash, frames[:2990]))
    assert run(cluster, "scan", table, "--count", "--where=n>=7").stdout == "2993\n"


def test_conditions_that_iceberg_simplifies_or_overflows_hold(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    columns = "k string, id uuid not null, d double not null, n int"
    cluster.firth("table", "create", table, columns, "--key=k")
    with cluster.catalog().load_table(table).update_spec() as spec:
        spec.add_field("n", "truncate[10]")
    rows = [{"k": "a", "id": str(LOW), "d": 1.5, "n": n} for n in (8 - 2**31, -1, 2**31 - 1)]
    (tmp_path / "a.jsonl").write_text("\n".join(map(json.dumps, rows)))
    cluster.firth("import", table, str(tmp_path))

    counts = {f"id={LOW}": 3, "d>1": 3, "n<10000000000": 3, f"n>={-(2**31)}": 3, "n<0": 2}
    for where, count in counts.items():
        assert int(cluster.firth("scan", table, "--where", where, "--count").stdout) == count, where
    printed = cluster.firth("scan", table, "--where=d>1", "--select=k", "--json").stdout
    assert list(map(json.loads, printed.splitlines())) == [{"k": "a"}] * 3

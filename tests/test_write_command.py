"""`firth write` adds each row once, or says what went wrong while that still helps."""

import contextlib
import gzip
import itertools
import json
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import DoubleType, LongType

import firth
from dev_cluster import ROOT, DevCluster, clean_environment, eventually

SCHEMA = pa.schema([("robot", pa.string()), ("n", pa.int32())])


def create(cluster: DevCluster, table: str) -> None:
    cluster.catalog().create_table(table, SCHEMA, properties={"firth.bucket-key": "robot"})


def csv(path: Path, rows: range, last: str = "") -> str:
    path.write_text("robot,n\n" + "".join(f"robot-{n % 7},{n}\n" for n in rows) + last)
    return str(path)


@contextlib.contextmanager
def piping(cluster: DevCluster, table: str, *options: str) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(
        [ROOT / "bin" / "firth", "write", table, *options],
        env={**clean_environment(), **cluster.environment()},
        stdin=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
    ) as command:
        try:
            yield command
        finally:
            command.kill()


def test_a_repeat_adds_nothing_whatever_has_changed(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    create(cluster, table)
    rows = csv(tmp_path / "rows.csv", range(80_000))
    cluster.firth("write", table, rows, "--writer", "night")
    with cluster.catalog().load_table(table).update_schema() as schema:
        schema.update_column("n", LongType())
        schema.rename_column("n", "number")

    repeat = cluster.firth("write", table, rows, "--writer", "night")
    longer = csv(tmp_path / "longer.csv", range(1, 160_000))
    other = cluster.firth("write", table, longer, "--writer", "night", check=False)

    assert "Wrote 0 row(s)" in repeat.stdout
    assert "used for other rows" in other.stderr
    with firth.Client(cluster.url) as client:
        writer = client.writer(table)
        last = writer.write([{"robot": f"robot-{n}"} for n in range(7)])
        writer.wait_visible(last)
    assert cluster.read(table, 0).num_rows == 80_007


def test_a_file_is_written_once_unless_it_is_new_or_asked_for_again(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    def wrote(*arguments: str) -> int:
        return int(json.loads(cluster.firth("write", table, *arguments, "--json").stdout)["rows"])

    create(cluster, table)
    first = csv(tmp_path / "1.csv", range(20_000))
    second = csv(tmp_path / "2.csv", range(20_000, 40_000))

    # The table is now as after a run over both files that stopped halfway.
    assert wrote(second) == 20_000
    assert wrote(first, second) == 20_000
    assert wrote(str(tmp_path)) == 0
    assert wrote(first, "--again") == 20_000
    time_ns = os.stat(first).st_mtime_ns
    os.utime(csv(Path(first), range(19_999, -1, -1)), ns=(time_ns, time_ns))
    os.link(second, tmp_path / "0.csv")
    assert wrote(str(tmp_path)) == 20_000
    os.utime(second, (1e9, 1e9))
    assert "--again" in cluster.firth("write", table, second, check=False).stderr
    assert cluster.read(table, 80_000).num_rows == 80_000


@pytest.mark.parametrize(("before", "after"), [(10, 12), (10, 20_000), (20_000, 20_002)])
def test_a_file_that_has_grown_doubles_no_row(
    cluster: DevCluster, table: str, tmp_path: Path, before: int, after: int
) -> None:
    def refusal(*files: str) -> str:
        done = cluster.firth("write", table, *files, check=False)
        assert done.returncode == 1, done.stdout
        return done.stderr

    create(cluster, table)
    log, rotated = tmp_path / "log.csv", tmp_path / "log.csv.1.gz"
    later = csv(tmp_path / "later.csv", range(before, after))
    rotated.write_bytes(gzip.compress(Path(csv(log, range(after))).read_bytes()))
    assert "--again" in refusal(csv(log, range(before)), str(rotated))
    cluster.firth("write", table, str(log))

    assert "--again" in refusal(later, csv(log, range(after)))
    assert "--again" in refusal(str(rotated))

    cluster.firth("write", table, later)
    assert sorted(cluster.read(table, after)["n"].to_pylist()) == list(range(after))
    assert f"Wrote {after} row(s)" in cluster.firth("write", table, str(log), "--again").stdout
    assert "--again" in refusal(str(log))


def test_files_that_only_begin_alike_are_each_written_once(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    create(cluster, table)
    log, other = tmp_path / "log.csv", tmp_path / "other.csv"

    for path, last, rows in (log, "a,1\n", 11), (log, "b,1\nb,2\n", 12), (other, "c,1\n", 11):
        done = cluster.firth("write", table, csv(path, range(10), last))
        assert f"Wrote {rows} row(s)" in done.stdout

    assert "Wrote 0 row(s)" in cluster.firth("write", table, str(tmp_path)).stdout


def test_the_same_files_in_another_order_add_nothing(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    create(cluster, table)
    # Each has one robot, and the two fall in different buckets.
    files = [csv(tmp_path / f"{n}.csv", range(n, 70_000, 7)) for n in (0, 1)]
    cluster.firth("write", table, *files, "--writer", "night")

    repeat = cluster.firth("write", table, *reversed(files), "--writer", "night", check=False)

    assert "Other writes added 0 row(s)" in repeat.stderr
    assert len(cluster.read(table, 20_000)["_bucket"].unique()) == 2


def test_a_repeat_adds_nothing_beside_a_program_of_the_same_name(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    create(cluster, table)
    command = "write", table, csv(tmp_path / "a.csv", range(20_000)), "--writer=robot"
    cluster.firth(*command)

    with firth.Client(cluster.url) as client:
        for n in 1, 0:
            client.writer(table).write({"robot": "robot-0", "n": -1}, id=f"robot:{n}").result()
            assert "Wrote 0 row(s)" in cluster.firth(*command).stdout


def test_files_that_would_lose_something_are_refused_whole(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    create(cluster, table)
    with cluster.catalog().load_table(table).update_spec() as spec:
        spec.add_field("robot", IdentityTransform())
    too_long = csv(tmp_path / "long.csv", range(100_000), "r" * 2000 + ",1\n")
    pq.write_to_dataset(pa.table({"robot": ["r"], "m": [1]}), tmp_path / "folders", ["m"])

    for place, problem in (too_long, "partition value"), (tmp_path / "folders", "Column 'm'"):
        assert problem in cluster.firth("write", table, str(place), check=False).stderr

    with firth.Client(cluster.url) as client:
        assert client.writer(table).write({"robot": "robot-0"}).result().parts[0].offset == 0


def test_a_busy_pipe_is_sent_on_follows_its_table_and_ends_with_it(
    cluster: DevCluster, table: str
) -> None:
    create(cluster, table)
    numbers = itertools.count()
    with piping(cluster, table) as command:
        assert command.stdin
        assert command.stderr
        pipe = command.stdin
        pipe.write(b'{"robot": "r", ')

        def feed_until_stored(column: str) -> bool | None:
            """No piece ends with a line, as when the producer's output is buffered."""
            for _ in range(10):
                pipe.write(f'"{column}": {next(numbers)}}}\n{{"robot": "r", '.encode())
                time.sleep(0.02)
            stored = cluster.read(table, 0)[column]
            return stored.null_count < len(stored) or None

        eventually(lambda: feed_until_stored("n"), "the pipe's first rows")
        with cluster.catalog().load_table(table).update_schema() as schema:
            schema.add_column("battery", DoubleType())
        eventually(lambda: feed_until_stored("battery"), "the new column's values")
        cluster.catalog().drop_table(table)
        pipe.write(json.dumps({"n": -1})[1:].encode() + b"\n")

        assert command.wait(60) == 1
        assert b"failed" in command.stderr.read()


def test_a_pipe_follows_its_tables_rules_and_keeps_its_order(
    cluster: DevCluster, table: str
) -> None:
    rules = ["unknown-fields=add", "bad-rows=rescue", "time.epoch-unit=s"]
    columns = "robot string, n long, ts timestamptz"
    cluster.firth(
        "table", "create", table, columns, "--key=robot", *[f"--set=firth.{r}" for r in rules]
    )
    odd = {
        1000: b'"lidar": 1.5, "ts": "15.01.2024 10:00"}',
        1001: b'"ts": true}',
        1002: b'"ts": "20',
        9000: b'"note": "\xff"}',
        9001: b'"ts": "15.01.2024 10:00"}',
    }
    lines = [
        b'{"robot": "r", "n": %d, %s\n' % (n, odd.get(n, b'"ts": 1705312800}'))
        for n in range(20_000)
    ]
    with piping(cluster, table) as command:
        notes = command.communicate(b"".join(lines), timeout=120)[1]
        assert command.returncode == 0, notes

    rows = cluster.read(table, 20_000).sort_by("_offset").to_pylist()
    assert [row["n"] for row in rows] == list(range(20_000))
    bad = {row["n"]: row["_bad_row"] + b"\n" for row in rows if row["_bad_reason"]}
    assert bad == {n: lines[n] for n in (1001, 1002, 9000)}
    assert rows[1000]["lidar"] == 1.5
    assert {row["ts"].timestamp() for row in rows if row["ts"]} == {1705312800}
    assert b"Rescued" in notes


def test_a_pipe_of_csv_rescues_a_bad_row_with_its_other_cells(
    cluster: DevCluster, table: str
) -> None:
    columns = "robot string, n long, km double, day date, größe string"
    cluster.firth("table", "create", table, columns, "--key=robot", "--set=firth.bad-rows=rescue")
    odd = {
        100: "r;100;far;15.01.2024;ä".encode(),
        101: b"r;101;1,5;15.01.2024;\xff",
        102: b"r;102;1,",
        103: b"r;103;1,5;31.02.2024;",
    }
    lines = [odd.get(n, b"r;%d;1,5;15.01.2024;ok" % n) for n in range(200)]
    with piping(cluster, table) as command:
        text = b"\n".join(["robot;n;km;day;größe".encode(), *lines, b""])
        notes = command.communicate(text, timeout=120)[1]
        assert command.returncode == 0, notes

    rows = cluster.read(table, 200).to_pylist()
    bad = {row["n"]: row for row in rows if row["_bad_reason"]}
    assert {n: (r["robot"], r["km"], str(r["day"]), r["größe"]) for n, r in bad.items()} == {
        100: ("r", None, "2024-01-15", "ä"),
        101: ("r", 1.5, "2024-01-15", None),
        None: ("java", None, "None", None),  # Its key comes from the write's ID.
        103: ("r", 1.5, "None", None),
    }
    assert b'"km":"far"' in bad[100]["_bad_row"]
    assert bad[None]["_bad_row"] == b'"r;102;1,"'
    assert len(rows) == 200


def test_a_pipe_of_csv_adds_a_column(cluster: DevCluster, table: str) -> None:
    add = "--set=firth.unknown-fields=add"
    cluster.firth("table", "create", table, "robot string", "--key=robot", add)
    with piping(cluster, table) as command:
        notes = command.communicate(b"robot,speed,code\nr,1.5,007\n", timeout=120)[1]
        assert command.returncode == 0, notes

    rows = cluster.read(table, 1).select(["speed", "code"])
    assert rows.to_pylist() == [{"speed": 1.5, "code": "007"}]


def pipe_to_rescue(
    cluster: DevCluster, table: str, columns: str, lines: list[str], *options: str
) -> tuple[int, str]:
    """The command's exit status and notes."""
    cluster.firth("table", "create", table, columns, "--key=robot", "--set=firth.bad-rows=rescue")
    with piping(cluster, table, *options) as command:
        notes = command.communicate("\n".join([*lines, ""]).encode(), timeout=120)[1]
    return command.returncode, notes.decode()


def test_a_rescued_rows_cells_are_read_as_any_other_rows(cluster: DevCluster, table: str) -> None:
    columns = "n long, robot string, code int, on boolean, stops list<int>, eur decimal(9,2)"
    columns += ", km double"
    good = ["0", " r", " 0103", " 1", "[1]", " 1,50", " 2,5"]
    # JSON would take the last two, and round one of them.
    misfits = {0: "x", 5: "1.50", 6: "12345678901234567891"}
    bad_cells = [{0}, {5}, {6}, {0, 5, 6}]
    odd = [[misfits[i] if i in bad else cell for i, cell in enumerate(good)] for bad in bad_cells]
    lines = ["n; robot; code; on; stops; eur; km"]
    lines += [";".join(row).replace(";[", "; [") for row in [*[good] * 30, *odd]]

    status, notes = pipe_to_rescue(cluster, table, columns, lines, "--decimal-mark=comma")

    assert status == 0, notes
    rows = cluster.read(table, 34).sort_by("_offset")
    assert [bool(reason) for reason in rows["_bad_reason"].to_pylist()[29:]] == [False] + [True] * 4
    values = [list(row.values())[: len(good)] for row in rows.to_pylist()]
    assert values[0][1:5] == ["r", 103, True, [1]]
    assert values[30:] == [
        [None if i in bad else value for i, value in enumerate(values[0])] for bad in bad_cells
    ]


@pytest.mark.parametrize(
    ("odd", "refusal"),
    [
        (['r,"torn', "r,a,1,2", 'r,5",1,far'], "joins lines that could be rows"),
        (["robot,note,lon,lat"], "another header"),
        (["\ufeffrobot,note,lon,height"], "another header"),
    ],
)
def test_a_line_that_would_spoil_good_rows_ends_a_pipe_that_rescues(
    cluster: DevCluster, table: str, odd: list[str], refusal: str
) -> None:
    header, good = "robot,note,lat,lon", 'r,"a b",1,2'
    lines = [header, *[good] * 30, header, 'r,"two\nlines",1,far', good, *odd, good]

    columns = "robot string, note string, lat double, lon double"
    status, notes = pipe_to_rescue(cluster, table, columns, lines)

    assert status == 1
    assert "line 36: " in notes
    assert refusal in notes
    assert cluster.read(table, 33).num_rows == 33


def test_a_pipe_into_a_wide_table_goes_on_past_a_bad_row(cluster: DevCluster, table: str) -> None:
    columns = ", ".join(["robot string, n long", *(f"{'c' * 100}{i} int" for i in range(100))])
    lines = ["robot,n", *("r,x" if n == 30 else f"r,{n}" for n in range(10_000))]

    status, notes = pipe_to_rescue(cluster, table, columns, lines)

    assert status == 0, notes
    numbers = cluster.read(table, 10_000).sort_by("_offset")["n"].to_pylist()
    assert numbers == [None if n == 30 else n for n in range(10_000)]


def test_a_pipe_ends_at_a_line_that_its_table_refuses(cluster: DevCluster, table: str) -> None:
    add = "--set=firth.unknown-fields=add"
    cluster.firth("table", "create", table, "robot string, n long", "--key=robot", add)
    with piping(cluster, table) as command:
        notes = command.communicate(b'{"robot": "r", "n": true}\n', timeout=120)[1]
        assert command.returncode == 1

    assert b"column 'n'" in notes

"""`firth import` and `firth write`, as a user runs them."""

import csv
import datetime as dt
import gzip
import json
import random
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

import all_types
from bulk import parquet
from dev_cluster import FIRTH, DevCluster, clean_environment


def failure(cluster: DevCluster, *arguments: str) -> str:
    done = cluster.firth(*arguments, check=False)
    assert done.returncode == 1, done.stdout
    assert "\tat " not in done.stderr
    return done.stderr


def test_workers_find_the_store_through_any_node(cluster: DevCluster) -> None:
    _, config = cluster.request("GET", "/iceberg/v1/config")
    assert config["defaults"]["s3.endpoint"] == cluster.store["endpoint"]


def test_parquet_that_fits_is_split_and_copied(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    source = tmp_path / "all.parquet"
    options = {"row_group_size": 500, "write_page_index": True, "use_dictionary": ["robot"]}
    noise = [[random.randbytes(100) for _ in range(9000)]]
    rows = all_types.table(range(9000)).append_column("noise", noise)
    pq.write_table(rows, source, compression="gzip", **options)
    with source.open("rb") as content:
        original = pq.read_metadata(content)

    cluster.firth("import", table, str(source), "--parts", "2", "--expect-rows", "9000")

    assert all_types.values(cluster.read(table, 0)) == all_types.rows(range(9000))
    files = [
        task.file.file_path for task in cluster.catalog().load_table(table).scan().plan_files()
    ]
    copies = [
        pq.read_metadata(f.removeprefix("s3://"), filesystem=cluster.filesystem()) for f in files
    ]
    assert len(copies) == 2
    assert sum(copy.num_row_groups for copy in copies) == original.num_row_groups
    assert {copy.row_group(0).column(0).compression for copy in copies} == {"GZIP"}


def test_parquet_that_does_not_fit_is_converted(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    rows = all_types.table(range(30))
    nanos = rows["instant"].cast(pa.timestamp("ns", "UTC"))
    rows = rows.set_column(rows.schema.get_field_index("instant"), "instant", nanos)
    pq.write_table(rows.slice(0, 15), tmp_path / "a.parquet")
    shouted = rows.slice(15).rename_columns([name.upper() for name in rows.schema.names])
    pq.write_table(shouted, tmp_path / "b.parquet", compression="zstd")
    (tmp_path / "_SUCCESS").touch()
    partitioning = ["--partition-by", "bucket(3, robot)", "--partition-by", "day"]

    cluster.firth("import", table, str(tmp_path), *partitioning, "--ignore-case")

    assert all_types.values(cluster.read(table, 0)) == all_types.rows(range(30))
    one_robot = cluster.catalog().load_table(table).scan("robot = 'robot-3'").to_arrow()
    assert sorted(one_robot["n"].to_pylist()) == [3, 10, 17, 24]


def test_inputs_on_the_store_make_a_table_that_then_takes_streams(
    cluster: DevCluster, table: str
) -> None:
    folder = f"{cluster.store['bucket']}/incoming/{table}"
    contents = {
        "a.csv.gz": gzip.compress(b"robot;n;day\r\nr1;1;31.01.2027\r\n"),
        "b.jsonl": b'{"robot": "r2", "n": 2, "day": "2027-01-31"}\n',
        "deeper/c.parquet": parquet(pa.table({"robot": ["r3"], "n": [3]})),
    }
    for name, content in contents.items():
        with cluster.filesystem().open_output_stream(f"{folder}/{name}", compression=None) as out:
            out.write(content)

    cluster.firth("import", table, f"s3://{folder}", "--key", "robot")
    with subprocess.Popen(
        [FIRTH, "write", table],
        env={**clean_environment(), **cluster.environment()},
        stdin=subprocess.PIPE,
    ) as tail:
        assert tail.stdin
        tail.stdin.write(b'{"robot": "r4", "n": 4}\n')
        tail.stdin.flush()
        rows = cluster.read(table, 4).sort_by("n")
    assert tail.returncode == 0

    assert rows["day"].to_pylist() == [dt.date(2027, 1, 31)] * 2 + [None] * 2
    assert rows["_offset"].to_pylist() == [None, None, None, 0]


def test_small_inputs_share_files_and_keep_their_long_text(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    def text(n: int) -> str:
        words = f'"Zürich" слово {n % 50 if n < 2000 else n} 🤖\n'
        return words * (20_000 if n % 997 == 0 else n % 50 + 1)

    rows = [{"n": n, "text": text(n)} for n in range(6000)]
    for number in range(60):
        own = rows[100 * number : 100 * number + 100]
        if number % 3 == 0:
            pyarrow.csv.write_csv(pa.Table.from_pylist(own), tmp_path / f"{number}.csv")
        else:
            lines = (json.dumps(row, ensure_ascii=number % 3 == 1) + "\n" for row in own)
            (tmp_path / f"{number}.jsonl").write_text("".join(lines))

    done = cluster.firth("import", table, str(tmp_path), "--parts", "1", "--json")

    assert json.loads(done.stdout)["files"] <= 32, "a part reads at most that many inputs at once"
    assert cluster.read(table, len(rows)).sort_by("n").to_pylist() == rows


def test_small_inputs_share_the_files_of_a_partition(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    rows = [{"n": n, "site": f"site-{n % 2}"} for n in range(2000)]
    for number in range(200):
        own = pa.Table.from_pylist(rows[10 * number : 10 * number + 10])
        pyarrow.csv.write_csv(own.select([number % 2, 1 - number % 2]), tmp_path / f"{number}.csv")

    options = ["--partition-by", "site", "--parts", "1", "--json"]
    done = cluster.firth("import", table, str(tmp_path), *options)

    assert json.loads(done.stdout)["files"] <= 2 * 32, "a part reads at most 32 inputs at once"
    for site in range(2):
        found = cluster.catalog().load_table(table).scan(f"site == 'site-{site}'").to_arrow()
        assert found.sort_by("n").to_pylist() == rows[site::2]


def test_a_bad_row_deep_in_a_split_file_is_named(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    source = tmp_path / "notes.csv"
    with source.open("w", newline="") as out:
        csv.writer(out).writerows(
            [("n", "note")]
            + [("oops" if n == 90_000 else n, f"{n}\nmore " * 3) for n in range(10**5)]
        )

    message = failure(cluster, "import", table, str(source), "--parts", "4")

    assert f"{source}, line {2 + 4 * 90_000}, column 'n': 'oops' is not a long" in message
    assert not cluster.catalog().table_exists(table)


def test_an_inferred_double_does_not_round_a_late_integer(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    large = 2**53 + 1
    lines, files = tmp_path / "v.jsonl", tmp_path / "parquet"
    lines.write_text('{"v": 0.5}\n' * 200_000 + json.dumps({"v": large}))
    files.mkdir()
    pq.write_table(pa.table({"v": [0.5]}), files / "a.parquet")
    pq.write_table(pa.table({"v": [1, large]}), files / "b.parquet")

    for source, place in (lines, "v.jsonl, line 200001"), (files, "b.parquet, row 2"):
        name = f"{table}_{source.stem}"
        message = failure(cluster, "import", name, str(source), "--parts", "2")
        assert f"{place}, column 'v': '{large}' would be changed as a double" in message
        assert not cluster.catalog().table_exists(name)


def test_a_column_that_is_only_in_folder_names_is_not_dropped(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    pq.write_to_dataset(pa.table({"n": [1], "depot": ["north"]}), tmp_path, ["depot"])
    assert "Column 'depot'" in failure(cluster, "import", table, str(tmp_path), "--schema=n long")


def test_steps_and_a_changed_input(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    for n in range(4):
        (tmp_path / f"{n}.csv").write_text(f"n\n{n}\n")
    job = [table, str(tmp_path), "--parts", "2"]
    name = cluster.firth("import", "plan", *job).stdout.strip()
    cluster.firth("import", "work", name, "--share", "0/2")
    assert "Missing: [1]" in cluster.firth("import", "status", name).stdout
    assert "1/2 parts  " + name in cluster.firth("import", "list").stdout

    (tmp_path / "3.csv").write_text("n\n33\n")
    assert f"{tmp_path}/3.csv has changed" in failure(cluster, "import", "work", name)
    (tmp_path / "0.csv").write_text("n\n10\n")
    assert f"{tmp_path}/0.csv has changed" in failure(cluster, "import", *job)

    cluster.firth("import", "abort", name)
    cluster.firth("import", *job)
    assert sorted(cluster.read(table, 0)["n"].to_pylist()) == [1, 2, 10, 33]


def test_write_takes_all_of_its_files_or_none_and_can_be_repeated(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    schema = pa.schema([("robot", pa.string()), ("n", pa.int64())])
    cluster.catalog().create_table(table, schema, properties={"firth.bucket-key": "robot"})
    good, keyless, last = (tmp_path / name for name in ["good.csv", "keyless.csv", "last.json"])
    good.write_text("Robot,N\n" + "".join(f"r{n % 9},{n}\n" for n in range(200_000)))
    keyless.write_text("Robot,N\nr1,1\n,2\n")
    last.write_text(json.dumps([{"robot": f"r{n}", "n": -1} for n in range(9)], indent=2))

    assert "keyless.csv, line 3, column 'robot'" in failure(
        cluster, "write", table, str(good), str(keyless)
    )
    said = [cluster.firth("write", table, str(good), "--writer", "batch-1").stdout for _ in "ab"]
    assert f"Wrote 0 row(s) to {table}. It already had the other 200000" in said[1]
    assert "used for other rows" in failure(
        cluster, "write", table, str(last), "--writer", "batch-1"
    )
    cluster.firth("write", table, str(last))

    assert sorted(cluster.read(table, 200_009)["n"].to_pylist()) == [-1] * 9 + [*range(200_000)]


def test_a_second_import_must_say_that_it_appends(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "rows.csv").write_text("robot,n\nr1,1\n")
    job = ["import", table, str(tmp_path)]
    cluster.firth(*job, "--id", table, "--key", "robot")

    assert f"was made by import {table}. To add" in failure(cluster, *job)
    cluster.firth(*job, "--append")
    assert cluster.read(table, 0).num_rows == 2

    # So it is with a table that an import made before tables named theirs.
    loaded = cluster.catalog().create_table(f"{table}_old", pa.schema([("n", pa.int64())]))
    loaded.append(pa.table({"n": [1]}))
    assert "--append" in failure(cluster, "import", f"{table}_old", str(tmp_path))


def test_a_row_of_units_can_be_left_out(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    (tmp_path / "rows.csv").write_text("robot,speed\n,m/s\nr1,1.5\n")

    cluster.firth("import", table, str(tmp_path), "--skip-rows", "1")
    assert cluster.read(table, 0).to_pylist() == [{"robot": "r1", "speed": 1.5}]

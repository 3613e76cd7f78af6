"""Columns that come from folders' names, are left out, or could be taken for each other."""

import datetime as dt
import decimal
import uuid
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import firth
from dev_cluster import DevCluster


def refusal(cluster: DevCluster, *arguments: Path | str) -> str:
    done = cluster.firth(*map(str, arguments), check=False)
    assert done.returncode == 1, done.stderr
    return done.stderr


def save(path: Path, content: str | pa.Table) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    if isinstance(content, str):
        path.write_text(content)
    else:
        pq.write_table(content, path, row_group_size=1)


def test_folders_give_columns_to_files_of_every_format(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    save(tmp_path / "day=2027-01-01/m=01/at=a%2Fb+c%/0", pa.table({"n": [0, 1]}))
    save(tmp_path / "day=2027-01-02/m=12/at=Z%C3%BCrich/0", "n\n2\n")
    save(tmp_path / "day=__HIVE_DEFAULT_PARTITION__/m=12/at=x/0", '{"n": 3} {"n": 4, "at": "x"}')
    first, second = dt.date(2027, 1, 1), dt.date(2027, 1, 2)
    rows = [
        (0, "a/b+c%", first, "01"),
        (1, "a/b+c%", first, "01"),
        (2, "Zürich", second, "12"),
        (3, "x", None, "12"),
        (4, "x", None, "12"),
    ]

    cluster.firth("import", table, str(tmp_path), "--partition-by=day", "--key=n")
    cluster.firth("write", table, str(tmp_path), "--again")

    read = cluster.read(table, 10).select(["n", "at", "day", "m"]).sort_by("n").to_pylist()
    assert [tuple(row.values()) for row in read] == [row for row in rows for _ in "ab"]
    assert len(cluster.catalog().load_table(table).scan("day = '2027-01-01'").to_arrow()) == 4


def test_a_parquet_file_must_agree_with_its_folder(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    save(tmp_path / "depot=north/a", pa.table({"depot": ["north", "east"]}))

    assert "--ignore-folder-columns" in refusal(cluster, "import", table, tmp_path)


def test_a_folder_fills_a_column_of_any_plain_type(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    key = uuid.uuid4()
    columns = {
        "boolean": ("true", True),
        "int": ("-07", -7),
        "float": ("1.5", 1.5),
        "double": ("0.1", 0.1),
        "decimal(5,2)": ("-1.25", decimal.Decimal("-1.25")),
        "decimal(30,2)": ("-1.25", decimal.Decimal("-1.25")),
        "timestamptz": ("2027-01-05 10%3A00%3A00", dt.datetime(2027, 1, 5, 10, tzinfo=dt.UTC)),
        "uuid": (str(key), key),
        "string not null": ("x" * 200, "x" * 200),
    }
    folder = tmp_path.joinpath(*(f"c{n}={text}" for n, (text, _) in enumerate(columns.values())))
    save(folder / "a", pa.table({"n": [1, 1]}))
    save(folder / "b", "n\n1\n")
    save(folder / "c", '{"n": 1}')
    schema = ", ".join(f"c{n} {kind}" for n, kind in enumerate(columns))

    cluster.firth("import", table, str(folder), "--schema", f"{schema}, n long")

    read = [list(row.values()) for row in cluster.read(table, 4).to_pylist()]
    assert read == [[value for _, value in columns.values()] + [1]] * 4


def test_a_folder_that_fits_no_column_is_refused(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    save(file := tmp_path / "depot=north/a.csv", "n\n1\n")
    job = "import", table, str(file), "--schema"
    assert "--ignore-folder-columns" in refusal(cluster, *job, "n long")
    assert "'north' is not a long" in refusal(cluster, *job, "n long, depot long")
    cluster.firth(*job, "n long", "--skip-column=depot", "--expect-rows=1")


def test_files_do_not_spell_a_column_in_two_ways(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    # The plan's sample of 16 files passes over this one, so only a worker meets it.
    for n in range(17):
        save(tmp_path / f"{n:02}", pa.table({"n": [n], "p": [{"V" if n == 15 else "v": 1.5}]}))
    job = "import", table, str(tmp_path)
    message = "'p.v' and 'p.V' would fill one column"

    assert message in refusal(cluster, *job, "--id", table)
    cluster.firth("import", "abort", table)
    assert message in refusal(cluster, "import", table, tmp_path / "14", tmp_path / "15")
    cluster.firth(*job, "--ignore-case", "--key=n", "--expect-rows=17")
    assert message in refusal(cluster, "write", table, tmp_path)


def test_parquet_columns_can_be_left_out(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    frame = pd.DataFrame({"raw": [[{"a": 1, "b": 2}]] * 4, "n": range(4)})
    frame[frame.n != 1].to_parquet(tmp_path / "a")
    job = "import", table, str(tmp_path), "--schema", "n long", "--skip-column=raw"
    assert "left out pandas' unnamed index" in cluster.firth(*job).stderr
    assert cluster.read(table, 3).to_pydict() == {"n": [0, 2, 3]}

    frame.set_axis(pd.date_range("2027-01-05", periods=4)).to_parquet(tmp_path / "a")
    assert "--skip-column" in refusal(cluster, "import", f"{table}_times", *job[2:])


@pytest.mark.parametrize("int96", [False, True])
def test_nanoseconds_are_cut_or_kept(
    cluster: DevCluster, table: str, tmp_path: Path, int96: bool
) -> None:
    nanos = [1_799_143_200_123_456_789, 1_001]
    rows = pa.table({"t": pa.array([nanos], pa.list_(pa.timestamp("ns", "UTC")))})
    pq.write_table(rows, tmp_path / "a", use_deprecated_int96_timestamps=int96)
    assert "--nanos truncate" in refusal(cluster, "import", f"{table}_as_is", tmp_path)

    cluster.firth("import", table, str(tmp_path), "--nanos=long")
    assert cluster.read(table, 1)["t"].to_pylist() == [nanos]
    assert "give --nanos long" in refusal(cluster, "import", table, tmp_path / "a", "--append")
    cluster.firth("import", f"{table}_cut", str(tmp_path), "--nanos=truncate")
    cut = cluster.read(f"{table}_cut", 1)["t"].cast(pa.list_(pa.int64()))
    assert cut.to_pylist() == [[n // 1000 for n in nanos]]


def test_a_table_may_ask_for_nanoseconds_to_be_cut(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "a.csv").write_text("t\n1970-01-01T00:00:00.000001999Z\n")
    cluster.firth("import", table, str(tmp_path), "--set=firth.time.nanos=truncate")
    pq.write_table(pa.table({"t": pa.array([2_999], pa.timestamp("ns", "UTC"))}), tmp_path / "b")
    cluster.firth("import", table, str(tmp_path), "--new-files")

    assert sorted(cluster.read(table, 2)["t"].cast(pa.int64()).to_pylist()) == [1, 2]


def test_python_loses_no_index(cluster: DevCluster, table: str) -> None:
    frame = pd.DataFrame({"k": ["a", "b"], "n": [5, 7]})
    lossy = [
        frame.set_axis(pd.date_range("2027-01-05", periods=2)),
        frame.set_axis(["x", "y"]),
        frame.set_axis([0.5, 1.5]),
        frame.rename_axis("n"),
        pd.concat([frame, frame], keys=[2026, 2027]),
        pa.Table.from_pandas(frame[["k"]].rename_axis("n")),
    ]
    whole = [
        frame.set_axis([9, 3]),
        frame.set_index("k", drop=False),
        frame.set_index("k", append=True),
        frame.set_axis(frame["k"].array),
    ]
    cluster.firth("table", "create", table, "k string, n long", "--key=k")
    with firth.Client(cluster.url) as client:
        job = client.bulk_import(table)
        job.plan(table, 1)
        writer = client.writer(table)
        for rows in lossy:
            with pytest.raises(firth.FirthError, match="would be lost"):
                writer.write(rows).result()
            with pytest.raises(firth.FirthError, match="would be lost"):
                job.write(0, rows, cluster.filesystem())
        for rows in whole:
            writer.write(rows).result()
    read = cluster.read(table, 8).select(["k", "n"]).sort_by("k").to_pylist()
    assert read == [{"k": "a", "n": 5}] * 4 + [{"k": "b", "n": 7}] * 4


def test_an_import_makes_no_table_that_pyiceberg_cannot_read(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    save(tmp_path / "a.csv", "n,__filename\n1,a\n")
    done = cluster.firth("import", table, str(tmp_path), check=False)
    assert "'__filename'" in done.stderr
    cluster.firth("import", table, str(tmp_path), "--skip-column=__filename")
    assert cluster.read(table, 1).num_rows == 1

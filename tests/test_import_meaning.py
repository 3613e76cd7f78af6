"""`firth import` keeps what a file means, also where that is not in its columns, or refuses it."""

import decimal
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dev_cluster import DevCluster


def refusal(cluster: DevCluster, table: str, *arguments: Path | str) -> str:
    done = cluster.firth("import", table, *map(str, arguments), check=False)
    assert done.returncode == 1, done.stderr
    return done.stderr


def test_a_column_in_the_name_of_any_folder(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    folder = tmp_path / "more" / "city=Oslo"
    folder.mkdir(parents=True)
    (tmp_path / "a.csv").write_text("n,city\n1,Bern\n")
    (folder / "a.csv").write_text("n,city\n2,Oslo\n")
    (folder / "b.csv").write_text("n\n3\n")

    cluster.firth("import", table, str(tmp_path / "a.csv"), str(tmp_path / "more"))
    assert cluster.read(table, 3).sort_by("n")["city"].to_pylist() == ["Bern", "Oslo", "Oslo"]


def test_columns_stay_inferred_for_later_imports(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "a.csv").write_text("code\n42\n")
    (tmp_path / "b.csv").write_text("code\n0043\n")
    cluster.firth("import", table, str(tmp_path / "a.csv"))

    assert "'0043' would be changed" in refusal(cluster, table, tmp_path / "b.csv", "--append")
    cluster.firth("table", "alter", table, "--unset", "firth.inferred-columns")
    cluster.firth("import", table, str(tmp_path / "b.csv"), "--append", "--id", table)
    assert sorted(cluster.read(table, 2)["code"].to_pylist()) == [42, 43]


def test_durations_have_one_unit(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    # The plan's sample of 16 files passes over this one, so only a worker meets it.
    odd = tmp_path / "15.parquet"
    for n in range(17):
        laps = pa.array([[n]], pa.list_(pa.duration("us" if n == 15 else "ms")))
        pq.write_table(pa.table({"laps": laps}), tmp_path / f"{n:02}.parquet")
    message = f"{odd}: column 'laps' is a duration in microseconds"

    assert message in refusal(cluster, f"{table}_all", tmp_path, "--id", f"{table}_all")
    cluster.firth("import", "abort", f"{table}_all")
    cluster.firth("import", table, str(tmp_path / "00.parquet"), str(tmp_path / "01.parquet"))
    assert message in refusal(cluster, table, odd, "--append")


def test_periods_have_one_unit(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    for unit in "MD":
        periods = pd.period_range("2027-01-01", periods=2, freq=unit)
        pd.DataFrame({"due": periods}).to_parquet(tmp_path / f"{unit}.parquet")

    assert "column 'due' is a period" in refusal(cluster, table, tmp_path)
    cluster.firth("table", "create", table, "due long", "--key=due")
    written = cluster.firth("write", table, str(tmp_path), check=False)
    assert (written.returncode, "column 'due' is a period" in written.stderr) == (1, True)


def test_an_index_that_is_only_in_the_footer(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    frame = pd.DataFrame({"kg": [1, 2, 3]}, index=pd.RangeIndex(10, 15, 2, name="parcel"))
    frame.to_parquet(tmp_path / "a.parquet")
    assert "'parcel' is only a range" in refusal(cluster, table, tmp_path)

    frame.to_parquet(tmp_path / "a.parquet", index=True)
    frame.reset_index().to_parquet(tmp_path / "b.parquet")
    cluster.firth("import", table, str(tmp_path))
    assert sorted(cluster.read(table, 6)["parcel"].to_pylist()) == [10, 10, 12, 12, 14, 14]


def test_large_doubles_keep_every_digit(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    numbers = [2**62 + 1024, -(2**60), 7]
    doubles = [float(n) for n in numbers]
    pq.write_table(pa.table({"a": doubles, "b": doubles}), tmp_path / "a.parquet")

    cluster.firth("import", table, str(tmp_path), "--schema", "a long, b decimal(22,2)")

    read = cluster.read(table, 3).to_pydict()
    assert read == {"a": numbers, "b": [decimal.Decimal(n) for n in numbers]}


@pytest.mark.parametrize(
    "values",
    [
        pa.array([2.0**-n for n in range(120)], pa.float32()),
        pa.array([list(range(n, n + n % 10)) for n in range(3000)]),
    ],
    ids=["small floats", "pages without values"],
)
def test_good_files_are_split_into_partitions(
    cluster: DevCluster, table: str, tmp_path: Path, values: pa.Array
) -> None:
    numbers = range(len(values))
    rows = pa.table({"n": numbers, "side": [n % 2 for n in numbers], "v": values})
    pq.write_table(rows, tmp_path / "a.parquet", data_page_size=100, write_batch_size=7)

    cluster.firth("import", table, str(tmp_path), "--partition-by", "side")

    assert cluster.read(table, len(values)).sort_by("n").to_pylist() == rows.to_pylist()


def test_totals_are_not_added_to_the_rows(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text("item,n\nbolt,2\nnut,3\nTotal,5\n")
    assert "looks like totals" in refusal(cluster, table, tmp_path)
    cluster.firth("import", table, str(tmp_path), "--keep-totals", "--expect-rows=3")


def test_a_chosen_double_refuses_text_that_it_would_round(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "a.csv").write_text(f"n\n{2**53 + 1}\n")
    assert "would be changed" in refusal(cluster, table, tmp_path, "--schema", "n double")

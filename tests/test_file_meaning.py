"""What a file means is kept across many files, and by `firth write` as by `firth import`."""

from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import firth
from dev_cluster import DevCluster


def save_lap(path: Path, unit: str | None) -> str:
    lap = pa.array([5], pa.duration(unit)) if unit else pa.nulls(1)
    pq.write_table(pa.table({"n": [1], "lap": lap}), path)
    return str(path)


def test_a_unit_that_no_sampled_file_has(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    # The plan's sample of 16 files takes every third one.
    for n in range(46):
        save_lap(tmp_path / f"{n:02}.parquet", {1: "ms", 2: "us"}.get(n))
    command = "import", table, str(tmp_path), "--schema", "n long, lap long", "--allow-copies"
    assert "elsewhere a duration in" in cluster.firth(*command, check=False).stderr

    save_lap(tmp_path / "02.parquet", "ms")
    cluster.firth(*command, "--expect-rows=46")


def test_a_unit_holds_under_a_former_name(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    same = save_lap(tmp_path / "a.parquet", "ms")
    cluster.firth("import", table, same, "--key=n")
    cluster.firth("table", "alter", table, "--rename", "lap=round")

    other = cluster.firth("write", table, save_lap(tmp_path / "b.parquet", "us"), check=False)
    assert "elsewhere a duration in milliseconds" in other.stderr
    cluster.firth("write", table, same, "--again")


def test_an_index_that_is_only_in_several_footers(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    frame = pd.DataFrame({"kg": range(6)}, index=pd.RangeIndex(100, 106, name="parcel"))
    rows = pa.Table.from_pandas(frame)
    for start in 0, 3:
        pq.write_table(rows.slice(start, 3), tmp_path / f"{start}.parquet")

    done = cluster.firth("import", table, str(tmp_path), check=False)
    assert "pandas index 'parcel' is only a range" in done.stderr
    cluster.firth("import", table, str(tmp_path / "0.parquet"), "--expect-rows=3")


def test_a_write_does_not_change_a_value_of_an_inferred_column(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "a.csv").write_text("n,code\n1,42\n")
    (tmp_path / "b.csv").write_text("n,code\n2,0043\n")
    cluster.firth("import", table, str(tmp_path / "a.csv"), "--key=n")

    done = cluster.firth("write", table, str(tmp_path / "b.csv"), check=False)
    assert "'0043' would be changed" in done.stderr

    with cluster.catalog().load_table(table).transaction() as change:
        change.remove_properties("firth.inferred-columns")
    cluster.firth("write", table, str(tmp_path / "b.csv"))


def test_a_unit_belongs_to_its_member(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    def save(name: str, **units: str) -> None:
        kind = pa.struct([(member, pa.duration(unit)) for member, unit in units.items()])
        pq.write_table(
            pa.table({"leg": pa.array([dict.fromkeys(units, 5)], kind)}), tmp_path / name
        )

    save("a.parquet", wait="ms", drive="us")
    save("b.parquet", drive="ms", wait="us")
    done = cluster.firth("import", table, str(tmp_path), check=False)
    assert "would lose their meaning" in done.stderr

    save("b.parquet", drive="us", wait="ms")
    cluster.firth("import", table, str(tmp_path), "--expect-rows=2")


@pytest.mark.parametrize("kind", [pa.duration("s"), pa.timestamp("ms")], ids=str)
def test_python_does_not_take_a_time_for_a_number(
    cluster: DevCluster, table: str, kind: pa.DataType
) -> None:
    with firth.Client(cluster.url) as client:
        job = client.bulk_import(table)
        job.plan(table, 1, pa.schema({"v": pa.int64()}))
        with pytest.raises(firth.FirthError, match="would lose its unit"):
            job.write(0, pa.table({"v": pa.array([5], kind)}), cluster.filesystem())


def test_a_write_without_a_header_is_repeated_after_a_column_was_added(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "a.csv").write_text("r,1\nr,2\n")
    cluster.firth("table", "create", table, "k string, n long", "--key=k")
    command = "write", table, str(tmp_path / "a.csv"), "--no-header", "--writer=w"
    cluster.firth(*command)
    cluster.firth("table", "alter", table, "--add", "z long")

    assert "it has 2 cell(s)" in cluster.firth(*command[:-1], "--writer=new", check=False).stderr
    again = cluster.firth(*command)
    assert "already had the other 2" in again.stdout

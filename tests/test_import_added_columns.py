"""Files give a table with `firth.unknown-fields=add` the columns that it lacks."""

import datetime as dt
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dev_cluster import DevCluster

ADD = "--set=firth.unknown-fields=add"


def types(cluster: DevCluster, table: str, *names: str) -> list[str]:
    schema = cluster.catalog().load_table(table).schema()
    return [str(schema.find_type(name)) for name in names]


def test_one_text_of_many_has_another_column_or_fractions(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    for n in range(60):
        (tmp_path / f"{n:02}.csv").write_text(f"robot,km\n{n},0\n")
    (tmp_path / "37.csv").write_text("robot,km,lidar\n37,0,31.5\n")
    (tmp_path / "38.csv").write_text("robot,km\n38,0.5\n")

    cluster.firth("import", table, str(tmp_path))

    rows = cluster.read(table, 60).sort_by("robot").to_pylist()
    assert (rows[37]["lidar"], rows[38]["km"]) == (31.5, 0.5)


def test_later_nights_add_and_widen_columns(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    schema = "--schema=n int, pose struct<x: float>"
    nightly = "import", table, str(tmp_path), "--new-files", ADD, schema
    (tmp_path / "1.json").write_text('{"n": 1, "pose": {"x": 1.5}}')
    cluster.firth(*nightly)
    laps = pa.array([dt.timedelta(seconds=1)], pa.duration("ms"))
    wider = {"n": [2**40], "pose": [{"x": 0.1, "y": 2}], "laps": laps}
    pq.write_table(pa.table(wider), tmp_path / "2.parquet")
    assert "Widened the column 'n' to long" in cluster.firth(*nightly).stderr
    (tmp_path / "depot=north").mkdir()
    (tmp_path / "depot=north/3.csv").write_text("N,log.level,spare\n3,info,\n")
    cluster.firth(*nightly)
    (tmp_path / "4.csv").write_text("n,spare\n4,9.5\n")
    cluster.firth(*nightly)

    assert types(cluster, table, "pose.x", "pose.y", "spare") == ["double", "long", "double"]
    rows = cluster.read(table, 4).sort_by("n").to_pylist()
    assert [row["n"] for row in rows] == [1, 3, 4, 2**40]
    assert (rows[1]["log.level"], rows[1]["depot"], rows[2]["spare"]) == ("info", "north", 9.5)
    assert (rows[3]["pose"], rows[3]["laps"]) == ({"x": 0.1, "y": 2}, 1000)

    other_unit = {"n": [5], "laps": laps.cast(pa.duration("us"))}
    pq.write_table(pa.table(other_unit), tmp_path / "5.parquet")
    assert "one unit" in cluster.firth(*nightly, check=False).stderr


def test_what_adds_no_column(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    def refusal(text: str) -> str:
        (tmp_path / "a.csv").write_text(text)
        done = cluster.firth("import", table, str(tmp_path), "--append", check=False)
        assert done.returncode == 1
        return done.stderr

    cluster.firth("table", "create", table, "n long, x long")
    assert "firth.unknown-fields=add" in refusal("n,new\n1,2\n")
    limit = "--set=firth.unknown-fields.max-columns=3"
    cluster.firth("table", "alter", table, ADD, limit, "--rename=x=east")

    assert "over 3 columns" in refusal("n,a,b\n1,2,3\n")
    assert "no such column" in refusal("title\nTrips\n")
    assert "_file" in refusal("n,_file\n1,2\n")
    assert cluster.catalog().load_table(table).schema().column_names == ["n", "east"]


def test_an_added_column_changes_no_later_value(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    def load(command: str, text: str) -> str:
        file = tmp_path / f"{len(list(tmp_path.iterdir()))}.txt"
        file.write_text(text)
        done = cluster.firth(command, table, str(file), check=False)
        return done.stderr if done.returncode else ""

    cluster.firth("table", "create", table, "n long, km double", "--key=n", ADD)
    assert not load("import", "n,code,at\n1,12,2027-01-05 10:00:00\n")

    for command in "import", "write":
        assert "firth.inferred-columns" in load(command, "n,code\n2,0012\n")
        assert "would be changed" in load(command, '{"n": 3, "at": "2027-01-05T10:00:00+02:00"}')
    assert not load("import", "n,km\n4,0.12345678901234567890123\n"), "its type was chosen"


def test_an_empty_column_does_not_fix_the_type_of_a_streamed_field(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    cluster.firth("table", "create", table, "n long", "--key=n", ADD)
    (tmp_path / "a.csv").write_text("n,lidar\n1,\n")

    assert "'lidar' is left out" in cluster.firth("import", table, str(tmp_path)).stderr
    (tmp_path / "b.json").write_text('{"n": 3, "lidar": null}')
    assert "'lidar' is left out" in cluster.firth("write", table, str(tmp_path / "b.json")).stderr

    path, row = f"/api/tables/{table}/writes", {"n": 2, "lidar": 7.5}
    assert cluster.request("POST", path, row, {"Idempotency-Key": "robot:1"})[0] == 200
    assert types(cluster, table, "lidar") == ["double"]


def test_a_column_that_once_partitioned_a_stream_stays_narrow(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    cluster.firth(
        "table", "create", table, "n long, site int", "--key=n", "--partition-by=site", ADD
    )
    with cluster.catalog().load_table(table).update_spec() as spec:
        spec.remove_field("site")
    pq.write_table(pa.table({"n": [1], "site": [2], "km": [0.5]}), tmp_path / "a.parquet")

    cluster.firth("import", table, str(tmp_path))

    assert types(cluster, table, "site", "km") == ["int", "double"]


def test_racing_jobs_each_get_their_column(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    cluster.firth("table", "create", table, "n long", "--key=n", ADD)
    files = [tmp_path / f"{name}.csv" for name in "ab"]
    for file in files:
        file.write_text(f"n,{file.stem},both\n1,2,3\n")

    with ThreadPoolExecutor() as jobs:
        list(jobs.map(lambda file: cluster.firth("import", table, str(file)), files))

    rows = cluster.read(table, 2).to_pylist()
    assert {(row["a"], row["b"], row["both"]) for row in rows} == {(2, None, 3), (None, 2, 3)}


def test_a_written_file_adds_its_columns_and_a_repeat_nothing(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    cluster.firth("table", "create", table, "n long", "--key=n", ADD)
    file = tmp_path / "a.csv"
    file.write_text("n,km\n1,0\n2,0.5\n")

    assert "Wrote 2" in cluster.firth("write", table, str(file)).stdout
    cluster.firth("table", "alter", table, "--add=other long")
    assert "Wrote 0" in cluster.firth("write", table, str(file)).stdout

    assert sorted(cluster.read(table, 2)["km"].to_pylist()) == [0, 0.5]


@pytest.mark.parametrize("command", ["import", "write"])
def test_both_commands_take_former_names_and_wider_types(
    cluster: DevCluster, table: str, tmp_path: Path, command: str
) -> None:
    cluster.firth("table", "create", table, "n long, km float, site string", "--key=n", ADD)
    cluster.firth("table", "alter", table, "--rename=km=distance", "--rename=site=depot")
    (folder := tmp_path / "site=north").mkdir()
    (folder / "a.csv").write_text("n,km\n1,0.5\n")
    (folder / "b.json").write_text('{"n": 2, "km": 1.5}')
    pq.write_table(pa.table({"n": [3], "km": [0.1]}), folder / "c.parquet")
    cluster.firth(command, table, str(tmp_path))
    rows = cluster.read(table, 3).sort_by("n").to_pydict()
    assert (rows["distance"], rows["depot"]) == ([0.5, 1.5, 0.1], ["north"] * 3)
    assert "km" not in rows


def test_a_key_beyond_the_sample_gets_its_column(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    for night, (command, *options) in enumerate(
        [["import", "--key=n", ADD], ["import", "--new-files"], ["write"]]
    ):
        rows = [f'{{"n": {night}, "pad": "{"x" * 1000}"}}'] * 1200
        (file := tmp_path / f"{night}.json").write_text(
            "\n".join([*rows, f'{{"n": 9, "late{night}": 0.5}}'])
        )
        cluster.firth(command, table, str(file), *options)
    assert types(cluster, table, "late0", "late1", "late2") == ["double"] * 3
    assert cluster.read(table, 3603).num_rows == 3603


def test_a_key_beyond_the_sample_gets_its_column_though_the_job_plans_only_once(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    rows = [f'{{"n": 1, "pose": {{"x": 1}}, "pad": "{"x" * 1000}"}}'] * 1200
    for name, last in ("a", '{"n": 9, "late": 0.5}'), ("b", '{"n": 9, "pose": {"y": 0.5}}'):
        (tmp_path / name).write_text("\n".join([*rows, last]))

    cluster.firth("import", table, str(tmp_path / "a"), "--id", table, ADD)
    plan = "import", "plan", table, str(tmp_path / "b"), "--append", "--parts=3"
    job = cluster.firth(*plan).stdout.strip()
    cluster.firth("import", "work", job)
    cluster.firth("import", "commit", job)

    assert types(cluster, table, "late", "pose.y") == ["double"] * 2
    assert cluster.read(table, 2402).num_rows == 2402


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it searches only up to 4 GiB")
def test_so_does_one_in_a_planned_job_of_any_size(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    row = f'{{"n": 1, "pad": "{"x" * 1000}"}}\n'
    (tmp_path / "a.json").write_text(row * 1200 + '{"n": 9, "late": 0.5}\n')
    (large := tmp_path / "b.json").write_text(row.replace("1", "2") * 3000)
    os.truncate(large, 4 << 30)  # The hole takes no space, and no worker gets as far.
    plan = "import", "plan", table, str(tmp_path), "--parts=2", "--no-split", ADD
    if (planned := cluster.firth(*plan, check=False)).returncode:
        pytest.fail(planned.stderr)
    job = planned.stdout.strip()

    worked = cluster.firth("import", "work", job, "--part=0", check=False)

    cluster.firth("import", "abort", job)
    assert worked.returncode == 0, worked.stderr

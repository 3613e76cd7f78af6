"""An import commits no file whose rows have reached its table since it was planned."""

import os
from pathlib import Path

import pytest

from dev_cluster import DevCluster


@pytest.mark.parametrize("mode", [[], ["--new-files"]])
@pytest.mark.parametrize("rival", ["import", "write"])
def test_a_copy_that_is_loaded_after_the_plan_stops_the_commit(
    cluster: DevCluster, table: str, tmp_path: Path, mode: list[str], rival: str
) -> None:
    cluster.firth("table", "create", table, "robot string, n long", "--key=robot")
    planned, copy = tmp_path / "planned.csv", tmp_path / "copy.csv"
    for file in planned, copy:
        file.write_text("robot,n\nr1,1\nr2,2\n")
    os.utime(copy, (1e9, 1e9))
    job = cluster.firth("import", "plan", table, str(planned), "--parts=1", *mode).stdout.strip()
    cluster.firth("import", "work", job)
    cluster.firth(rival, table, str(copy))
    assert "has already had" in cluster.firth("import", "commit", job, check=False).stderr
    assert cluster.read(table, 2).num_rows == 2


@pytest.mark.parametrize("rival", ["import", "write"])
@pytest.mark.parametrize("rows", [1, 3])
def test_a_longer_or_shorter_copy_that_is_loaded_after_the_plan_stops_a_plain_import(
    cluster: DevCluster, table: str, tmp_path: Path, rival: str, rows: int
) -> None:
    cluster.firth("table", "create", table, "robot string, n long", "--key=robot")
    planned, copy = tmp_path / "planned.csv", tmp_path / "copy.csv"
    for file, count in (planned, 2), (copy, rows):
        file.write_text("robot,n\n" + "".join(f"r{n},{n}\n" for n in range(count)))
    job = cluster.firth("import", "plan", table, str(planned), "--parts=1").stdout.strip()
    cluster.firth("import", "work", job)
    cluster.firth(rival, table, str(copy))
    assert "has already had" in cluster.firth("import", "commit", job, check=False).stderr
    assert "copy" in cluster.firth("import", table, str(planned), "--parts=1", check=False).stderr
    assert cluster.read(table, rows).num_rows == rows


@pytest.mark.parametrize("rival", ["import", "write"])
def test_a_plain_import_gets_past_another_file_with_its_first_row(
    cluster: DevCluster, table: str, tmp_path: Path, rival: str
) -> None:
    cluster.firth("table", "create", table, "robot string, n long", "--key=robot")
    (planned := tmp_path / "planned.csv").write_text("robot,n\nboot,0\nr1,1\n")
    (other := tmp_path / "other.csv").write_text("robot,n\nboot,0\nr2,2\n")
    cluster.firth("import", "plan", table, str(planned))
    cluster.firth(rival, table, str(other))
    cluster.firth("import", table, str(planned))
    assert sorted(cluster.read(table, 4)["n"].to_pylist()) == [0, 0, 1, 2]

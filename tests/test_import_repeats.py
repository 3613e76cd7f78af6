"""What an import leaves for the commands that follow it."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from dev_cluster import DevCluster


def test_the_same_files_are_a_repeat_however_they_are_planned(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    for n in range(2):
        (tmp_path / f"{n}.csv").write_text(f"k,v\nr{n},{n}\n")
    cluster.firth("table", "create", table, "k string, v long", "--key=k")
    command = "import", table, str(tmp_path)
    cluster.firth(*command, f"--id={table}-1", "--parts=1")
    cluster.firth("table", "alter", table, "--add", "w long")

    again = cluster.firth(*command, f"--id={table}-2", "--parts=2", check=False)
    assert "has already had 2 of these 2 file(s)" in again.stderr
    cluster.firth(*command, f"--id={table}-2", "--append")
    assert cluster.read(table, 0).num_rows == 4


def test_types_that_parquet_declares_are_not_guesses(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    first, later = tmp_path / "a.parquet", tmp_path / "b.csv"
    pq.write_table(pa.table({"k": ["a"], "x": pa.array([1.5], pa.float32()), "ok": [True]}), first)
    cluster.firth("import", table, str(first), "--key=k")

    later.write_text("k,x,ok\nb,0.123456789012,1\n")
    cluster.firth("write", table, str(later))

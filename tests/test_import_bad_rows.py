"""An import that meets a bad row goes on, once the row is allowed for or mended."""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import firth
from dev_cluster import DevCluster


def test_bad_rows_are_kept_aside_and_counted(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "a.csv").write_text("n,v\n1,5\n2")
    (tmp_path / "b.jsonl").write_text('{"n": 3, "v\n{"n": 4}\n')
    pq.write_table(pa.table({"n": [5, None], "v": [1, 2]}), tmp_path / "c.parquet")
    job = "import", table, str(tmp_path), "--schema=n long not null, v long", "--parts=3"
    job_id = f"--id={table}"

    assert "give --max-bad-rows" in cluster.firth(*job, job_id, check=False).stderr
    stopped = cluster.firth(*job, job_id, "--max-bad-rows=2", check=False)
    assert "--max-bad-rows 3" in stopped.stderr
    assert not cluster.catalog().table_exists(table)
    assert "3 bad row(s) are set aside" in cluster.firth(*job, job_id, "--max-bad-rows=3").stdout

    assert sorted(cluster.read(table, 3)["n"].to_pylist()) == [1, 4, 5]
    bad = map(json.loads, cluster.firth("import", "bad-rows", table).stdout.splitlines())
    assert [(Path(r["file"]).name, r["line"], r["reason"][:14], r["text"]) for r in bad] == [
        ("a.csv", 3, "it has 1 cell(", "2"),
        ("b.jsonl", 1, "malformed JSON", '{"n": 3, "v'),
        ("c.parquet", 2, "column 'n': a ", "v: 2"),
    ]


def test_a_mended_input_is_resumed(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    # The plan's sample of 16 files passes over this one, so only a worker meets it.
    for n in range(17):
        (tmp_path / f"{n:02}.csv").write_text(f"n,v\n{n},1\n" + ("99" if n == 15 else ""))
    job = "import", table, str(tmp_path), "--parts=4", "--workers=1"
    assert "15.csv, line 3" in cluster.firth(*job, check=False).stderr

    (tmp_path / "15.csv").write_text("n,v\n15,1\n17,1\n")
    assert "lacks 1 of its 4 parts" in cluster.firth(*job).stderr

    assert sorted(cluster.read(table, 18)["n"].to_pylist()) == list(range(18))
    assert "nothing is added" in cluster.firth(*job).stderr
    assert "no new files" in cluster.firth(*job, "--new-files").stdout


def test_python_amends_a_plan_and_sets_rows_aside(cluster: DevCluster, table: str) -> None:
    schema = pa.schema([("n", pa.int64())])
    torn = firth.BadRow("/mended", 2, "it is torn", "2,")
    with firth.Client(cluster.url) as client:
        night = client.bulk_import(table)
        night.plan(table, ["/a", "/b"], schema)
        assert night.write(0, pa.table({"n": [0]}), cluster.filesystem())
        with pytest.raises(firth.FirthError, match="Part 0"):
            night.amend(["/mended", "/b"])

        night.amend(["/a", "/mended"])
        attempt = night.attempt(1)
        assert (attempt.input, attempt.max_bad_rows) == ("/mended", 0)
        assert night.write(attempt, pa.table({"n": [1]}), cluster.filesystem(), bad_rows=[torn])
        with pytest.raises(firth.FirthError, match="max_bad_rows"):
            night.commit()

        night.amend(max_bad_rows=1)
        assert night.attempt(1).max_bad_rows == 1
        assert night.commit().bad_rows == 1
        assert list(night.bad_rows()) == [torn]
    assert sorted(cluster.read(table, 2)["n"].to_pylist()) == [0, 1]

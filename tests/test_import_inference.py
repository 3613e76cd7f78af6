"""No column gets its type, or is left out, for want of evidence."""

import json
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.types import LongType

from dev_cluster import FIRTH, DevCluster, clean_environment


def save(path: Path, battery: list[float | None]) -> None:
    rows = [{"robot": "r1", "battery": value, "km": 1} for value in battery]
    if path.suffix == ".parquet":
        pq.write_table(pa.Table.from_pylist(rows), path)
    elif path.suffix == ".json":
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    else:
        path.write_text("robot,battery,km\n" + "".join(f"r1,{v or ''},1\n" for v in battery))


@pytest.mark.parametrize("kind", ["csv", "json", "parquet"])
def test_an_empty_column_takes_the_type_of_its_first_values(
    cluster: DevCluster, table: str, tmp_path: Path, kind: str
) -> None:
    late: list[float | None] = [None] * 200_000
    for night, values in enumerate([late[:1], [*late, 9.5, 10.5]]):
        save(tmp_path / f"{night}.{kind}", values)
        cluster.firth("import", table, str(tmp_path), "--new-files", "--allow-copies")

    rows = cluster.read(table, 0)
    assert rows.column_names == ["robot", "battery", "km"]
    assert rows["battery"].drop_null().to_pylist() == [9.5, 10.5]
    assert cluster.polars(table).collect()["battery"].max() == 10.5
    assert "firth.empty-fields" not in cluster.catalog().load_table(table).properties


def test_values_beyond_the_sample_type_a_new_tables_column(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    for n in range(40):
        (tmp_path / f"{n:02}.json").write_text(
            json.dumps({"n": n, "pose": {"x": 1 if n == 1 else None}})
        )

    cluster.firth("import", table, str(tmp_path))

    assert {"x": 1} in cluster.read(table, 0)["pose"].to_pylist()


def test_members_are_typed_too_and_text_stays_text(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    nights = [(None, None, None), (None, None, "A1"), (1, 2.5, "7")]
    for night, (x, y, code) in enumerate(nights):
        row = {"n": night, "pose": {"x": x, "y": y}, "code": code}
        (tmp_path / f"{night}.json").write_text(json.dumps(row))
        cluster.firth("import", table, str(tmp_path), "--new-files")

    assert {"n": 2, "pose": {"x": 1, "y": 2.5}, "code": "7"} in cluster.read(table, 0).to_pylist()


@pytest.mark.parametrize("options", [[], ["--key=robot"]])
def test_no_column_is_made_or_dropped_for_want_of_values(
    cluster: DevCluster, table: str, tmp_path: Path, options: list[str]
) -> None:
    nightly = "import", table, str(tmp_path), "--new-files", *options
    (tmp_path / "0.csv").write_text('robot,a,b,c,km\nr0,NA,\\N,"",1\n')
    (tmp_path / "0.json").write_text('{"robot":"r1","boxes":[],"extra":{},"pose":{"y":null}}')
    assert "Field 'boxes' is left out" in cluster.firth(*nightly).stderr
    assert "a" not in cluster.catalog().load_table(table).schema().column_names

    (tmp_path / "1.csv").write_text("robot,a,b,c,km\nr2,9.5,7,,2\n")
    (tmp_path / "1.json").write_text('{"robot":"r3","boxes":[{"x":1,"y":null}],"extra":{"v":true}}')
    cluster.firth(*nightly)
    last = {"robot": "r4", "c": 0.5, "boxes": [{"x": 1, "y": 2.5}], "pose": {"y": 3}}
    (tmp_path / "2.json").write_text(json.dumps(last))
    cluster.firth(*(["write", table, str(tmp_path / "2.json")] if options else nightly))

    rows = cluster.read(table, 5).sort_by("robot").to_pylist()
    assert [row["a"] for row in rows] == [None, None, 9.5, None, None]
    assert (rows[2]["b"], rows[3]["extra"]) == (7, {"v": True})
    assert last.items() <= rows[4].items()
    loaded = cluster.catalog().load_table(table)
    for schema in loaded.schemas().values():
        assert schema.field_ids <= loaded.schema().field_ids, "a field was dropped"

    (tmp_path / "3.csv").write_text("robot,typo\nr5,\nr6,1\n")
    refused = cluster.firth(
        "import", table, str(tmp_path / "3.csv"), "--append", "--max-bad-rows=5", check=False
    )
    assert "column 'typo': the table has no such column" in refused.stderr


def test_files_without_a_header_keep_the_places_of_empty_fields(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "0.csv").write_text("n,a,b,km\n0,,,1\n")
    cluster.firth("import", table, str(tmp_path), "--key=n")
    for command, text in ("import", "1,,,2\n"), ("write", "2,,17,\n"), ("import", "3,0.5,,4\n"):
        (file := tmp_path / f"{text[0]}.csv").write_text(text)
        mode = ["--new-files"] if command == "import" else []
        cluster.firth(command, table, str(file), "--no-header", *mode)
    assert cluster.read(table, 4).sort_by("n").select(["a", "b", "km"]).to_pydict() == {
        "a": [None, None, None, 0.5],
        "b": [None, None, 17, None],
        "km": [1, 2, None, 4],
    }


def test_an_empty_field_keeps_its_place_when_the_table_is_altered(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    def load(text: str) -> None:
        (tmp_path / f"{text[0]}.csv").write_text(text)
        cluster.firth("import", table, str(tmp_path), "--new-files", "--no-header")

    load("0,,,1\n")
    cluster.firth("table", "alter", table, "--rename=column_1=n", "--rename=column_4=km")
    load("1,,,2\n")
    cluster.firth("table", "alter", table, "--add=column_3 long")
    load("2,,17,3\n")
    cluster.firth("table", "alter", table, "--rename=column_3=b")
    load("3,9,18,4\n")
    assert cluster.read(table, 4).sort_by("n").to_pydict() == {
        "n": [0, 1, 2, 3],
        "column_2": [None, None, None, 9],
        "b": [None, None, 17, 18],
        "km": [1, 2, 3, 4],
    }


def test_a_column_out_of_its_fields_place_stops_files_without_a_header(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "0.csv").write_text("n,fault,km,note\n0,,1,\n")
    cluster.firth("import", table, str(tmp_path), "--new-files")
    with cluster.catalog().load_table(table).update_schema() as schema:
        schema.add_column("fault", LongType())
    (tmp_path / "1.csv").write_text("n,fault,km,note\n1,16,2,7\n")
    cluster.firth("import", table, str(tmp_path), "--new-files")

    (tmp_path / "2.csv").write_text("2,17,3,8\n")
    nightly = "import", table, str(tmp_path), "--new-files", "--no-header"
    assert "Column 'fault' is not where" in cluster.firth(*nightly, check=False).stderr
    with cluster.catalog().load_table(table).update_schema() as schema:
        schema.move_after("fault", "n")
    cluster.firth(*nightly)
    last = cluster.read(table, 3).sort_by("n").to_pylist()[-1]
    assert last == {"n": 2, "fault": 17, "km": 3, "note": 8}


def test_the_members_of_an_empty_field_may_get_values_one_by_one(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    for n, (x, y) in enumerate([(None, None), (1, None), (1, 2)]):
        pose = {key: value for key, value in {"x": x, "y": y}.items() if value or n == 0}
        (tmp_path / f"{n}.json").write_text(json.dumps({"n": n, "pose": pose, "path": [pose]}))
        cluster.firth("import", table, str(tmp_path), "--new-files")
    last = cluster.read(table, 3).sort_by("n").to_pylist()[-1]
    assert last == {"n": 2, "pose": pose, "path": [pose]}
    assert "firth.empty-fields" not in cluster.catalog().load_table(table).properties


def test_any_file_of_a_night_may_have_the_first_fractions(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "first.csv").write_text("n,slip\n-1,\n")
    cluster.firth("import", table, str(tmp_path), "--new-files")
    for n in range(40):
        again = "n,slip\n" if n == 0 else ""
        (tmp_path / f"{n:02}.csv").write_text(f"n,slip\n{n},{0.25 if n == 37 else 0}\n{again}")
    cluster.firth("import", table, str(tmp_path), "--new-files", "--max-bad-rows=1")
    assert sum(cluster.read(table, 41)["slip"].drop_null().to_pylist()) == 0.25


def test_a_mended_file_may_bring_the_first_values(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    nightly = "import", table, str(tmp_path), "--new-files"
    (tmp_path / "0.csv").write_text("n,slip\n0,\n")
    cluster.firth(*nightly)
    (tmp_path / "1.csv").write_text("n,slip\n" + "1,\n" * 200_000 + "oops,\n")
    assert "Run this again" in cluster.firth(*nightly, check=False).stderr
    (tmp_path / "1.csv").write_text("n,slip\n1,0.25\n")
    cluster.firth(*nightly)
    assert cluster.read(table, 2)["slip"].drop_null().to_pylist() == [0.25]


def test_a_string_that_an_earlier_release_made_of_an_empty_field_takes_only_text(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    def load(text: str, *options: str) -> str:
        (file := tmp_path / f"{len(list(tmp_path.iterdir()))}.csv").write_text(text)
        done = cluster.firth("import", table, str(file), "--new-files", *options, check=False)
        return done.stderr if done.returncode else ""

    listed = "--set=firth.untyped-columns=2,3"
    cluster.firth("table", "create", table, "n long, note string, battery string", listed)
    assert not load("n,note,battery\n0,ok,\n")
    assert "--drop battery" in load("n,note,battery\n1,,9.5\n")
    assert "--drop battery" in load("2,,9.5\n", "--no-header")
    cluster.firth("table", "alter", table, "--drop=battery")
    cluster.firth("table", "alter", table, "--add=battery double")
    assert not load("n,note,battery\n1,,9.5\n")
    assert cluster.read(table, 2).sort_by("n")["battery"].to_pylist() == [None, 9.5]


def test_only_text_that_was_committed_makes_a_column_text(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    for night, rows in enumerate(["0,,", "1,oops,\nx,,", "2,9.5,A1", "3,,7"]):
        (log := tmp_path / f"{night}.csv").write_text(f"n,battery,code\n{rows}\n")
        cluster.firth("import", table, str(log), "--new-files", check=night != 1)

    rows_read = cluster.read(table, 0).sort_by("n").to_pydict()
    assert rows_read == {"n": [0, 2, 3], "battery": [None, 9.5, None], "code": [None, "A1", "7"]}


def test_a_pipe_stores_no_number_in_a_column_without_a_type(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    def pipe(text: str) -> subprocess.CompletedProcess[str]:
        environment = {**clean_environment(), **cluster.environment()}
        command = [FIRTH, "write", table]
        return subprocess.run(command, input=text, env=environment, capture_output=True, text=True)

    columns = "robot string, battery string, note string, pose struct<y: string>"
    listed = "--set=firth.untyped-columns=2,3,5"
    cluster.firth("table", "create", table, columns, "--key=robot", listed)
    cluster.firth("table", "alter", table, "--rename=battery=charge")

    assert "Column 'charge' is a string only" in pipe("robot,battery\nr1,NA\nr1,9.5\n").stderr
    assert "Column 'pose.y' is a string only" in pipe('{"robot":"r1","pose":{"y":2}}').stderr
    assert "Wrote 2 row(s)" in pipe("robot,note\nr1,ok\nr1,404\n").stdout


def test_a_new_table_has_the_columns_of_every_parquet_file(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    for n in range(40):
        columns = {"n": pa.array([n], pa.int32())}
        if n == 1:
            columns = {"n": pa.array([2**40]), "lidar": pa.array([31.5])}
        pq.write_table(pa.table(columns), tmp_path / f"{n:02}.parquet")

    cluster.firth("import", table, str(tmp_path))

    assert {"n": 2**40, "lidar": 31.5} in cluster.read(table, 0).to_pylist()

"""A table that is changed while `firth import` has done only some of its parts."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.types import DoubleType

import firth
from bulk import Bulk, parquet
from dev_cluster import DevCluster


def test_cells_without_a_header_keep_the_columns_of_their_plan(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    live = cluster.catalog().create_table(table, pa.schema({"lat": pa.int64(), "lon": pa.int64()}))
    (tmp_path / "0.csv").write_text("52,13\n")
    job = ["import", table, str(tmp_path), "--no-header"]
    cluster.firth(job[0], "plan", *job[1:])

    with live.update_schema() as change:
        change.add_column("height", live.schema().find_type("lat"))
        change.move_first("height")
        change.move_before("lon", "lat")
    cluster.firth(*job)

    assert cluster.read(table, 0).to_pylist() == [{"height": None, "lon": 13, "lat": 52}]


def test_names_in_the_inputs_mean_the_columns_of_the_plan(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    rows = pa.table({"site": [1], "lat": [52], "lon": [13], "old": [9]})
    live = cluster.catalog().create_table(table, rows.schema)
    live.update_spec().add_identity("site").commit()
    (tmp_path / "0.csv").write_text("site,lat,lon,old\n1,52,13,9\n")
    (tmp_path / "1.parquet").write_bytes(parquet(rows))
    cluster.firth("import", "plan", table, str(tmp_path))

    live.update_schema().rename_column("lat", "north").delete_column("old").commit()
    live.update_schema().rename_column("site", "depot").commit()
    cluster.firth("import", table, str(tmp_path))

    assert cluster.read(table, 0).to_pylist() == [{"depot": 1, "north": 52, "lon": 13}] * 2


def test_a_column_may_be_renamed_to_suit_the_inputs(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    live = cluster.catalog().create_table(table, pa.schema({"lat": pa.int64()}))
    (tmp_path / "0.parquet").write_bytes(parquet(pa.table({"north": [52]})))
    cluster.firth("import", "plan", table, str(tmp_path))

    live.update_schema().rename_column("lat", "north").commit()
    cluster.firth("import", table, str(tmp_path))

    assert cluster.read(table, 0).to_pylist() == [{"north": 52}]


def test_a_plan_that_pins_no_schema_outlasts_a_rename_and_a_drop(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    live = cluster.catalog().create_table(table, pa.schema({"lat": pa.int64(), "old": pa.int64()}))
    (tmp_path / "0.csv").write_text("lat,old\n52,9\n")
    cluster.firth("import", "plan", table, str(tmp_path), "--id", table)
    options = cluster.request("GET", f"/api/imports/{table}")[1]["options"]
    inputs = cluster.request("GET", f"/api/imports/{table}/inputs")[1]["inputs"]
    del options["schema_id"], options["units"]
    old = Bulk(cluster, table, 1, options=options, inputs=inputs)

    live.update_schema().rename_column("lat", "north").commit()
    live.update_schema().delete_column("old").commit()
    cluster.firth("import", "work", old.status["id"])
    old.commit()

    assert cluster.read(table, 0).to_pylist() == [{"north": 52}]


def test_a_widening_counts_beside_a_rename(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    columns = pa.schema({"lat": pa.float32(), "old": pa.int32()})
    live = cluster.catalog().create_table(table, columns)
    (tmp_path / "0.csv").write_text("lat,old\n52.520008,1\n")
    cluster.firth("import", "plan", table, str(tmp_path))

    live.update_schema().update_column("lat", DoubleType()).rename_column("old", "new").commit()
    cluster.firth("import", table, str(tmp_path))

    assert cluster.read(table, 0).to_pylist() == [{"lat": 52.520008, "new": 1}]


def test_a_plan_of_an_earlier_release_appends_only_if_told_to(
    cluster: DevCluster, table: str
) -> None:
    rows = pa.table({"n": [1]})
    cluster.catalog().create_table(table, rows.schema)
    old, other = Bulk(cluster, table, 1, options={"importer_format": 1}), Bulk(cluster, table, 1)
    old.work(0, parquet(rows))
    other.work(0, parquet(rows))
    other.commit()

    refused = cluster.firth("import", "commit", old.status["id"], check=False)

    assert "has been loaded before" in refused.stderr
    cluster.firth("import", "commit", old.status["id"], "--append")
    assert cluster.read(table, 0).num_rows == 2


def test_pythons_write_takes_planned_and_present_names(cluster: DevCluster, table: str) -> None:
    def rows(lat: str, pose: str, x: str) -> pa.Table:
        point = pa.struct([(x, pa.int64()), ("y", pa.int64())])
        cell = {x: 1, "y": 2}
        return pa.table(
            {
                lat: [52, None],
                pose: pa.array([cell, None], point),
                "path": pa.array([[cell, None], None], pa.list_(point)),
                "marks": pa.array([[("a", cell)], None], pa.map_(pa.string(), point)),
            }
        )

    planned, present = rows("lat", "pose", "x"), rows("north", "place", "east")
    live = cluster.catalog().create_table(table, planned.schema)
    job = firth.Client(cluster.url).bulk_import(table)
    job.plan(table, 2)
    with live.update_schema() as change:
        change.rename_column("lat", "north")
        for path in ("pose.x", "path.element.x", "marks.value.x"):
            change.rename_column(path, "east")
    live.update_schema().rename_column("pose", "place").commit()

    with pytest.raises(firth.FirthError, match="'lat': there is no such column"):
        job.write(0, planned.append_column("north", planned["lat"]), cluster.filesystem())
    job.write(0, planned, cluster.filesystem())
    job.write(1, [present, rows("north", "pose", "x")], cluster.filesystem())
    job.commit()

    assert sorted(map(str, cluster.read(table, 0)["north"])) == ["52"] * 3 + ["None"] * 3
    # PyIceberg would show a missing list of structs as an empty one.
    files = [
        task.file.file_path.removeprefix("s3://") for task in live.refresh().scan().plan_files()
    ]
    stored = pq.read_table(files, filesystem=cluster.filesystem(), partitioning=None)
    assert stored.to_pylist() == present.to_pylist() * 3


def test_it_refuses_a_name_that_two_columns_have_had(cluster: DevCluster, table: str) -> None:
    live = cluster.catalog().create_table(table, pa.schema({"lat": pa.int64(), "b": pa.int64()}))
    live.update_schema().rename_column("lat", "a").commit()
    live.update_schema().rename_column("b", "lat").commit()
    job = firth.Client(cluster.url).bulk_import(table)
    job.plan(table, 1)
    live.update_schema().rename_column("lat", "north").commit()

    with pytest.raises(firth.FirthError, match="'lat': there is no such column"):
        job.write(0, pa.table({"lat": [52]}), cluster.filesystem())

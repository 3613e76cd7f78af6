"""A table that is changed while `firth import` has done only some of its parts."""

from pathlib import Path

import pyarrow as pa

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

"""Views and renames, from Spark, PyIceberg and the command line."""

from pathlib import Path
from typing import Any

import pytest
from pyiceberg.exceptions import NoSuchTableError

from dev_cluster import DevCluster
from struct_views import check_members_keep_their_names


def test_spark_renames_a_table_and_replaces_a_view(
    cluster: DevCluster, spark: Any, table: str
) -> None:
    def numbers(name: str) -> list[int]:
        return [row.n for row in spark.sql(f"SELECT n FROM firth.{name} ORDER BY n").collect()]

    spark.sql(f"CREATE TABLE firth.{table}_new AS SELECT id AS n FROM range(3)")
    spark.sql(f"ALTER TABLE firth.{table}_new RENAME TO {table}")
    spark.sql(f"INSERT INTO firth.{table} VALUES (3)")
    assert numbers(table) == [0, 1, 2, 3]

    cluster.firth("table", "view", f"{table}_v", "--of", table, "--where", "n > 2")
    assert numbers(f"{table}_v") == [3]
    spark.sql(f"CREATE OR REPLACE VIEW firth.{table}_v AS SELECT n FROM firth.{table} WHERE n < 1")
    spark.sql(f"ALTER VIEW firth.{table}_v RENAME TO firth.{table}_w")
    assert numbers(f"{table}_w") == [0]
    views = [row.viewName for row in spark.sql("SHOW VIEWS IN firth.test").collect()]
    assert f"{table}_w".removeprefix("test.") in views

    cluster.firth("table", "view", f"{table}_w", "--of", table)
    spark.sql(f"ALTER TABLE firth.{table} ADD COLUMN later string")
    assert numbers(f"{table}_w") == [0, 1, 2, 3]
    spark.sql(f"DROP VIEW firth.{table}_w")
    assert "View does not exist" in cluster.firth("table", "view", f"{table}_w", check=False).stderr


def test_a_view_takes_the_members_of_structs_by_name(
    cluster: DevCluster, spark: Any, table: str
) -> None:
    check_members_keep_their_names(cluster, table, lambda sql: spark.sql(sql).collect(), "firth.")


def test_an_import_is_published_and_its_files_stay_known(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    source, night = tmp_path / "rows.csv", f"{table}_night"
    source.write_text("n\n1\n2\n")
    cluster.firth("import", night, str(source))
    cluster.catalog().rename_table(night, table)
    with pytest.raises(NoSuchTableError):
        cluster.catalog().load_table(night)

    cluster.firth("import", table, str(source), "--new-files")
    assert cluster.catalog().load_table(table).scan().count() == 2

    first = cluster.catalog().load_table(table).metadata.table_uuid
    cluster.firth("import", night, str(source))
    assert "already exists" in cluster.firth("table", "rename", night, table, check=False).stderr
    cluster.firth("table", "rename", night, table, "--replace")
    published = cluster.catalog().load_table(table)
    assert published.metadata.table_uuid != first
    assert published.scan().count() == 2

    cluster.firth("table", "view", night, "--of", table)
    cluster.firth("table", "rename", night, f"{table}_v")
    assert 'trino: SELECT "n" FROM' in cluster.firth("table", "view", f"{table}_v").stdout
    cluster.firth("table", "view", f"{table}_v", "--drop")
    assert not cluster.catalog().view_exists(f"{table}_v")

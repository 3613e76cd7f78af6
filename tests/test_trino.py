"""Trino corrects, replaces, renames and publishes tables. One test, as it is slow to start."""

import json
import time
from pathlib import Path

import pytest

import firth
from dev_cluster import DevCluster, eventually
from struct_views import check_members_keep_their_names
from trino_server import Sql, trino_server


@pytest.mark.slow
def test_trino(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    with trino_server(cluster, tmp_path) as sql:
        replace_and_publish_an_import(cluster, sql, table, tmp_path)
        correct_streamed_rows(cluster, sql, f"{table}_stream")
        check_members_keep_their_names(cluster, f"{table}_structs", sql)


def replace_and_publish_an_import(cluster: DevCluster, sql: Sql, table: str, folder: Path) -> None:
    night = f"{table}_night"
    (folder / "trips.csv").write_text("km\n1\n-1\n2\n")
    cluster.firth("import", night, str(folder / "trips.csv"))
    time.sleep(5)  # A statement's ID and the store both have their times in whole seconds.

    sql(f"CREATE OR REPLACE TABLE {night} AS SELECT * FROM {night} WHERE km > 0")
    sql(f"ALTER TABLE {night} RENAME TO {table}")
    assert sql(f"SELECT km FROM {table} ORDER BY km") == [[1], [2]]

    cluster.firth("table", "view", f"{table}_v", "--of", table, "--where", "km > 1")
    assert sql(f"SELECT * FROM {table}_v") == [[2]]
    sql(f"CREATE OR REPLACE VIEW {table}_v AS SELECT sum(km) AS total FROM {table}")
    sql(f"ALTER VIEW {table}_v RENAME TO {table}_w")
    assert sql(f"SELECT total FROM {table}_w") == [[3]]
    sql(f"DROP VIEW {table}_w")


def correct_streamed_rows(cluster: DevCluster, sql: Sql, table: str) -> None:
    def paused() -> bool:
        head = json.loads(cluster.get(f"catalog/tables/{table.replace('.', '/')}"))
        return bool(head["table"]["hold"].get("trino", {}).get("until_ms"))

    def delete_files() -> int:
        summary = cluster.catalog().load_table(table).snapshots()[-1].summary
        assert summary is not None
        return int(summary["total-delete-files"] or 0)

    def write(n: int) -> None:
        writer.write([{"robot": "r1", "n": n}, {"robot": "r1", "n": n + 1}]).result()
        eventually(
            lambda: cluster.catalog().load_table(table).scan(f"n = {n}").count() or None, "rows"
        )

    cluster.firth("table", "create", table, "robot string, n long", "--key=robot")
    with firth.Client(cluster.url) as client, client.writer(table) as writer:
        write(0)
        assert sql(f"SELECT sum(n) FROM {table}") == [[1]]
        assert not paused()

        sql(f"UPDATE {table} SET n = 5 WHERE n % 10 = 7")
        eventually(lambda: paused() or None, "a statement that commits nothing to leave its pause")
        sql(f"UPDATE {table} SET n = -1 WHERE n = 0")
        assert not paused()
        versions = cluster.catalog().load_table(table).snapshots()
        assert any(one.summary and one.summary["added-position-deletes"] for one in versions)

        cluster.firth("table", "alter", table, "--set=firth.compaction.files=2")
        end = 2
        while delete_files():
            assert end < 200, "Compaction did not apply the delete"
            write(end)
            end += 2

    assert sql(f"SELECT n FROM {table} ORDER BY n") == [[-1], *([n] for n in range(1, end))]
    cluster.firth("table", "alter", table, "--set=firth.latest-by=n")
    assert sql(f"SELECT robot, n FROM {table}__latest") == [["r1", end - 1]]

"""A view of structs, whose table is then replaced by one with the members in another order."""

from collections.abc import Callable
from typing import Any

import pyarrow as pa

from dev_cluster import DevCluster


def check_members_keep_their_names(
    cluster: DevCluster, table: str, sql: Callable[[str], Any], catalog: str = ""
) -> None:
    def create(name: str, *members: str) -> None:
        point = pa.struct([pa.field(member, pa.int64(), nullable=False) for member in members])
        schema = pa.schema(
            [
                ("n", pa.int64()),
                ("pos", point),
                ("path", pa.list_(pa.struct([("at", point)]))),
                ("stops", pa.map_(pa.string(), point)),
            ]
        )
        rows = [
            {"n": n, "pos": at, "path": [{"at": at}], "stops": [("a", at)]}
            for n, at in enumerate([{"lat": 52, "lon": 13}, None])
        ]
        cluster.catalog().create_table(name, schema).append(pa.Table.from_pylist(rows, schema))

    create(table, "lat", "lon")
    cluster.firth("table", "view", f"{table}_v", "--of", table)
    create(f"{table}_next", "lon", "lat")
    cluster.firth("table", "rename", f"{table}_next", table, "--replace")

    rows = sql(
        "SELECT pos IS NULL, pos.lat, element_at(path, 1).at.lat, element_at(stops, 'a').lon "
        f"FROM {catalog}{table}_v ORDER BY n"
    )
    assert [list(row) for row in rows] == [[False, 52, 52, 13], [True, None, None, None]]

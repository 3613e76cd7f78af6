"""`firth scan --at` goes by the columns that the version had."""

import json

import pytest
from pyiceberg.types import IntegerType

import firth
from dev_cluster import DevCluster


@pytest.mark.parametrize("latest", [True, False])
def test_conditions_name_the_versions_columns(
    cluster: DevCluster, table: str, latest: bool
) -> None:
    columns = "k string not null, km long, fixed long, floor int, gone int"
    cluster.firth("table", "create", table, columns, "--key", "k", "--partition-by", "floor")
    row = {"k": "a", "km": 1, "fixed": 100, "floor": 3, "gone": 4}
    with firth.Client(cluster.url) as client, client.writer(table) as writer:
        writer.wait_visible(writer.write([row]))
    live = cluster.catalog().load_table(table)
    version = str(live.metadata.last_sequence_number)
    for old, new in [("km", "old"), ("fixed", "km"), ("floor", "level")]:
        live.update_schema().rename_column(old, new).commit()
    live.update_schema().delete_column("gone").add_column("later", IntegerType()).commit()
    live.update_spec().add_identity("later").commit()
    live.update_spec().add_identity("km").commit()
    if not latest:
        with firth.Client(cluster.url) as client, client.writer(table) as writer:
            writer.wait_visible(writer.write([{"k": "b"}]))

    def scan(*conditions: str) -> list[object]:
        where = [f"--where={condition}" for condition in conditions]
        found = cluster.firth("scan", table, "--at", version, "--json", *where).stdout
        return [json.loads(line) for line in found.splitlines()]

    assert scan("km=1") == [row]
    assert scan("fixed=100", "floor=3", "gone=4") == [row]

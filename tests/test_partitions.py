"""Writes that have a row in each of very many partitions, from stock clients."""

import json

import pyarrow as pa
from pyiceberg.transforms import IdentityTransform

from dev_cluster import DevCluster
from test_stock_clients import as_arrow_stream, curl, put

LIMIT = 10_000


def rows(count: int) -> pa.Table:
    return pa.table({"robot": ["robot-1"] * count, "n": range(count)})


def test_a_write_past_the_limit_is_refused_by_every_way_in(cluster: DevCluster, table: str) -> None:
    created = cluster.catalog().create_table(
        table, rows(1).schema, properties={"firth.bucket-key": "robot"}
    )
    with created.update_spec() as spec:
        spec.add_field("n", IdentityTransform())
    many = rows(LIMIT + 1)
    lines = "\n".join(json.dumps(row) for row in many.to_pylist()).encode()

    over_http = [
        curl(cluster.url, table, "w:1", "x-ndjson", lines),
        curl(cluster.url, table, "w:1", "vnd.apache.arrow.stream", as_arrow_stream(many)),
    ]
    refused, taken = put(cluster.nodes[1].flight, table, [("w:1", many), ("w:1", rows(100))])

    assert [status for status, _ in over_http] == [413, 413]
    for answer in [refused, *(answer for _, answer in over_http)]:
        assert not answer["error"]["retry"]
        assert f"more than {LIMIT} partitions" in answer["error"]["message"]
    assert not taken["parts"][0]["duplicate"]
    assert sorted(cluster.read(table, 100)["n"].to_pylist()) == list(range(100))

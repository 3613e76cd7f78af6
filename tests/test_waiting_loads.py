"""A reader waits for a table's next version over plain HTTP."""

import json
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import firth
from dev_cluster import DevCluster


def load(cluster: DevCluster, table: str, etag: str = "", wait_s: int = 0) -> tuple[int, str]:
    """The version's number and its ETag."""
    namespace, name = table.split(".")
    request = urllib.request.Request(
        f"{cluster.url}/iceberg/v1/namespaces/{namespace}/tables/{name}?snapshots=refs",
        headers={"If-None-Match": etag, "Prefer": f"wait={wait_s}"},
    )
    with urllib.request.urlopen(request, timeout=60) as answer:
        return json.load(answer)["metadata"]["last-sequence-number"], answer.headers["ETag"]


def test_a_load_waits_for_the_next_version(cluster: DevCluster, table: str) -> None:
    rows = pa.table({"robot": ["r1"]})
    with firth.Client(cluster.url) as client, ThreadPoolExecutor() as pool:
        client.create_table(table, rows.schema, key="robot")
        writer = client.writer(table)
        writer.wait_visible(writer.write(rows))
        version, etag = load(cluster, table)

        waiting = pool.submit(load, cluster, table, etag, 30)
        with pytest.raises(urllib.error.HTTPError, match="304") as unchanged:
            load(cluster, table, etag, 1)
        unchanged.value.close()
        assert not waiting.done()
        writer.write(rows)

        assert waiting.result()[0] == version + 1

"""A node checks a stated partition in a column of any size."""

import pyarrow as pa
import pytest
from pyiceberg.transforms import BucketTransform
from pyiceberg.types import StringType

from bulk import Bulk, parquet
from dev_cluster import DevCluster


@pytest.mark.parametrize("dictionary", [False, True])
def test_every_row_of_a_chunk_of_over_128_mb_is_checked(
    cluster: DevCluster, table: str, dictionary: bool
) -> None:
    shard = BucketTransform(2).transform(StringType())
    texts = [f"{n:05d}" * 200 for n in range(4000)]
    alike = [text for text in texts if shard(text) == 0]
    stray = next(text for text in texts if shard(text) == 1 and text > alike[0])
    many = pa.chunked_array([alike] * (140_000 // len(alike)))
    spec = [{"source-id": 1, "name": "shard", "transform": "bucket[2]"}]
    bulk = Bulk(cluster, table, 1, pa.schema({"s": pa.string()}), partition_spec=spec)

    def report(last: str) -> dict[str, object]:
        rows = pa.table({"s": pa.chunked_array([*many.chunks, [last]])})
        sent = bulk.upload(0, parquet(rows, compression="none", use_dictionary=dictionary))
        return {**sent, "partitions": {sent["files"][0]: {"shard": 0}}}

    assert "has rows of another" in bulk.refusal(report(stray))
    bulk.must("PUT", "/parts/0", report(alike[0]))
    assert bulk.commit()["rows"] == len(many) + 1

"""Imports a Spark DataFrame into Firth, all in one version. Each Spark task writes one part.

    spark-submit examples/spark_import.py http://node:8471 night-42 fleet.history /data/history 200

Run it again with the same ID to resume. Executors need pyarrow, and keys for the store in the usual
AWS variables. If the cluster needs FIRTH_TOKEN or FIRTH_TLS_CA, set them on the executors too.
Spark may retry a task or run it twice: Firth keeps one attempt at each part.

The source is read twice. The first pass pins each part's count and checksum in the plan, and a task
reports only rows that match them. So neither a stopped task nor a changed source can spoil a part.
"""

import json
import os
import ssl
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterable, Iterator
from itertools import chain, count
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyarrow.fs import S3FileSystem
from pyspark import TaskContext
from pyspark.sql import DataFrame, SparkSession
from pyspark.sql import functions as F

HASH = "_firth_row_hash"
# Spark's JSON would leave out microseconds, and the checksum would miss a change to them.
TIME = "yyyy-MM-dd'T'HH:mm:ss.SSSSSS"
EXACT_TIMES = {"timeZone": "UTC", "timestampFormat": TIME, "timestampNTZFormat": TIME}
ROW_GROUP_BYTES = 128 << 20
TYPES = {"integer": "int", "timestamp": "timestamptz", "timestamp_ntz": "timestamp"}


def import_frame(url: str, name: str, table: str, frame: DataFrame, parts: int) -> Any:
    """Creates the table from the frame. Fails unless that gives the same rows each time."""
    path = f"{url}/api/imports/{name}"
    # A row's part must depend on the row alone. Round-robin could put it in two parts, or none.
    hashed = frame.withColumn(HASH, F.hash(F.to_json(F.struct("*"), EXACT_TIMES)))
    tallies = tally(hashed, parts)
    plan = {
        "table": table,
        "parts": parts,
        "schema": iceberg_type(frame.schema.jsonValue(), count(1)),
        "inputs": tallies,
        "expected_rows": sum(part["rows"] for part in tallies),
    }
    status = call("PUT", path, plan)
    store = call("GET", f"{url}/iceberg/v1/config")["defaults"]

    def do_part(part: int, batches: Iterable[pa.RecordBatch]) -> None:
        attempt = call("POST", f"{path}/parts/{part}/attempts")
        numbered = (with_ids(b, status["schema"]) for b in whole(batches, attempt["input"]))
        files = write(numbered, f"{attempt['location']}/0.parquet", store)
        call("PUT", f"{path}/parts/{part}", {"attempt": attempt["attempt"], "files": files})

    # Spark may start no task for a part that has no rows.
    empty = {part for part in status["missing"] if tallies[part]["rows"] == 0}
    for part in empty:
        do_part(part, [])
    missing = set(status["missing"]) - empty
    names = hashed.columns

    def work(batches: Iterable[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        task = TaskContext.get()
        assert task
        if task.partitionId() in missing:
            do_part(task.partitionId(), (batch.rename_columns(names) for batch in batches))
        return iter(())

    if missing:
        # `mapInArrow` would take a dot in a column's name for a path.
        plain = hashed.repartition(parts, HASH).toDF(*(f"c{n}" for n in range(len(names))))
        plain.mapInArrow(work, "unused int").collect()
    return call("POST", f"{path}/commit")


def tally(hashed: DataFrame, parts: int) -> list[dict[str, int]]:
    """The count and the checksum of the rows that `repartition` gives each part."""
    part_of_row = F.pmod(F.hash(HASH), F.lit(parts))
    tallies = [{"rows": 0, "checksum": 0}] * parts
    for part, rows, checksum in (
        hashed.groupBy(part_of_row).agg(F.count("*"), F.sum(HASH)).collect()
    ):
        tallies[part] = {"rows": rows, "checksum": checksum}
    return tallies


def whole(batches: Iterable[pa.RecordBatch], planned: dict[str, int]) -> Iterator[pa.RecordBatch]:
    """Passes a part's batches on, and fails at their end unless they had the planned rows.

    When Spark stops a task, its batches simply end, just as if they were complete.
    """
    seen = {"rows": 0, "checksum": 0}
    for batch in batches:
        seen["rows"] += batch.num_rows
        seen["checksum"] += pc.sum(batch[HASH], min_count=0).as_py()
        yield batch.drop_columns(HASH)
    if seen != planned:
        raise RuntimeError(
            f"This part has {seen}, and its plan {planned}. The task was stopped, or the frame"
            " gives other rows each time it is computed"
        )


def write(batches: Iterator[pa.RecordBatch], uri: str, store: dict[str, str]) -> list[str]:
    first = next(batches, None)
    if first is None:
        return []
    s3 = S3FileSystem(region=store["s3.region"], endpoint_override=store.get("s3.endpoint"))
    # pyarrow leaves NaN out of the bounds of floats, and PyIceberg would then not find it.
    bounded = [field.name for field in first.schema if not pa.types.is_floating(field.type)]
    options = {
        "filesystem": s3,
        "compression": "zstd",
        "store_schema": False,
        "write_statistics": bounded,
        # A page ends only after so many values, and a node takes no page that is too large for it.
        "write_batch_size": 16,
    }
    with pq.ParquetWriter(uri.removeprefix("s3://"), first.schema, **options) as file:
        group, size = [], 0
        for batch in chain([first], batches):
            group.append(batch)
            size += batch.nbytes
            if size >= ROW_GROUP_BYTES:
                file.write_table(pa.Table.from_batches(group))
                group, size = [], 0
        if group:
            file.write_table(pa.Table.from_batches(group))
    return [uri]


def with_ids(batch: pa.RecordBatch, schema: Any) -> pa.RecordBatch:
    """Gives the columns the table's field IDs, which Polars' own reader needs."""

    def field(given: pa.Field, field_id: int, iceberg: Any) -> pa.Field:
        kind = given.type
        if pa.types.is_struct(kind):
            kind = pa.struct(fields(kind, iceberg))
        elif pa.types.is_map(kind):
            key = field(kind.key_field, iceberg["key-id"], iceberg["key"])
            item = field(kind.item_field, iceberg["value-id"], iceberg["value"])
            kind = pa.map_(key.with_nullable(False), item)
        elif pa.types.is_list(kind):
            kind = pa.list_(field(kind.value_field, iceberg["element-id"], iceberg["element"]))
        # Spark leaves nulls under a null struct, even in a member that it calls non-nullable.
        return pa.field(given.name, kind, True, {"PARQUET:field_id": str(field_id)})

    def fields(given: Any, struct: Any) -> list[pa.Field]:
        pairs = zip(given, struct["fields"], strict=True)
        return [field(one, iceberg["id"], iceberg["type"]) for one, iceberg in pairs]

    return batch.cast(pa.schema(fields(batch.schema, schema)))


def iceberg_type(spark: Any, ids: Iterator[int]) -> Any:
    """A Spark type, from its JSON to Iceberg's. Every field is optional."""
    if isinstance(spark, str):
        return TYPES.get(spark, "int" if spark in ("byte", "short") else spark)
    if spark["type"] == "array":
        element = {"element-id": next(ids), "element": iceberg_type(spark["elementType"], ids)}
        return {"type": "list", **element, "element-required": False}
    if spark["type"] == "map":
        key = {"key-id": next(ids), "key": iceberg_type(spark["keyType"], ids)}
        value = {"value-id": next(ids), "value": iceberg_type(spark["valueType"], ids)}
        return {"type": "map", **key, **value, "value-required": False}
    fields = [
        {
            "id": next(ids),
            "name": f["name"],
            "required": False,
            "type": iceberg_type(f["type"], ids),
        }
        for f in spark["fields"]
    ]
    return {"type": "struct", "fields": fields}


def call(method: str, url: str, body: object = None, tries: int = 8) -> Any:
    """Every call of the import API may be repeated."""
    headers = {"Content-Type": "application/json"}
    if token := os.environ.get("FIRTH_TOKEN"):
        headers["Authorization"] = f"Bearer {token}"
    data = None if body is None else json.dumps(body).encode()
    trust = ssl.create_default_context(cafile=os.environ.get("FIRTH_TLS_CA"))
    try:
        request = urllib.request.Request(url, data, headers, method=method)
        with urllib.request.urlopen(request, timeout=120, context=trust) as answer:
            return json.load(answer)
    except urllib.error.HTTPError as refusal:
        if refusal.code not in (429, 503) or tries == 1:
            raise RuntimeError(refusal.read().decode()) from None
    except OSError:
        if tries == 1:
            raise
    time.sleep(2)
    return call(method, url, body, tries - 1)


if __name__ == "__main__":
    node, import_id, table_name, source, part_count = sys.argv[1:]
    rows = SparkSession.builder.getOrCreate().read.parquet(source)
    done = import_frame(node, import_id, table_name, rows, int(part_count))
    print(f"Committed {done['rows']} rows as version {done['version']}.")

"""A planner and its workers, with nothing but HTTP and pyarrow."""

import json
import uuid
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog import Catalog
from pyiceberg.schema import assign_fresh_schema_ids

from dev_cluster import DevCluster


def iceberg_schema(schema: pa.Schema) -> Any:
    converted = assign_fresh_schema_ids(Catalog._convert_schema_if_needed(schema))
    return json.loads(converted.model_dump_json())


def parquet(rows: pa.Table, **options: Any) -> bytes:
    sink = pa.BufferOutputStream()
    pq.write_table(rows, sink, **options)
    return bytes(sink.getvalue())


class Bulk:
    """An open import."""

    def __init__(
        self, cluster: DevCluster, table: str, parts: int, schema: pa.Schema = None, **more: Any
    ) -> None:
        self.cluster = cluster
        self.path = f"/api/imports/{uuid.uuid4()}"
        self.store = cluster.filesystem()
        plan = {"table": table, "parts": parts, **more}
        if schema is not None:
            plan["schema"] = iceberg_schema(schema)
        self.status = self.must("PUT", "", plan)

    def call(self, method: str, below: str, body: object = None) -> tuple[int, Any]:
        return self.cluster.request(method, self.path + below, body)

    def must(self, method: str, below: str, body: object = None) -> Any:
        status, answer = self.call(method, below, body)
        assert status == 200, answer
        return answer

    def upload(self, part: int, *contents: bytes) -> dict[str, Any]:
        """Writes files in a new attempt, and returns the report of them."""
        attempt = self.must("POST", f"/parts/{part}/attempts")
        files = [f"{attempt['location']}/{n}.parquet" for n in range(len(contents))]
        for file, content in zip(files, contents, strict=True):
            with self.store.open_output_stream(file.removeprefix("s3://")) as out:
                out.write(content)
        return {"attempt": attempt["attempt"], "files": files, "uncounted": True}

    def work(self, part: int, *contents: bytes, **more: Any) -> None:
        assert self.must("PUT", f"/parts/{part}", self.upload(part, *contents) | more)["accepted"]

    def refusal(self, report: dict[str, Any]) -> str:
        """Why a report of part 0 is refused. The message must name its last file."""
        status, answer = self.call("PUT", "/parts/0", report)
        assert status == 400, answer
        assert report["files"][-1] in answer["error"]["message"]
        assert 0 in self.must("GET", "")["missing"]
        return str(answer["error"]["message"])

    def commit(self) -> Any:
        return self.must("POST", "/commit")

"""Programs that know nothing of Firth: pyarrow Flight and curl write, pyarrow workers import,
and PyIceberg reads."""

import base64
import json
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import flight
from pyiceberg.transforms import BucketTransform
from pyiceberg.types import StringType

import all_types
from dev_cluster import DevCluster

BUCKETS = 8


@pytest.fixture
def stream_table(cluster: DevCluster, table: str) -> str:
    properties = {"firth.bucket-key": "robot", "firth.buckets": str(BUCKETS)}
    cluster.catalog().create_table(table, all_types.SCHEMA, properties=properties)
    return table


def put(url: str, table: str, writes: list[tuple[str, pa.Table]]) -> list[Any]:
    with flight.connect(url) as client:
        path = flight.FlightDescriptor.for_path(*table.split("."))
        writer, results = client.do_put(path, writes[0][1].schema)
        with writer:
            for write_id, rows in writes:
                writer.write_with_metadata(rows.to_batches()[0], write_id.encode())
            return [json.loads(results.read().to_pybytes()) for _ in writes]


def curl(url: str, table: str, write_id: str, kind: str, body: bytes) -> tuple[int, Any]:
    command = ["curl", "-sS", "--noproxy", "*", "-w", "\n%{http_code}", "--data-binary", "@-"]
    command += ["-H", f"Idempotency-Key: {write_id}", "-H", f"Content-Type: application/{kind}"]
    done = subprocess.run(
        [*command, f"{url}/api/tables/{table}/writes"], input=body, capture_output=True, check=True
    )
    answer, status = done.stdout.rsplit(b"\n", 1)
    return int(status), json.loads(answer)


def as_json(row: dict[str, Any]) -> str:
    def spell(value: Any) -> str:
        if isinstance(value, bytes):
            return base64.b64encode(value).decode()
        return str(value.isoformat() if hasattr(value, "isoformat") else value)

    counts = row["counts"] if row["counts"] is None else dict(row["counts"])
    return json.dumps({**row, "counts": counts}, default=spell)


def as_arrow_stream(rows: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, rows.schema) as writer:
        writer.write_table(rows)
    return bytes(sink.getvalue())


def import_part(cluster: DevCluster, path: str, part: int, rows: pa.Table) -> bool:
    _, attempt = cluster.request("POST", f"{path}/parts/{part}/attempts")
    file = f"{attempt['location']}/rows.parquet"
    pq.write_table(
        rows,
        file.removeprefix("s3://"),
        filesystem=cluster.filesystem(),
        write_statistics=all_types.BOUNDED,
        use_dictionary=all_types.BOUNDED,
    )
    status, answer = cluster.request(
        "PUT",
        f"{path}/parts/{part}",
        {"attempt": attempt["attempt"], "files": [file], "uncounted": True},
    )
    assert status == 200, answer
    return bool(answer["accepted"])


def test_every_way_in_gives_the_same_rows(cluster: DevCluster, stream_table: str) -> None:
    first, second, third = cluster.nodes
    lines = [as_json(row) for row in all_types.rows(range(30, 50))]
    bodies = {
        "x-ndjson": "\n".join(lines[:10]).encode(),
        "json": f"[{','.join(lines[10:])}]".encode(),
        "vnd.apache.arrow.stream": as_arrow_stream(all_types.table(range(50, 60))),
    }
    path = f"/api/imports/{uuid.uuid4()}"

    batches = [(f"flight:{n}", all_types.table(range(n, n + 10))) for n in (0, 10, 20)]
    assert all("parts" in result for result in put(first.flight, stream_table, batches))
    for node, (kind, body) in zip((second, third, first), bodies.items(), strict=True):
        status, answer = curl(node.http, stream_table, kind, kind, body)
        assert status == 200, answer
    assert cluster.request("PUT", path, {"table": stream_table, "parts": 1})[0] == 200
    assert import_part(cluster, path, 0, all_types.table(range(60, 70)))
    assert cluster.request("POST", f"{path}/commit")[1]["state"] == "committed"

    assert all_types.values(cluster.read(stream_table, 70)) == all_types.rows(range(70))


def test_acknowledged_offsets_are_those_in_the_table(
    cluster: DevCluster, stream_table: str
) -> None:
    writes = [(f"w:{n}", all_types.table(range(n, n + 1))) for n in range(60)]
    results = put(cluster.nodes[1].flight, stream_table, writes)

    read = cluster.read(stream_table, 60).sort_by("n").to_pylist()
    bucket_of = BucketTransform(BUCKETS).transform(StringType())
    next_offset = [0] * BUCKETS
    for row, result in zip(read, results, strict=True):
        (part,) = result["parts"]
        assert row["_bucket"] == part["bucket"] == bucket_of(row["robot"])
        assert row["_offset"] == part["offset"] == next_offset[part["bucket"]]
        next_offset[part["bucket"]] += 1


def test_a_retry_adds_nothing_by_any_route(cluster: DevCluster, stream_table: str) -> None:
    rows = all_types.table(range(9))
    as_lines = "\n".join(map(as_json, all_types.rows(range(9)))).encode()
    (original,) = put(cluster.nodes[0].flight, stream_table, [("w:1", rows)])

    (by_flight,) = put(cluster.nodes[1].flight, stream_table, [("w:1", rows)])
    _, by_curl = curl(cluster.nodes[2].http, stream_table, "w:1", "x-ndjson", as_lines)
    changed = curl(cluster.url, stream_table, "w:1", "json", b'{"robot": "robot-0", "n": 99}')
    put(cluster.nodes[0].flight, stream_table, [("w:2", all_types.table(range(9, 18)))])

    repeated = [{**part, "duplicate": True} for part in original["parts"]]
    assert by_flight["parts"] == by_curl["parts"] == repeated
    assert (changed[0], changed[1]["error"]["code"]) == (422, "id_reused")
    assert all_types.values(cluster.read(stream_table, 18)) == all_types.rows(range(18))


def test_a_bad_write_is_refused_whole_and_by_name(cluster: DevCluster, stream_table: str) -> None:
    good = '{"robot": "robot-1", "n": 100}\n'
    for bad, column in [
        ('{"n": 1}', "robot"),
        ('{"robot": "r", "small": "many"}', "small"),
        ('{"robot": "r", "small": 2147483648}', "small"),
        ('{"robot": "r", "colour": "red"}', "colour"),
        ('{"robot": "r", "pose": {"x": []}}', "pose.x"),
    ]:
        status, answer = curl(cluster.url, stream_table, "bad", "x-ndjson", (good + bad).encode())
        assert (status, answer["error"]["retry"]) == (400, False)
        assert "row 2" in answer["error"]["message"].lower()
        assert column in answer["error"]["message"]
    assert curl(cluster.url, stream_table, "bad", "json", b'{"robot": ')[0] == 400
    assert curl(cluster.url, stream_table, "bad", "xml", b"<row/>")[0] == 415
    assert curl(cluster.url, "test.no_such_table", "bad", "json", good.encode())[0] == 404

    def batch(n: int, robot: str | None) -> tuple[str, pa.Table]:
        return f"w:{n}", pa.table({"robot": pa.array(["robot-1", robot]), "n": [n, n]})

    results = put(
        cluster.nodes[0].flight, stream_table, [batch(1, "a"), batch(2, None), batch(3, "b")]
    )
    assert ["error" in result for result in results] == [False, True, False]
    assert sorted(cluster.read(stream_table, 4)["n"].to_pylist()) == [1, 1, 3, 3]


def test_workers_import_a_new_table_in_one_version(cluster: DevCluster, stream_table: str) -> None:
    name, path = f"{stream_table}_history", f"/api/imports/{uuid.uuid4()}"
    catalog = cluster.catalog()
    schema = json.loads(catalog.load_table(stream_table).schema().model_dump_json())
    schema["fields"] = [field for field in schema["fields"] if not field["name"].startswith("_")]
    assert cluster.request("PUT", path, {"table": name, "parts": 4, "schema": schema})[0] == 200

    def work(part: int) -> bool:
        return import_part(cluster, path, part, all_types.table(range(10 * part, 10 * part + 10)))

    with ThreadPoolExecutor() as workers:
        assert sorted(workers.map(work, [0, 1, 1, 2])) == [False, True, True, True]
    assert cluster.request("POST", f"{path}/commit")[0] == 409
    assert not catalog.table_exists(name)

    assert work(3)
    _, committed = cluster.request("POST", f"{path}/commit")
    imported = catalog.load_table(name)
    assert [s.sequence_number for s in imported.snapshots()] == [committed["version"]]
    assert all_types.values(imported.scan().to_arrow()) == all_types.rows(range(40))

"""Small nodes rescue, follow, merge and erase rows that go as far as the limits allow.

EXTREME_SEEDS=3-40 chooses other seeds. ExtremeTablesTest tries far more shapes, without nodes.
"""

import json
import os
import random
import signal
import urllib.error
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from typing import Any

import pytest

from dev_cluster import DevCluster, await_exit, dev_cluster, eventually

CELLS, ROW_VALUES, WRITE_VALUES, NAME_CHARS = 10**9, 1 << 23, 1 << 26, 4_000_000
WRITE_BYTES = 31 << 20
TABLE = "/iceberg/v1/namespaces/db/tables/t"
FIRST_SEED, LAST_SEED = map(int, os.environ.get("EXTREME_SEEDS", "0-2").split("-"))

Type = str | dict[str, Any] | list[Any]


@dataclass
class Drawn:
    """A dict stands for a struct, and a list of one type for a list."""

    columns: dict[str, Type]
    rows: int
    fields: Callable[[int], dict[str, Any]]
    later_columns: dict[str, Type] | None = None


def numbers(members: int) -> dict[str, Type]:
    return {f"f{i}": "int" for i in range(members)}


def one_of_many_structs(draw: random.Random) -> Drawn:
    structs, members = draw.choice([(40, 50), (8, 250), (200, 40), (30, 8)])
    rows = CELLS // (structs * members + 2)
    return Drawn(
        {f"e{e}": numbers(members) for e in range(structs)},
        min(rows, WRITE_BYTES // (60 + members // 8)),
        lambda n: {f"e{draw.randrange(structs)}": {"f0": n}},
    )


def a_deep_struct(draw: random.Random) -> Drawn:
    members, depth = draw.choice([(2_000, 7), (500, 40), (9_000, 3)])
    struct = numbers(members)
    for _ in range(depth):
        struct = {"s": struct}
    every = CELLS // WRITE_VALUES + 2
    return Drawn(
        {"s": struct},
        min(CELLS // (members + 2), WRITE_BYTES // 30),
        lambda n: {"s": {}} if n % every == n // every % 5 else {},
    )


def a_list_that_gains_members(draw: random.Random) -> Drawn:
    members = draw.choice([1, 3, 50])
    items = min(ROW_VALUES // members, 1_000_000)
    return Drawn(
        {"points": [numbers(members)]},
        3,
        lambda n: {"points": [{"f0": n}] * items},
        {"points": [numbers(members + draw.choice([150, 400]))]},
    )


def long_names(draw: random.Random) -> Drawn:
    members = draw.choice([40, 400])
    name = "n" * (NAME_CHARS // (members + 1) - 10)
    columns: dict[str, Type] = {"text": "string", name: numbers(members)}
    return Drawn(columns, 30_000, lambda n: {"text": f"{n:01000d}"})


SHAPES = [one_of_many_structs, a_deep_struct, a_list_that_gains_members, long_names]


def iceberg_type(kind: Type, ids: "count[int]", before: Any = None) -> Any:
    """Fields that the type had before keep their IDs."""
    if isinstance(kind, list):
        element_id = before["element-id"] if before else next(ids)
        element = iceberg_type(kind[0], ids, before and before["element"])
        return {
            "type": "list",
            "element-id": element_id,
            "element": element,
            "element-required": False,
        }
    if isinstance(kind, str):
        return kind
    fields = {field["name"]: field for field in (before or {}).get("fields", [])}
    for name, inner in kind.items():
        field = fields.get(name) or {"id": next(ids), "name": name, "required": False}
        fields[name] = field | {"type": iceberg_type(inner, ids, field.get("type"))}
    return {"type": "struct", "fields": list(fields.values())}


def answered(cluster: DevCluster, method: str, path: str, body: object = None, **more: Any) -> Any:
    def call() -> list[Any] | None:
        status, answer = cluster.request(method, path, body, **more)
        assert status in (200, 429, 503), answer
        return [answer] if status == 200 else None

    return eventually(call, f"an answer to {method} {path}", 600)[0]


def write(cluster: DevCluster, write_id: str, rows: list[dict[str, Any]]) -> None:
    body = "\n".join(json.dumps(row, separators=(",", ":")) for row in rows).encode()
    headers = {"Idempotency-Key": write_id, "Content-Type": "application/json"}

    def send() -> bool | None:
        request = urllib.request.Request(f"{cluster.url}/api/tables/db.t/writes", body, headers)
        try:
            urllib.request.urlopen(request, timeout=120).close()
        except urllib.error.HTTPError as refusal:
            if refusal.code in (429, 503):
                return None
            raise
        return True

    eventually(send, f"{write_id} to be taken", 600)


def summary(cluster: DevCluster) -> dict[str, str]:
    metadata = answered(cluster, "GET", TABLE)["metadata"]
    current = metadata.get("current-snapshot-id")
    found = [s["summary"] for s in metadata.get("snapshots", []) if s["snapshot-id"] == current]
    return dict(found[0]) if found else {}


def await_summary(cluster: DevCluster, name: str, value: object) -> None:
    eventually(lambda: summary(cluster).get(name) == str(value) or None, f"{name} {value}", 600)


def without_nulls(value: Any) -> Any:
    if isinstance(value, list):
        return [without_nulls(item) for item in value]
    if isinstance(value, dict):
        return {k: without_nulls(v) for k, v in value.items() if v is not None and k[0] != "_"}
    return value


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_small_nodes_outlive_what_they_acknowledge(seed: int, tmp_path: Path) -> None:
    drawn = SHAPES[seed % len(SHAPES)](random.Random(seed))
    rows = [{"k": f"r{n % 3}", **drawn.fields(n)} for n in range(drawn.rows)]
    settings = {"FIRTH_GRACE": "20s", "FIRTH_JAVA_OPTS": ""}
    with dev_cluster(tmp_path, 3, settings, memory="1200m") as cluster:
        cluster.catalog().create_namespace("db")
        schema = iceberg_type({"k": "string", **drawn.columns}, count(1))
        properties = {"firth.bucket-key": "k", "firth.buckets": "1", "firth.latest-by": "_offset"}
        creation = {"name": "t", "schema": schema, "properties": properties}
        metadata = answered(cluster, "POST", TABLE.removesuffix("/t"), creation)["metadata"]
        write(cluster, "first", [{"k": "r0"}])
        name = answered(cluster, "GET", "/api/tables/db.t/buckets")["buckets"][0]["node"]
        owner = next(node for node in cluster.nodes if node.name == name)
        cluster.nodes.remove(owner)
        cluster.url = cluster.nodes[0].http

        write(cluster, "large", rows)
        os.kill(owner.pid, signal.SIGKILL)
        if drawn.later_columns:
            ids = count(metadata["last-column-id"] + 1)
            wider = iceberg_type(drawn.later_columns, ids, metadata["schemas"][-1])
            updates = [
                {"action": "add-schema", "schema": wider | {"schema-id": 9}},
                {"action": "set-current-schema", "schema-id": -1},
            ]
            answered(cluster, "POST", TABLE, {"requirements": [], "updates": updates})
        await_exit(owner.pid)
        write(cluster, "last", [{"k": "r1"}])
        await_summary(cluster, "total-records", len(rows) + 2)

        if not drawn.later_columns:
            for offset in 1, len(rows):
                path = f"/api/tables/db.t/buckets/0/rows?offset={offset}&max_bytes=1"
                row = answered(cluster, "GET", path, node=1)
                assert without_nulls(row) == rows[offset - 1]

        cluster.firth("erase", "db.t", "--where=k=r2", "--detach")
        kept = [0, *(n + 1 for n, row in enumerate(rows) if row["k"] != "r2"), len(rows) + 1]
        await_summary(cluster, "total-records", len(kept))
        scan = cluster.catalog().load_table("db.t").scan(selected_fields=("_offset",))
        assert sorted(scan.to_arrow()["_offset"].to_pylist()) == kept
        assert all(node.is_ready() for node in cluster.nodes)

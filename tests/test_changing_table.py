"""Every way in writes while a table's columns and partition spec are changed at random."""

import itertools
import json
import random
import threading
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from pyiceberg.transforms import BucketTransform, IdentityTransform, TruncateTransform
from pyiceberg.types import DoubleType

from audit.clients.changing_table import KINDS, ChangingTable
from audit.definition import Definition, always_fit, must_be_duplicate, possible_rows
from dev_cluster import DevCluster, eventually
from test_write_command import piping
from ways_in import Outcome, Way, ways_in

SCHEMA = pa.schema(
    [
        ("key", pa.string()),
        ("way", pa.string()),
        ("seq", pa.int64()),
        ("fa", pa.float32()),
        ("fb", pa.float32()),
        ("fc", pa.float32()),
        ("na", pa.int32()),
        ("nb", pa.int32()),
    ]
)
TRANSFORMS: list[tuple[str, Any]] = [
    ("way", IdentityTransform()),
    ("seq", BucketTransform(3)),
    ("seq", TruncateTransform(50)),
]
KEYS = 4


@dataclass
class Write:
    way: str
    seq: int
    values: dict[str, Any]
    # The definitions that were in force at some time between the call and its answer.
    during: list[Definition]
    outcome: Outcome

    def rows(self) -> list[dict[str, Any]]:
        fixed = {"way": self.way, "seq": self.seq}
        return [{"key": f"{self.way}/{n}", **fixed, **self.values} for n in range(KEYS)]


class Writer:
    """Writes by the newest names or, as old firmware does, by earlier ones, and repeats writes."""

    def __init__(self, name: str, way: Way, model: ChangingTable, seed: int) -> None:
        self.writes: list[Write] = []
        self.repeats: list[tuple[Write, Write]] = []
        self.caught_up = -1
        self._name = name
        self._way = way
        self._model = model
        self._random = random.Random(f"{name} {seed}")

    def run(self, stop: threading.Event) -> None:
        for seq in itertools.count(len(self.writes), 2):
            if stop.is_set():
                return
            known = self._model.answered
            for n, version in enumerate([known, self._random.randint(max(0, known - 4), known)]):
                self.writes.append(
                    self._send(seq + n, self._values(self._model.definitions[version]))
                )
            taken = [write for write in self.writes[-16:] if write.outcome[0] != "refused"]
            if taken:
                first = self._random.choice(taken)
                self.repeats.append((first, self._send(first.seq, first.values)))
            self.caught_up = known

    def _values(self, definition: Definition) -> dict[str, Any]:
        return definition.draw_values(self._random, self._name.startswith("arrow"))

    def _send(self, seq: int, values: dict[str, Any]) -> Write:
        write = Write(self._name, seq, values, [], ("refused", ""))
        first = self._model.answered
        write.outcome = self._way(f"{self._name}:{seq}", write.rows())
        write.during = self._model.definitions[first:]
        return write


@pytest.mark.parametrize(("seed", "buckets"), [(1, 4), (2, 16)])
def test_values_stay_with_their_names(
    cluster: DevCluster, table: str, tmp_path: Path, seed: int, buckets: int
) -> None:
    """With 4 buckets one node owns them all and two only forward. With 16 all own some."""
    properties = {"firth.bucket-key": "key", "firth.buckets": str(buckets)}
    model = ChangingTable(
        cluster.catalog().create_table(table, SCHEMA, properties=properties), seed, TRANSFORMS
    )
    shuffled = random.Random(seed)
    with ways_in(cluster, table, tmp_path) as ways:
        writers = [Writer(name, way, model, seed) for name, way in ways.items()]
        # A dropped column's values cannot be read, so the table is checked along the way too.
        for _ in range(2):
            change_under_writes(model, writers, shuffled.sample(KINDS, len(KINDS)))
            check_rows(cluster, table, model, [w for writer in writers for w in writer.writes])

    for writer in writers:
        for write in writer.writes:
            if write.outcome[0] == "refused":
                assert not always_fit(write.values, write.during), (write, model.steps)
            else:
                assert possible_rows(write.values, write.during), (write, model.steps)
        for first, repeat in writer.repeats:
            check_repeat(first, repeat, model)
    across = [r for w in writers for f, r in w.repeats if f.during[-1] != r.during[0]]
    assert {repeat.way for repeat in across if repeat.outcome[0] == "duplicate"} == set(ways)


def change_under_writes(model: ChangingTable, writers: list[Writer], kinds: list[str]) -> None:
    stop = threading.Event()
    with ThreadPoolExecutor(len(writers)) as threads:
        running = [threads.submit(writer.run, stop) for writer in writers]

        def caught_up() -> bool | None:
            for failed in filter(lambda thread: thread.done(), running):
                failed.result()
            return all(writer.caught_up == model.answered for writer in writers) or None

        try:
            for kind in kinds:
                eventually(caught_up, "every way to write")
                model.change(kind)
            eventually(caught_up, "every way to write")
        finally:
            stop.set()
    for thread in running:
        thread.result()


def check_rows(cluster: DevCluster, table: str, model: ChangingTable, writes: list[Write]) -> None:
    taken = {(w.way, w.seq): w for w in writes if w.outcome[0] != "refused"}
    rows = cluster.read(table, KEYS * len(taken)).sort_by("_offset").to_pylist()
    assert Counter((row["way"], row["seq"]) for row in rows) == dict.fromkeys(taken, KEYS)

    columns = model.definitions[-1].current
    order = defaultdict(list)
    for row in rows:
        order[row["key"]].append(row["seq"])
        write = taken[row["way"], row["seq"]]
        allowed = [
            {name: stored.get(column) for name, column in columns.items()}
            for stored in possible_rows(write.values, write.during)
        ]
        assert {name: row[name] for name in columns} in allowed, (write, model.steps)
    assert all(numbers == sorted(numbers) for numbers in order.values())


def check_repeat(first: Write, repeat: Write, model: ChangingTable) -> None:
    since = model.definitions[model.definitions.index(first.during[0]) :]
    arrow, encoded = first.way.startswith("arrow"), first.way in ("java", "dicts")
    must = must_be_duplicate(first.values, first.during, repeat.during, since, arrow, encoded)
    allowed = ["duplicate"] if must else ["duplicate", "refused"]
    assert repeat.outcome[0] in allowed, (first, repeat, model.steps)


def test_a_pipe_follows_names_and_ends_rather_than_round(cluster: DevCluster, table: str) -> None:
    live = cluster.catalog().create_table(table, SCHEMA, properties={"firth.bucket-key": "key"})
    with piping(cluster, table) as command:
        assert command.stderr

        def send(seq: int) -> None:
            rows = [{"key": f"k{n}", "seq": seq, "na": 1, "nb": 2, "fa": 0.1} for n in range(9)]
            assert command.stdin
            command.stdin.write("".join(json.dumps(row) + "\n" for row in rows).encode())

        send(0)
        cluster.read(table, 9)
        live.update_schema().rename_column("na", "nb").rename_column("nb", "na").commit()
        send(1)
        cluster.read(table, 18)
        live.update_schema().update_column("fa", DoubleType()).commit()
        send(2)

        assert command.wait(60) != 0
        assert "is now a double" in command.stderr.read().decode()

    stored = Counter((r["seq"], r["na"], r["nb"]) for r in cluster.read(table, 18).to_pylist())
    assert stored == {(0, 2, 1): 9, (1, 1, 2): 9}

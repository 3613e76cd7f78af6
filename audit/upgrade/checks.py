"""What must hold once this code has opened the store. Each check raises `AssertionError`."""

import io
import json
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

import confluent_kafka as kafka
import pyarrow.parquet as pq
from botocore.exceptions import ClientError
from pyiceberg.table import Table

from audit.upgrade import imports
from audit.upgrade.cluster import BUCKET, PREFIX, Cluster, tries, wait_for
from audit.upgrade.ledger import Ledger, Row, Write
from audit.upgrade.load import FILE_ROWS, catalog_path, property_change
from audit.upgrade.releases import CURRENT
from audit.upgrade.tables import CELLS, EVENTS, TABLES, TRIPS, Streaming, make_row, scan, values

NO_DIGEST = "cannot be compared"


def _has_digests(name: str) -> bool:
    """Whether the release in a writer's or a table's name stored what a repeat is compared with."""
    return re.search(r"0_[123]_0", name) is None


class Checks:
    """Make it before the upgrade, since it notes what the earlier releases stored."""

    def __init__(self, cluster: Cluster, ledger: Ledger) -> None:
        self._cluster, self._ledger = cluster, ledger
        self._old_keys = set(cluster.keys())
        self._erased: set[str] = set()
        self._present: set[str] = set()
        self._counts: Counter[str] = Counter()

    def run(self) -> None:
        """The order matters: later steps change what earlier ones look at."""
        steps: list[Callable[[], None]] = [
            self.rows,
            self.tags,
            self.repeats,
            self.repeated_files,
            self.new_writes,
            self.open_imports,
            self.compaction,
            self.rows,
            self.tags,
            self.followers,
            self.erasure_and_collection,
            self.rows,
        ]
        # From here on, the start of a log moves only when a step asks for it.
        for table in TABLES:
            self._set(table.name, {"firth.recent-snapshots": 200})
        for step in steps:
            self._cluster.say(f"checking {step.__name__}")
            step()
        self._cluster.say(f"every check held: {json.dumps(self._counts)}")

    def rows(self) -> None:
        """Each acknowledged row is there once, with its values and offset, and no other is."""
        for table in TABLES:
            self._await_commits(table.name)
            self._check_table(table.name)
        for job in self._ledger.imports:
            if job.table != EVENTS.name and job.committed:
                self._check_table(job.table)
            elif job.table != EVENTS.name:
                assert self._cluster.answer("GET", catalog_path(job.table)).status == 404, job.id

    def tags(self) -> None:
        for table, tag, uids in self._ledger.tags:
            rows = self._cluster.read_table(table, partial(scan, tag=tag))
            _require_same(f"{tag} of {table}", (row["uid"] for row in rows), uids)

    def repeats(self) -> None:
        """A repeat adds a write that is missing, and nothing else. Other values are refused.

        It takes each writer's last three writes, and a few hundred of the others.
        """
        writes = self._ledger.writes
        stride = 1 + len(writes) // 400
        chosen: list[Write] = []
        for writer in {write.writer for write in writes}:
            own = [write for write in writes if write.writer == writer]
            chosen += own[:-3:stride] + own[-3:]
        self._counts["writes"], self._counts["repeated"] = len(writes), len(chosen)
        self._counts["unanswered"] = sum(write.parts is None for write in writes)
        with ThreadPoolExecutor(16) as pool:
            added = list(zip(chosen, pool.map(self._repeat, chosen), strict=True))
            list(pool.map(self._reuse_id, chosen[::7]))
        self._counts["added whole by a repeat"] = sum(n == len(w.rows) for w, n in added)

    def repeated_files(self) -> None:
        """Today's `firth write` adds nothing to what an earlier one wrote under the same name."""
        for table, file in self._ledger.written_files:
            refusal = "" if _has_digests(table) else NO_DIGEST
            self._cluster.firth(CURRENT, "write", table, file, "--writer=night", refusal=refusal)
            assert sum(self._offsets(table, "latest").values()) == FILE_ROWS, table

    def new_writes(self) -> None:
        for table in TABLES:
            ends = self._offsets(table.name, "latest")
            rows = [make_row(key, f"new/{key}", []) for key in table.keys]
            write = Write(table.name, "new:1", "new", rows, atomic=True)
            write.parts = self._send(write)
            self._ledger.writes.append(write)
            for part in write.parts:
                assert part["offset"] == ends[part["bucket"]], f"{table.name}: {part} after {ends}"

    def open_imports(self) -> None:
        for job in self._ledger.imports:
            if job.committed:
                status = self._cluster.call("POST", f"/api/imports/{job.id}/commit")
                assert status["rows"] == sum(map(len, job.rows)), status
            else:
                imports.finish(self._cluster, CURRENT, job)
                self._counts["imports finished"] += 1

    def compaction(self) -> None:
        def old_flushes() -> int:
            live = self._cluster.read_table(EVENTS.name, _live_files)
            return sum("/rows/" in key for key in live & self._old_keys)

        before = self._counts["old files to merge"] = old_flushes()
        self._set(EVENTS.name, {"firth.compaction.enabled": "true"})
        wait_for("old files to be merged", lambda: old_flushes() < before)

    def followers(self) -> None:
        """Over HTTP and Kafka, they get the table's streamed rows, and each key's in order."""
        for table in TABLES:
            stored = {row["uid"]: row for row in self._rows_in_log(table)}
            followed = self._follow(table.name)
            self._counts["rows followed"] += len(followed)
            for rows in (followed, self._consume(table.name)):
                _require_same(f"the log of {table.name}", (row["uid"] for row in rows), [*stored])
                for row in rows:
                    same = stored[row["uid"]]
                    assert (values(row), _place(row)) == (values(same), _place(same)), (row, same)
            _require_rising((row["robot"], row["_offset"]) for row in followed)

    def erasure_and_collection(self) -> None:
        """Two tables lose a key and one its history. No old file then stays without a need."""
        paths = [f"/api/tables/{table.name}/erasures/first-key" for table in (EVENTS, TRIPS)]
        history = self._cluster.read_table(CELLS.name, _reached_files) & self._old_keys
        self._set(CELLS.name, {"history.expire.max-snapshot-age-ms": 1})
        tags = [tag for table, tag, _ in self._ledger.tags if table == CELLS.name]
        drops = [{"action": "remove-snapshot-ref", "ref-name": tag} for tag in tags]
        self._cluster.call("POST", catalog_path(CELLS.name), {"requirements": [], "updates": drops})
        for table, path in zip((EVENTS, TRIPS), paths, strict=True):
            self._erased.add(str(table.keys[0]))
            self._cluster.call("PUT", path, {"where": [f"robot={table.keys[0]}"], "force": True})

        def erased() -> bool:
            return all(self._cluster.call("GET", path)["state"] == "erased" for path in paths)

        def collected() -> bool:
            needed = self._cluster.read_table(CELLS.name, _reached_files) & history
            return needed < history and needed == history.intersection(
                self._cluster.keys("tables/")
            )

        def retired() -> bool:
            members = {f"nodes/{each['id']}" for each in self._cluster.record("roster")["members"]}
            return not members & self._old_keys

        wait_for("the erasures to end", erased)
        wait_for("expired files to be deleted", collected)
        wait_for("the old nodes to leave the roster", retired)
        left = self._old_keys.intersection(self._cluster.keys())
        self._counts["old objects deleted"] = len(self._old_keys - left)
        for table in (EVENTS, TRIPS):
            folder = _key(self._cluster.read_table(table.name, Table.location))
            files = {key for key in left if key.startswith(folder) and key.endswith(".parquet")}
            for key in files:
                assert table.keys[0] not in self._robots_in(key), f"{key} has erased rows"
            kept = (row["uid"] for row in self._rows_in_log(table))
            followed = (row["uid"] for row in self._follow(table.name))
            _require_same(f"the log of {table.name} after an erasure", followed, kept)

    def _check_table(self, table: str) -> None:
        rows = self._scan(table)
        found = {row["uid"]: row for row in rows}
        writes = [write for write in self._ledger.writes if write.table == table]
        jobs = [job for job in self._ledger.imports if job.table == table and job.committed]
        expected = [row for job in jobs for part in job.rows for row in part]
        for write in writes:
            landed = [row for row in write.rows if row["uid"] in found]
            expected += write.rows if write.parts or (landed and write.atomic) else landed
        expected = [row for row in expected if str(row["robot"]) not in self._erased_of(table)]
        _require_same(table, (row["uid"] for row in rows), (row["uid"] for row in expected))
        for row in expected:
            assert values(found[row["uid"]]) == values(row), (found[row["uid"]], row)
        self._present |= found.keys()
        self._counts["rows"] = len(self._present)
        if writes and not self._erased_of(table):
            self._check_offsets(table, writes, found)

    def _check_offsets(self, table: str, writes: list[Write], found: dict[str, Row]) -> None:
        places = sorted(map(_place, filter(_streamed, found.values())))
        first_buckets = next(each.buckets for each in TABLES if each.name == table)
        for bucket, end in self._offsets(table, "latest").items():
            offsets = [offset for each, offset in places if each == bucket]
            start = 0 if bucket < first_buckets else end - len(offsets)
            _require_same(f"offsets of bucket {bucket} of {table}", offsets, range(start, end))
        order = []
        for write in writes:
            rows = [found[row["uid"]] for row in write.rows if row["uid"] in found]
            order += [((write.writer, row["robot"]), row["_offset"]) for row in rows]
            for part in write.parts or []:
                if not part["duplicate"]:
                    told = {(part["bucket"], part["offset"] + n) for n in range(part["rows"])}
                    assert told <= set(map(_place, rows)), f"{write.id} has moved from {part}"
        _require_rising(order)

    def _erased_of(self, table: str) -> set[str]:
        return self._erased if table in (EVENTS.name, TRIPS.name) else set()

    def _repeat(self, write: Write) -> int:
        if not _has_digests(write.writer) and any(r["uid"] in self._present for r in write.rows):
            reply = self._cluster.answer(
                "POST", f"/api/tables/{write.table}/writes", write.rows, write.id
            )
            assert NO_DIGEST in reply.json().get("error", {}).get("message", ""), reply
            return 0
        parts = self._send(write)
        added: int = sum(part["rows"] for part in parts if not part["duplicate"])
        missing = sum(row["uid"] not in self._present for row in write.rows)
        # A try that was refused for now may have added them, and the next is then a duplicate.
        assert added <= missing, f"{write.id} lacked {missing} rows, and got {parts}"
        write.parts = write.parts or parts
        return missing

    def _reuse_id(self, write: Write, reading: int = -1) -> None:
        others = [row | {"reading": reading} for row in write.rows]
        reply = self._cluster.answer("POST", f"/api/tables/{write.table}/writes", others, write.id)
        assert reply.json().get("error", {}).get("code") in ("id_reused", "conflict"), reply

    def _send(self, write: Write) -> list[Row]:
        path = f"/api/tables/{write.table}/writes"
        return list(self._cluster.call("POST", path, write.rows, write.id)["parts"])

    def _rows_in_log(self, table: Streaming) -> list[Row]:
        """All streamed rows, unless 0.1.0 has thinned the table's history, which left gaps.

        The log then starts at a retained version: at the latest, the next release's tag.
        """
        rows = list(filter(_streamed, self._scan(table.name)))
        tags = {tag: uids for name, tag, uids in self._ledger.tags if name == table.name}
        if not (table.early_upkeep and "tag_0_1_0" in tags):
            return rows
        del tags["tag_0_1_0"]
        old = {row["uid"] for row in rows if "/0_1_0-" in row["uid"]}
        old.update(next(iter(tags.values()), []))
        starts = self._offsets(table.name, "earliest")
        return [r for r in rows if r["_offset"] >= starts[r["_bucket"]] or r["uid"] not in old]

    def _follow(self, table: str) -> list[Row]:
        offsets, ends = self._offsets(table, "earliest"), self._offsets(table, "latest")
        rows: list[Row] = []
        for _ in tries(f"the log of {table}"):
            reply = self._cluster.answer("POST", f"/api/tables/{table}/rows", {"offsets": offsets})
            assert reply.status == 200, reply
            rows += map(json.loads, reply.body.splitlines())
            following = json.loads(reply.headers["firth-next-offsets"])
            offsets |= {int(bucket): offset for bucket, offset in following.items()}
            if offsets == ends:
                break
        return rows

    def _consume(self, table: str) -> list[Row]:
        starts, ends = self._offsets(table, "earliest"), self._offsets(table, "latest")
        settings = {
            "bootstrap.servers": self._cluster.nodes[0].kafka,
            "group.id": "unused",
            "enable.auto.commit": False,
            "enable.metrics.push": False,
            "auto.offset.reset": "error",
        }
        count, rows = sum(ends.values()) - sum(starts.values()), list[Row]()
        with closing(kafka.Consumer(settings)) as consumer:
            consumer.assign([kafka.TopicPartition(table, b, kafka.OFFSET_BEGINNING) for b in ends])
            for _ in tries(f"{count} records of {table}"):
                for record in consumer.consume(count - len(rows), 1):
                    assert record.error() is None, record.error()
                    place = {"_bucket": record.partition(), "_offset": record.offset()}
                    rows.append(json.loads(record.value() or "") | place)
                if len(rows) == count:
                    break
        return rows

    def _await_commits(self, table: str) -> None:
        def committed() -> bool:
            ends = self._offsets(table, "latest")
            buckets = self._cluster.call("GET", f"/api/tables/{table}/buckets")["buckets"]
            return {each["bucket"]: each["committed"] for each in buckets} == ends

        wait_for(f"the rows of {table} to be committed", committed)

    def _offsets(self, table: str, at: str) -> dict[int, int]:
        buckets = self._cluster.call("GET", f"/api/tables/{table}/offsets?at={at}")["buckets"]
        return {each["bucket"]: each["offset"] for each in buckets}

    def _robots_in(self, file: str) -> list[object]:
        try:
            return list(pq.read_table(io.BytesIO(self._cluster.get(file)))["robot"].to_pylist())
        except ClientError:
            assert not self._cluster.keys(file), f"{file} cannot be read"
            return []

    def _scan(self, table: str) -> list[Row]:
        return self._cluster.read_table(table, scan)

    def _set(self, table: str, properties: dict[str, object]) -> None:
        self._cluster.call("POST", catalog_path(table), property_change(properties))


def _streamed(row: Row) -> bool:
    return row["_offset"] is not None


def _place(row: Row) -> tuple[int, int]:
    return row["_bucket"], row["_offset"]


def _key(uri: str) -> str:
    return uri.removeprefix(f"s3://{BUCKET}/{PREFIX}")


def _live_files(table: Table) -> set[str]:
    return {_key(task.file.file_path) for task in table.scan().plan_files()}


def _reached_files(table: Table) -> set[str]:
    versions = table.snapshots()
    manifests = {m.manifest_path: m for version in versions for m in version.manifests(table.io)}
    entries = (e for m in manifests.values() for e in m.fetch_manifest_entry(table.io))
    lists = (version.manifest_list for version in versions)
    return set(map(_key, [*lists, *manifests, *(e.data_file.file_path for e in entries)]))


def _require_same(what: str, found: Iterable[object], expected: Iterable[object]) -> None:
    have, want = Counter(found), Counter(expected)
    missing, extra = list(want - have), list(have - want)
    assert have == want, (
        f"{what}: {len(missing)} missing {missing[:5]}, {len(extra)} too many {extra[:5]}"
    )


def _require_rising(offsets: Iterable[tuple[object, int]]) -> None:
    last: dict[object, int] = defaultdict(lambda: -1)
    for key, offset in offsets:
        assert offset > last[key], f"The rows of {key} are out of order at offset {offset}"
        last[key] = offset

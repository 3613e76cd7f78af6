"""Loads a table through every node, and reads each version down to its rows."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.exceptions import NoSuchTableError, RESTError
from pyiceberg.io import InputFile
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.manifest import ManifestFile, read_manifest_list

from audit.clients.context import GIVE_UP, Context, join
from audit.clients.http import PAST_ANY_PAUSE
from audit.clients.rows import read_rows
from audit.cluster.target import Node
from audit.record import File, Load, Note, Owner, Scan, Unreadable, Version

T = TypeVar("T")


class Reader:
    """Versions are read as they appear, since their files are soon collected."""

    def __init__(self, context: Context, table: str, stop: Callable[[float], bool]) -> None:
        self._context = context
        self._table = table
        self._stop = stop
        self._io = PyArrowFileIO(context.target.store.iceberg_properties())
        self._store = context.target.store.filesystem()
        self._lock = threading.Lock()
        self._versions: dict[tuple[str, int], threading.Thread] = {}
        self._fetched: dict[str, Future[Any]] = {}
        self._pool = ThreadPoolExecutor(16)
        self._owed_a_last_load = set(context.target.nodes)

    def run(self) -> None:
        """Reads until `stop`, which waits for at most the seconds that it is given."""
        spawn = self._context.spawn
        polls = [spawn(self._poll, node) for node in self._context.target.nodes]
        join([*polls, spawn(self._scan_now_and_then), spawn(self._watch_owners)])
        join(list(self._versions.values()))
        self._look_for_first_file()

    def _poll(self, node: Node) -> None:
        """Goes on until every node has had its last load, so that a paused one leaves no gap."""
        draw = self._context.draws(f"{self._table}/poll/{node.url}")
        while self._owed_a_last_load:
            time.sleep(draw.uniform(0, 0.2 * len(self._context.target.nodes)))
            last = self._stop(0)
            url = self._context.table_url(node, self._table)
            reply = self._context.http.call("GET", url, timeout=PAST_ANY_PAUSE)
            if reply.status == 404:
                absent = Load(self._table, node.url, reply.sent, reply.answered, None)
                self._context.recorder.add(absent)
            elif reply.final:
                self._loaded(node, reply.sent, reply.answered, reply.json()["metadata"])
            if last:
                self._owed_a_last_load.discard(node)

    def _loaded(self, node: Node, sent: float, answered: float, metadata: dict[str, Any]) -> None:
        uuid, current = metadata["table-uuid"], metadata.get("current-snapshot-id")
        snapshots = {each["snapshot-id"]: each for each in metadata.get("snapshots", [])}
        number = snapshots[current]["sequence-number"] if snapshots else 0
        load = Load(self._table, node.url, sent, answered, uuid, number, current, len(snapshots))
        self._context.recorder.add(load)
        with self._lock:
            for snapshot in snapshots.values():
                if (key := (uuid, snapshot["sequence-number"])) not in self._versions:
                    self._versions[key] = self._context.spawn(self._read, uuid, snapshot, sent)

    def _read(self, uuid: str, snapshot: dict[str, Any], listed: float) -> None:
        number = snapshot["sequence-number"]
        try:
            manifests = _patiently(self._manifests, self._io.new_input(snapshot["manifest-list"]))
            lists = [self._once(each.manifest_path, self._paths, each) for each in manifests]
            paths = [path for each in lists for path in each.result()]
            for file in [self._once(path, self._record_file, path) for path in paths]:
                file.result()
            self._context.recorder.add(Version(uuid, number, paths, snapshot["summary"]))
        except FileNotFoundError as error:
            failure = Unreadable(uuid, number, listed, time.monotonic(), str(error))
            self._context.recorder.add(failure)

    def _once(self, path: str, fetch: Callable[[Any], T], argument: object) -> Future[T]:
        with self._lock:
            if path not in self._fetched:
                self._fetched[path] = self._pool.submit(_patiently, fetch, argument)
            return self._fetched[path]

    def _manifests(self, manifest_list: InputFile) -> list[ManifestFile]:
        return list(read_manifest_list(manifest_list))

    def _paths(self, manifest: ManifestFile) -> list[str]:
        return [entry.data_file.file_path for entry in manifest.fetch_manifest_entry(self._io)]

    def _record_file(self, path: str) -> None:
        with self._store.open_input_file(path.removeprefix("s3://")) as file:
            data = pq.ParquetFile(pa.BufferReader(file.read())).read(use_threads=False)
        self._context.recorder.add(File(path, read_rows(data)))

    def _scan_now_and_then(self) -> None:
        """Reads the whole table as a user would. The scan after `stop` has to succeed."""
        draw = self._context.draws(f"{self._table}/scan")
        while not self._stop(draw.uniform(15, 45)):
            self._scan(draw.choice(self._context.target.nodes))
        next(node for node in self._context.nodes_in_turn(draw) if self._scan(node))

    def _scan(self, node: Node) -> bool:
        listed = time.monotonic()
        try:
            table = self._context.catalog(node).load_table(self._table)
        except NoSuchTableError:
            return True
        except (OSError, RESTError):
            return False
        uuid, snapshot = str(table.metadata.table_uuid), table.current_snapshot()
        number = (snapshot and snapshot.sequence_number) or 0
        try:
            rows = read_rows(table.scan().to_arrow())
        except FileNotFoundError as error:
            failure = Unreadable(uuid, number, listed, time.monotonic(), str(error))
            self._context.recorder.add(failure)
            return False
        except OSError:
            return False
        self._context.recorder.add(Scan(uuid, number, len(rows), sum(row.digest for row in rows)))
        return True

    def _watch_owners(self) -> None:
        draw = self._context.draws(f"{self._table}/owners")
        seen: set[Owner] = set()
        while not self._stop(1):
            url = f"{draw.choice(self._context.target.nodes).url}/api/tables/{self._table}/buckets"
            answer = self._context.http.call("GET", url).json()
            for bucket in answer.get("buckets", []):
                owner = Owner(answer["uuid"], bucket["bucket"], bucket["epoch"], bucket["node"])
                if owner not in seen:
                    seen.add(owner)
                    self._context.recorder.add(owner)

    def _look_for_first_file(self) -> None:
        paths = [path.removeprefix("s3://") for path in self._fetched if path.endswith(".parquet")]
        if paths and not self._store.get_file_info(paths[0]).is_file:
            self._context.recorder.add(Note("data files collected"))


def _patiently(fetch: Callable[[Any], T], argument: object) -> T:
    """Waits out a store that is down, but not a file that is missing."""
    deadline = time.monotonic() + GIVE_UP
    while True:
        try:
            return fetch(argument)
        except OSError as error:
            if isinstance(error, FileNotFoundError) or time.monotonic() > deadline:
                raise
            time.sleep(0.5)

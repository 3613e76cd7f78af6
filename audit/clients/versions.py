"""Reads from the store all that a table's loads name, down to the rows."""

import gzip
import json
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs
from pyiceberg.io import InputFile
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.manifest import DataFile, ManifestEntryStatus, ManifestFile, read_manifest_list

from audit.clients.context import GIVE_UP, Context, join
from audit.clients.rows import read_rows
from audit.record import (
    Appended,
    DeleteFile,
    Entry,
    File,
    Lineage,
    MetadataFile,
    Note,
    Ranked,
    Snapshot,
    Unreadable,
    Version,
)

T = TypeVar("T")
Json = dict[str, Any]
_BOUNDED = {"tag": "tag", "n": "n", "_bucket": "bucket", "_offset": "offset"}


class Versions:
    """Versions are read as they appear, since their files are soon collected."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._io = PyArrowFileIO(context.target.store.iceberg_properties())
        self._store = context.target.store.filesystem()
        self._lock = threading.Lock()
        self._reads: dict[object, threading.Thread] = {}
        self._fetched: dict[str, Future[Any]] = {}
        self._pool = ThreadPoolExecutor(16)
        self._bounded: dict[int, str] = {}
        self._latest_by: str | None = None
        self._transforms: dict[int, str] = {}
        self._entries: set[Entry] = set()
        self._needs: dict[str, list[str]] = {}
        """By manifest list, since thinning may give a version another."""

    def read(self, metadata: Json, listed: float) -> None:
        """Starts on each version in a load that is new."""
        uuid, fields = metadata["table-uuid"], metadata["schemas"][0]["fields"]
        self._bounded = {x["id"]: _BOUNDED[x["name"]] for x in fields if x["name"] in _BOUNDED}
        self._latest_by = metadata.get("properties", {}).get("firth.latest-by")
        for spec in metadata["partition-specs"]:
            self._transforms[spec["spec-id"]] = "".join(x["transform"] for x in spec["fields"])
        for snapshot in metadata.get("snapshots", []):
            key = uuid, snapshot["snapshot-id"], snapshot["manifest-list"]
            self._start(key, self._read, uuid, snapshot, listed)

    def trace(self, metadata: Json) -> None:
        """Records the lineage of a load that has every retained snapshot."""
        snapshots = list(map(_snapshot, metadata.get("snapshots", [])))
        refs = metadata.get("refs", {}).items()
        branches, tags = (
            {name: ref["snapshot-id"] for name, ref in refs if ref["type"] == kind}
            for kind in ("branch", "tag")
        )
        lineage = Lineage(metadata["table-uuid"], snapshots, branches, tags)
        self._start(repr(lineage), self._context.recorder.add, lineage)

    def compare_metadata_file(self, load: Json, listed: float) -> None:
        key = load["metadata-location"], _gist(load["metadata"])
        self._start(key, self._compare, load["metadata"], *key, listed)

    def look_again(self, load: Json, listed: float) -> None:
        """Lists the table's folder, for every file that an earlier load offered."""
        metadata = load["metadata"]
        uuid = metadata["table-uuid"]
        lists = {each["sequence-number"]: each["manifest-list"] for each in _versions(metadata)}
        needs = {number: self._needs[x] for number, x in lists.items() if x in self._needs}
        there = self._list(metadata["location"])
        now = time.monotonic()
        for number, paths in needs.items():
            if gone := {load["metadata-location"], *paths} - there:
                self._context.recorder.add(Unreadable(uuid, number, listed, now, str(gone)))
            else:
                self._context.recorder.add(Note("whole late in its grace"))

    def last_metadata_file(self, location: str) -> Json | None:
        """In the form of a load, for a table that is no longer in the catalog."""
        paths = [path for path in self._list(location) if path.endswith(".metadata.json")]
        if not paths:
            return None
        last = max(paths, key=lambda path: path.rpartition("/")[2])  # in whichever folder
        return {"metadata-location": last, "metadata": patiently(self._metadata, last)}

    def finish(self) -> None:
        join(list(self._reads.values()))
        paths = [path.removeprefix("s3://") for path in self._fetched if path.endswith(".parquet")]
        if paths and not patiently(self._store.get_file_info, paths[0]).is_file:
            self._context.recorder.add(Note("data files collected"))

    def _list(self, location: str) -> set[str]:
        folder = location.removeprefix("s3://")
        everything = fs.FileSelector(folder, allow_not_found=True, recursive=True)
        return {f"s3://{x.path}" for x in patiently(self._store.get_file_info, everything)}

    def _start(self, key: object, work: Callable[..., None], *arguments: object) -> None:
        with self._lock:
            if key not in self._reads:
                self._reads[key] = self._context.spawn(work, *arguments)

    def _compare(self, metadata: Json, location: str | None, gist: str, listed: float) -> None:
        try:
            stored = _gist(patiently(self._metadata, location)) if location else ""
            self._context.recorder.add(MetadataFile(location, gist, stored))
        except FileNotFoundError as error:
            uuid, number = metadata["table-uuid"], metadata["last-sequence-number"]
            failure = Unreadable(uuid, number, listed, time.monotonic(), str(error))
            self._context.recorder.add(failure)

    def _read(self, uuid: str, snapshot: Json, listed: float) -> None:
        number, manifest_list = snapshot["sequence-number"], snapshot["manifest-list"]
        try:
            manifests = patiently(self._manifests, self._io.new_input(manifest_list))
            lists = [self._once(each.manifest_path, self._paths, each) for each in manifests]
            paths = [path for each in lists for path, _ in each.result()]
            for file in [self._once(path, self._record_file, path) for path in paths]:
                file.result()
            own = snapshot["snapshot-id"]
            new = (x for x, of in zip(lists, manifests, strict=True) if of.added_snapshot_id == own)
            added = [path for each in new for path, adder in each.result() if adder == own]
            self._context.recorder.add(Appended(manifest_list, added))
            if _is_version(snapshot):
                self._context.recorder.add(Version(uuid, number, paths, snapshot["summary"]))
                names = [manifest.manifest_path for manifest in manifests]
                self._needs[manifest_list] = [manifest_list, *names, *paths]
        except FileNotFoundError as error:
            failure = Unreadable(uuid, number, listed, time.monotonic(), str(error))
            self._context.recorder.add(failure)

    def _once(self, path: str, fetch: Callable[[Any], T], argument: object) -> Future[T]:
        with self._lock:
            if path not in self._fetched:
                self._fetched[path] = self._pool.submit(patiently, fetch, argument)
            return self._fetched[path]

    def _bytes(self, path: str) -> bytes:
        with self._store.open_input_file(path.removeprefix("s3://")) as file:
            return bytes(file.read())

    def _metadata(self, path: str) -> Any:
        data = self._bytes(path)
        return json.loads(gzip.decompress(data) if path.endswith(".gz.metadata.json") else data)

    def _manifests(self, manifest_list: InputFile) -> list[ManifestFile]:
        return list(read_manifest_list(manifest_list))

    def _paths(self, manifest: ManifestFile) -> list[tuple[str, int | None]]:
        """Each with the snapshot that added it, unless the manifest only carries it over."""
        live = manifest.fetch_manifest_entry(self._io)
        transform = self._transforms[manifest.partition_spec_id]
        entries = [self._entry(each.data_file, transform) for each in live]
        for entry in set(entries) - self._entries:
            self._entries.add(entry)
            self._context.recorder.add(entry)
        added = ManifestEntryStatus.ADDED
        return [(x.data_file.file_path, x.snapshot_id if x.status == added else None) for x in live]

    def _entry(self, file: DataFile, transform: str) -> Entry:
        lower, upper = file.lower_bounds or {}, file.upper_bounds or {}
        bounds = tuple(
            (field, _bound(field, lower[column]), _bound(field, upper[column]))
            for column, field in self._bounded.items()
            if column in lower and column in upper
        )
        partition = tuple(file.partition[index] for index in range(len(file.partition)))
        return Entry(file.file_path, file.record_count, partition, bounds, transform)

    def _record_file(self, path: str) -> None:
        data = pq.ParquetFile(pa.BufferReader(self._bytes(path))).read(use_threads=False)
        if "file_path" in data.column_names:
            places = [(row["file_path"], row["pos"]) for row in data.to_pylist()]
            self._context.recorder.add(DeleteFile(path, places))
        else:
            self._context.recorder.add(File(path, read_rows(data)))
        if self._latest_by:
            ranks = zip(data["robot"].to_pylist(), data[self._latest_by].to_pylist(), strict=True)
            self._context.recorder.add(Ranked(path, list(ranks)))


def _versions(metadata: Json) -> list[Json]:
    return list(filter(_is_version, metadata.get("snapshots", [])))


def _is_version(snapshot: Json) -> bool:
    """Whether it was once the current one."""
    return "firth.synthetic" not in snapshot["summary"]


def _snapshot(snapshot: Json) -> Snapshot:
    version = snapshot["sequence-number"] if _is_version(snapshot) else None
    appended = snapshot["manifest-list"] if snapshot["summary"]["operation"] == "append" else None
    return Snapshot(snapshot["snapshot-id"], snapshot.get("parent-snapshot-id"), version, appended)


def _gist(metadata: Json) -> str:
    """What tells one state of a table from another."""
    names = ["table-uuid", "current-snapshot-id", "current-schema-id", "default-spec-id"]
    snapshots = sorted(each["sequence-number"] for each in metadata.get("snapshots", []))
    return json.dumps([*map(metadata.get, names), snapshots])


def _bound(field: str, value: bytes) -> int | str:
    return value.decode() if field == "tag" else int.from_bytes(value, "little", signed=True)


def patiently(
    fetch: Callable[[Any], T], argument: object, passing: tuple[type[Exception], ...] = (OSError,)
) -> T:
    """Waits out a store that is down, but not a file that is missing."""
    deadline = time.monotonic() + GIVE_UP
    while True:
        try:
            return fetch(argument)
        except passing as error:
            if isinstance(error, FileNotFoundError) or time.monotonic() > deadline:
                raise
            time.sleep(0.5)

"""A merge-on-read delete, as Spark makes one. PyIceberg reads them but has no call to write one."""

import time
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestContent,
    ManifestEntry,
    ManifestEntryStatus,
    ManifestFile,
    ManifestWriterV2,
    write_manifest_list,
)
from pyiceberg.table import Transaction
from pyiceberg.table.snapshots import Operation, Snapshot, Summary
from pyiceberg.table.update import AddSnapshotUpdate, AssertRefSnapshotId, SetSnapshotRefUpdate
from pyiceberg.typedef import Record

_PATH_ID, _POSITION_ID = 2147483546, 2147483545
_SCHEMA = pa.schema(
    pa.field(name, kind, nullable=False, metadata={"PARQUET:field_id": str(field_id)})
    for name, kind, field_id in [
        ("file_path", pa.string(), _PATH_ID),
        ("pos", pa.int64(), _POSITION_ID),
    ]
)


class _DeleteManifestWriter(ManifestWriterV2):
    def content(self) -> ManifestContent:
        return ManifestContent.DELETES

    @property
    def _meta(self) -> dict[str, str]:
        return super()._meta | {"content": "deletes"}


class PositionDelete:
    """Deletes one tag's rows, which lie in one file. A retry reuses what it can, to be in time."""

    def __init__(self, tag: str, row_filter: str) -> None:
        self._tag = tag
        self._row_filter = row_filter
        self._snapshot_id = uuid.uuid4().int >> 65
        self._manifests: dict[str, ManifestFile | None] = {}

    def stage(self, change: Transaction) -> None:
        """Stages nothing while the rows are not visible."""
        for task in change._scan(self._row_filter).plan_files():
            path = task.file.file_path
            if path not in self._manifests:
                self._manifests[path] = self._write_manifest(change, path)
            if manifest := self._manifests[path]:
                self._add_snapshot(change, manifest)
                return

    def _write_manifest(self, change: Transaction, target: str) -> ManifestFile | None:
        io, metadata = change._table.io, change.table_metadata
        with io.new_input(target).open() as stream:
            tags = pq.ParquetFile(pa.BufferReader(stream.read())).read(["tag"])["tag"].to_pylist()
        rows = [{"file_path": target, "pos": n} for n, tag in enumerate(tags) if tag == self._tag]
        if not rows:
            return None
        path = f"{metadata.location}/data/{uuid.uuid4()}-deletes.parquet"
        with io.new_output(path).create(overwrite=True) as stream:
            pq.write_table(pa.Table.from_pylist(rows, _SCHEMA), stream)
            size = stream.tell()  # type: ignore[attr-defined]
        file = DataFile.from_args(
            content=DataFileContent.POSITION_DELETES,
            file_path=path,
            file_format=FileFormat.PARQUET,
            partition=Record(),
            record_count=len(rows),
            file_size_in_bytes=size,
            lower_bounds={_PATH_ID: target.encode()},
            upper_bounds={_PATH_ID: target.encode()},
        )
        output = io.new_output(f"{metadata.location}/metadata/{uuid.uuid4()}-m0.avro")
        shape = metadata.spec(), metadata.schema()
        with _DeleteManifestWriter(*shape, output, self._snapshot_id, "deflate") as writer:
            writer.add(ManifestEntry.from_args(status=ManifestEntryStatus.ADDED, data_file=file))
        return writer.to_manifest_file()

    def _add_snapshot(self, change: Transaction, manifest: ManifestFile) -> None:
        io, metadata, own = change._table.io, change.table_metadata, self._snapshot_id
        parent, number = metadata.current_snapshot(), metadata.next_sequence_number()
        assert parent
        path = f"{metadata.location}/metadata/snap-{uuid.uuid4()}.avro"
        output = io.new_output(path)
        with write_manifest_list(2, output, own, parent.snapshot_id, number, "deflate") as writer:
            writer.add_manifests([manifest, *parent.manifests(io)])
        snapshot = Snapshot.model_validate(
            {
                "snapshot-id": own,
                "parent-snapshot-id": parent.snapshot_id,
                "sequence-number": number,
                "timestamp-ms": int(time.time() * 1000),
                "manifest-list": path,
                "summary": Summary(Operation.DELETE, **{"added-delete-files": "1"}),
                "schema-id": metadata.current_schema_id,
            }
        )
        main = {"ref-name": "main", "type": "branch", "snapshot-id": own}
        unchanged = {"ref": "main", "snapshot-id": parent.snapshot_id}
        updates = AddSnapshotUpdate(snapshot=snapshot), SetSnapshotRefUpdate.model_validate(main)
        change._stage(updates, (AssertRefSnapshotId.model_validate(unchanged),))

"""Changes a table's columns and partition spec at random, under old and new firmware."""

import time
from typing import Any

from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io import load_file_io
from pyiceberg.table import Table as IcebergTable
from pyiceberg.table.metadata import TableMetadata, TableMetadataUtil
from pyiceberg.transforms import BucketTransform, IdentityTransform, TruncateTransform

from audit.clients.admin import Admin
from audit.clients.changing_table import KINDS, ChangingTable
from audit.clients.context import Context, join
from audit.clients.http_writer import ARROW, MEDIA_TYPES, HttpWriter
from audit.clients.rows import Batch, Table
from audit.record import Defined, Valued

_TRANSFORMS: list[tuple[str, Any]] = [
    ("n", IdentityTransform()),
    ("n", BucketTransform(3)),
    ("n", TruncateTransform(2)),
]


class Reshaper(ChangingTable):
    def __init__(self, context: Context, table: Table) -> None:
        self._context = context
        self._stream = table
        self._admin = Admin(context, table)
        self._draw = context.draws(f"{table.name}/changes")
        planned = IcebergTable((table.name,), self._load(), "", load_file_io(), NoopCatalog("none"))
        super().__init__(planned, self._draw.getrandbits(32), _TRANSFORMS)
        context.recorder.add(Defined(table.name, "create", self.definitions[0], 0, 0))

    def run(self) -> None:
        writers = [self._context.spawn(self._write, each) for each in MEDIA_TYPES]
        kinds: list[str] = []
        while self._context.writing(after=self._draw.uniform(1, 5)):
            kinds = kinds or self._draw.sample(KINDS, len(KINDS))
            self.change(kinds.pop())
        join(writers)

    def commit(self, update: Any) -> None:
        """Its requirements make a repeat fail, so only a load tells whether it took effect."""
        updates, requirements = update._commit()
        parts = {"updates": updates, "requirements": requirements}
        body = {name: [x.model_dump(mode="json") for x in each] for name, each in parts.items()}
        before, sent = _shape(self.table.metadata), time.monotonic()
        while _shape(self.table.metadata) == before:
            reply = self._admin.change(body)
            self.table.metadata = self._load()
        answered = reply.answered if reply.status == 200 else None
        step, definition = self.steps[-1], self.definitions[-1]
        self._context.recorder.add(Defined(self._stream.name, step, definition, sent, answered))

    def _load(self) -> TableMetadata:
        return TableMetadataUtil.parse_obj(self._admin.metadata())

    def _write(self, media_type: str) -> None:
        draw = self._context.draws(f"{self._stream.name}/firmware/{media_type}")
        writer, arrow = HttpWriter(self._context, self._stream, media_type), media_type == ARROW
        taken: list[Batch] = []
        while self._context.writing(after=0.02):
            age = draw.choice([0, draw.randint(0, 4)])
            values = self.definitions[max(0, self.answered - age)].draw_values(draw, arrow)
            batch = writer.batch(**values)
            self._context.recorder.add(Valued(batch.write.tag, values, arrow))
            if writer.submit(batch, media_type).outcome == "ack":
                taken.append(batch)
            if taken and draw.random() < 0.5:
                writer.deliver(draw.choice(draw.choice([taken, taken[-16:]])), media_type)


def _shape(metadata: TableMetadata) -> tuple[int, int]:
    return metadata.current_schema_id, metadata.default_spec_id

"""Writes rows of many ages to a table with retention, and sends old writes again."""

import time
from dataclasses import replace
from datetime import UTC, datetime

from audit.clients.context import Context
from audit.clients.http_writer import JSON, HttpWriter
from audit.clients.rows import RETENTION_SECONDS, Batch, Table, sent_rows
from audit.record import Lifetimes

_DAY = 86_400
_FRAME_BYTES = 4000
"""With less, compaction keeps merging old rows with new ones, and no file grows old."""


class DatedWriter:
    def __init__(self, context: Context, table: Table) -> None:
        self._context = context
        self._table = table
        self._draw = context.draws(f"{table.name}/ages")
        self._writer = HttpWriter(context, table, "dated", _FRAME_BYTES)

    def run(self) -> None:
        """A write that retention has dropped must stay a duplicate."""
        sent: list[Batch] = []
        while self._context.writing(after=0.02):
            sent.append(self._batch())
            self._writer.submit(sent[-1], JSON)
            if self._draw.random() < 0.3:
                self._writer.deliver(self._draw.choice(sent), JSON)

    def _batch(self) -> Batch:
        """Each key has a row that is not old, so no file goes before a reader can have seen it."""
        batch, wall, now = self._writer.batch(), time.time(), time.monotonic()
        robots = [row["robot"] for row in batch.values]
        ages = [self._age(robot in robots[:n]) for n, robot in enumerate(robots)]
        for row, age in zip(batch.values, ages, strict=True):
            row["ts"] = None if age is None else datetime.fromtimestamp(wall - age, UTC).isoformat()
        ends = [None if age is None else now - age + RETENTION_SECONDS for age in ages]
        self._context.recorder.add(Lifetimes(batch.write.tag, ends))
        return Batch(replace(batch.write, rows=sent_rows(self._table, batch.values)), batch.values)

    def _age(self, may_be_old: bool) -> int | None:
        """A null or a time in the future keeps its whole file, so these are rare."""
        if self._draw.random() < 0.004:
            return self._draw.choice([None, -_DAY])
        return self._draw.choice([0, RETENTION_SECONDS, 400 * _DAY]) if may_be_old else 0

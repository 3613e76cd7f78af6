"""What a pipelined stream sends: new writes, with repeats, reused IDs and bad rows among them."""

import uuid
from dataclasses import replace

from audit.clients.context import Context
from audit.clients.rows import Batch, Table, other_rows, sent_rows
from audit.record import Write

_REPEATS, _REUSED, _BAD = 0.2, 0.02, 0.01


class Script:
    def __init__(self, context: Context, table: Table, name: str, frame_bytes: int) -> None:
        self._context = context
        self._table = table
        self._name = name
        self._frame_bytes = frame_bytes
        self._draw = context.draws(f"{table.name}/{name}/script")
        self._count = 0
        self._old: list[Batch] = []

    def acknowledged(self, batch: Batch) -> None:
        if not self._old or batch.write.seq % 20 == 0:
            self._old.append(batch)

    def next(self, **extra: object) -> Batch:
        """A new write has `extra` values in each row."""
        draw = self._draw
        if self._old and draw.random() < _REPEATS:
            return draw.choice(self._old)
        self._count += 1
        stream = f"{self._table.name}/{self._name}"
        tag = f"{stream}#{self._count}"
        if self._old and draw.random() < _REUSED:
            reused = other_rows(draw, self._table, draw.choice(self._old), tag)
            self._context.recorder.add(reused.write)
            return reused
        usual = self._table.draw_values(draw, tag, self._frame_bytes)
        values = [row | extra for row in usual]
        write_id = f"{self._name}:{self._count}"
        if draw.random() < 0.2:
            write_id = str(uuid.UUID(int=draw.getrandbits(128)))
        rows = sent_rows(self._table, values)
        write = Write(self._table.name, tag, write_id, "good", rows, stream, self._count)
        if draw.random() < _BAD:
            values[-1]["robot"] = None
            write = replace(write, kind="bad", culprit="robot")
        self._context.recorder.add(write)
        return Batch(write, values)

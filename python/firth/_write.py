import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import pyarrow as pa

from firth._errors import FirthError, unavailable
from firth._json import as_lines
from firth._messages import Form, serialized
from firth._receipt import Receipt
from firth._rows import DictConverter, KeptDicts
from firth._table import Table

_WRITE_BYTES = 32 << 20
# Dictionaries, and the names in dicts, come on top of the rows.
_WITH_EXTRAS_BYTES = 2 * _WRITE_BYTES
_NO_BATCH = pa.record_batch({})


def require_small(size: int, limit: int = _WITH_EXTRAS_BYTES) -> None:
    if size > limit:
        message = f"A write may hold {_WRITE_BYTES} bytes. Split it, or use an import"
        raise FirthError("too_large", message)


def copied_batch(table: pa.Table) -> pa.Buffer:
    """Arrow data may share its memory with a frame or an array that the caller goes on changing."""
    batches = table.combine_chunks().to_batches()
    require_small(sum(map(pa.ipc.get_record_batch_size, batches)), _WRITE_BYTES)
    copy = serialized(batches[0])
    require_small(copy.size)
    return copy


@dataclass(slots=True, eq=False)
class Write:
    id: str
    batch: pa.RecordBatch
    size: int
    # The revision of the table for which the dicts were converted, or 0 for Arrow data.
    revision: int
    # That of its schema, or 0. A restored table gives its revisions out again.
    checksum: int
    dicts: KeptDicts | None
    end: Callable[[Receipt | FirthError], None]
    # What it holds in memory, with its dictionaries and its dicts.
    memory: int
    # How often the caller had heard that writes were given up, when it made this one.
    gaps_known: int = 0
    compare_only: bool = False
    submitted_at: float = field(default_factory=time.monotonic)
    # Whether a try has gone unanswered.
    in_doubt: bool = False
    # Why the dicts no longer fit. They may be in the table already, so the node is still asked.
    misfit: FirthError | None = None
    # Whether it has been compared in its other roundings, and the acknowledgement if one matched.
    compared: bool = False
    duplicate: Any = None
    # Dicts that no batch can carry are sent as typed JSON, for the node to add or rescue.
    lines: bytes | None = None

    @classmethod
    def of(
        cls,
        write_id: str,
        rows: pa.Table | list[Any],
        table: Table,
        end: Callable[[Receipt | FirthError], None],
    ) -> "Write":
        """Copies Arrow data, or checks and converts dicts. There must be a row."""
        revision, checksum, dicts = 0, 0, None
        if isinstance(rows, list):
            converter = table.converter
            try:
                converted, converter = table.convert(rows)
            except FirthError as misfit:
                if misfit.code != "invalid":
                    raise
                if not (table.takes_misfits or table.has_rescued(write_id, rows)):
                    raise
                write = cls(write_id, _NO_BATCH, 0, 0, 0, dicts := KeptDicts(rows), end, 0)
                write._print(rows, converter)
                write.memory = write.size + dicts.size
                return write
            revision, checksum = converter.revision, converter.checksum
            rows, dicts = converted, KeptDicts(rows)
        copy = copied_batch(rows)
        batch = pa.ipc.open_stream(copy).read_next_batch()
        size, memory = pa.ipc.get_record_batch_size(batch), copy.size + (dicts.size if dicts else 0)
        return cls(write_id, batch, size, revision, checksum, dicts, end, memory)

    @property
    def form(self) -> Form:
        final = self.misfit is not None
        return Form(self.batch.schema, self.revision, self.checksum, final, self.compare_only)

    def may_be_misjudged(self, code: str) -> bool:
        """Whether a refusal with this code may hold only for this conversion of its dicts."""
        return code in ("conflict", "id_reused") and bool(self.dicts) and not self.misfit

    def is_undone_in(self, latest: DictConverter) -> bool:
        """Whether its dicts were converted for columns that a restore has taken back."""
        return self._may_differ_in(latest) and self.revision >= latest.revision

    def _may_differ_in(self, converter: DictConverter) -> bool:
        is_current = (self.revision, self.checksum) == (converter.revision, converter.checksum)
        return bool(self.dicts) and not self.misfit and not is_current

    def _print(self, rows: list[Any], converter: DictConverter) -> None:
        lines = as_lines(rows, converter.schema)
        require_small(len(lines), _WRITE_BYTES)
        self.batch, self.lines, self.size = _NO_BATCH, lines, len(lines)
        self.revision, self.checksum = converter.revision, converter.checksum

    def convert_again(self, table: Table) -> None:
        converter = table.converter
        if not self.dicts or not self._may_differ_in(converter):
            return
        try:
            self._convert(self.dicts.rows(), converter, table.takes_misfits)
            self.compared = False
        except FirthError as misfit:
            self.misfit = misfit

    def _convert(self, rows: list[Any], converter: DictConverter, takes_misfits: bool) -> None:
        try:
            self.batch = converter.convert(rows).combine_chunks().to_batches()[0]
        except FirthError:
            # A table that has become strict may have rescued an earlier try.
            if not (takes_misfits or self.lines):
                raise
            self._print(rows, converter)
            return
        self.lines, self.size = None, pa.ipc.get_record_batch_size(self.batch)
        self.revision, self.checksum = converter.revision, converter.checksum

    def fail(self, error: FirthError) -> None:
        """A refusal says nothing of an earlier try, and one of the token nothing of the write."""
        if self.in_doubt:
            message = f"{error.message.rstrip('.')}. An earlier try may have been written"
            if error.retry or error.code in ("unauthenticated", "forbidden"):
                error = unavailable(f"{message}: send it again under its ID")
            else:
                error = FirthError(error.code, message)
        self.end(error)

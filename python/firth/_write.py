import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import pyarrow as pa

from firth._errors import FirthError, unavailable
from firth._json import as_lines
from firth._messages import Batch, Form
from firth._receipt import Receipt
from firth._rows import DictConverter, KeptDicts
from firth._table import Table

_WRITE_BYTES = 32 << 20
# Dictionaries, and the names in dicts, come on top of the rows.
_WITH_EXTRAS_BYTES = 2 * _WRITE_BYTES
# To pickle so few dicts costs less than to find out whether their columns can stand for them.
_QUICKLY_PICKLED_ROWS = 100


def require_small(size: int, limit: int = _WITH_EXTRAS_BYTES) -> None:
    if size > limit:
        message = f"A write may hold {_WRITE_BYTES} bytes. Split it, or use an import"
        raise FirthError("too_large", message)


def as_one_batch(table: pa.Table) -> pa.RecordBatch:
    batches = table.combine_chunks().to_batches()
    require_small(sum(map(pa.ipc.get_record_batch_size, batches)), _WRITE_BYTES)
    return batches[0]


def _as_typed_json(rows: list[Any], converter: DictConverter) -> Batch:
    """For dicts that do not fit, which the node may add columns for or rescue, or sparse ones."""
    lines = as_lines(rows, converter.schema)
    require_small(len(lines), _WRITE_BYTES)
    return Batch.of_typed_json(lines)


def _as_batch(
    converted: pa.Table, rows: list[Any], converter: DictConverter, table: Table
) -> Batch:
    """A null takes as much room in Arrow as a value does, and none in JSON."""
    try:
        return table.batches.copy(as_one_batch(converted))
    except FirthError:
        return _as_typed_json(rows, converter)


def _used_columns(rows: pa.Table) -> pa.Table:
    """A node turns a batch back only for a change of the columns that it has."""
    used = [n for n, column in enumerate(rows.columns) if column.null_count < len(rows)]
    return rows.select(used) if used else rows


def _convert(
    write_id: str, rows: list[Any], table: Table
) -> tuple[Batch, DictConverter, KeptDicts]:
    try:
        converted, converter = table.convert(rows)
    except FirthError as misfit:
        if misfit.code != "invalid":
            raise
        if not (table.takes_misfits or table.has_rescued(write_id, rows)):
            raise
        converter = table.converter
        return _as_typed_json(rows, converter), converter, KeptDicts(rows)
    kept = KeptDicts(rows, converted if len(rows) > _QUICKLY_PICKLED_ROWS else None)
    return _as_batch(converted, rows, converter, table), converter, kept


@dataclass(slots=True, eq=False)
class Write:
    id: str
    batch: Batch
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

    @classmethod
    def of(
        cls,
        write_id: str,
        rows: pa.Table | list[Any],
        table: Table,
        end: Callable[[Receipt | FirthError], None],
    ) -> "Write":
        """Copies Arrow data, or checks and converts dicts."""
        revision, checksum, dicts = 0, 0, None
        if not len(rows):
            batch = Batch.of_typed_json(b"\n")
        elif isinstance(rows, list):
            batch, converter, dicts = _convert(write_id, rows, table)
            revision, checksum = converter.revision, converter.checksum
        else:
            batch = table.batches.copy(as_one_batch(rows))
        require_small(batch.memory)
        memory = batch.memory + (dicts.size if dicts else 0)
        return cls(write_id, batch, revision, checksum, dicts, end, memory)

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

    def convert_again(self, table: Table) -> None:
        converter = table.converter
        if not self.dicts or not self._may_differ_in(converter):
            return
        try:
            self.batch = self._converted(self.dicts.rows(), converter, table)
        except FirthError as misfit:
            self.misfit = misfit
            return
        self.revision, self.checksum = converter.revision, converter.checksum
        self.compared = False

    def _converted(self, rows: list[Any], converter: DictConverter, table: Table) -> Batch:
        try:
            return _as_batch(_used_columns(converter.convert(rows)), rows, converter, table)
        except FirthError:
            # A table that has become strict may have rescued an earlier try.
            if not (table.takes_misfits or self.batch.is_typed_json):
                raise
        return _as_typed_json(rows, converter)

    def fail(self, error: FirthError) -> None:
        """A refusal says nothing of an earlier try, and one of the token nothing of the write."""
        if self.in_doubt:
            message = f"{error.message.rstrip('.')}. An earlier try may have been written"
            if error.retry or error.code in ("unauthenticated", "forbidden"):
                error = unavailable(f"{message}: send it again under its ID")
            else:
                error = FirthError(error.code, message)
        self.end(error)

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import pyarrow as pa

from firth._errors import FirthError, unavailable
from firth._messages import Form
from firth._receipt import Receipt
from firth._rows import DictConverter, KeptDicts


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
    # How often the caller had heard that writes were given up, when it made this one.
    gaps_known: int
    end: Callable[[Receipt | FirthError], None]
    compare_only: bool = False
    submitted_at: float = field(default_factory=time.monotonic)
    # Whether a try has gone unanswered.
    in_doubt: bool = False
    # Why the dicts no longer fit. They may be in the table already, so the node is still asked.
    misfit: FirthError | None = None
    # Whether it has been compared in its other roundings, and the acknowledgement if one matched.
    compared: bool = False
    duplicate: Any = None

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

    def convert_again(self, converter: DictConverter) -> None:
        if not self.dicts or not self._may_differ_in(converter):
            return
        try:
            self.batch = converter.convert(self.dicts.rows()).combine_chunks().to_batches()[0]
        except FirthError as misfit:
            self.misfit = misfit
            return
        self.size = pa.ipc.get_record_batch_size(self.batch)
        self.revision, self.checksum = converter.revision, converter.checksum
        self.compared = False

    def fail(self, error: FirthError) -> None:
        """A refusal says nothing of an earlier try, and one of the token nothing of the write."""
        if self.in_doubt:
            message = f"{error.message.rstrip('.')}. An earlier try may have been written"
            if error.retry or error.code in ("unauthenticated", "forbidden"):
                error = unavailable(f"{message}: send it again under its ID")
            else:
                error = FirthError(error.code, message)
        self.end(error)

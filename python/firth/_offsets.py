from collections.abc import Callable, Iterable

from firth._errors import FirthError
from firth._receipt import Part


class OffsetWatch:
    """A writer's offsets rise in each bucket, so a lower one shows that rows are gone."""

    def __init__(self, on_loss: Callable[[FirthError], None] | None = None) -> None:
        """Without `on_loss`, the write that shows a loss fails."""
        self._on_loss = on_loss
        self._ends: dict[tuple[str, int], int] = {}

    def successor(self) -> "OffsetWatch":
        """For a new pipeline. Late answers to the old one cannot mislead it."""
        watch = OffsetWatch(self._on_loss)
        watch._ends = self._ends.copy()
        return watch

    def check(self, table_uuid: str, write_id: str, parts: Iterable[Part]) -> FirthError | None:
        """Takes each acknowledgement in order, and gives the failure that its write ends with."""
        failure = None
        for part in parts:
            if part.duplicate or part.offset is None:
                continue
            if part.offset < (reached := self._ends.get((table_uuid, part.bucket), 0)):
                failure = FirthError(
                    "conflict",
                    f"It was written, but at offset {part.offset} of bucket {part.bucket}, where"
                    f" earlier writes had reached {reached}. The cluster has gone back to an older"
                    " copy of its store. Send the writes since that copy again under their IDs",
                )
            self._ends[table_uuid, part.bucket] = part.offset + part.rows
        if failure and self._on_loss:
            self._on_loss(FirthError(failure.code, f"Write {write_id}: {failure}"))
            return None
        return failure

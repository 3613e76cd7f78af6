"""Has refused writes of dicts compared as their first tries may have been stored."""

import contextlib
import queue
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import pyarrow as pa

from firth import _messages
from firth._errors import FirthError, from_json, unavailable
from firth._rows import DictConverter, rounded_as_json
from firth._stream import Stream
from firth._table import Table
from firth._timeouts import HANDOFF_S, patience_s
from firth._write import Write


class Repeats:
    """It has a stream of its own, since later writes are already on their way in the writer's."""

    def __init__(self, table: Table) -> None:
        self._table = table
        self._stream: Stream | None = None
        self._answers: queue.SimpleQueue[Any] = queue.SimpleQueue()
        self._silences = 0
        self._earlier: dict[int, list[DictConverter]] = {}

    def compare(
        self, refused: Mapping[Write, str], url: str | None, is_wanted: Callable[[], bool]
    ) -> None:
        """Takes writes with the codes of their refusals. Raises what is worth another try.

        The table must have been looked up since the refusals. Only that of a write for its latest
        revision shows that the ID is used, so that no other form can add rows.
        """
        revision = self._table.converter.revision
        forms = {
            write: self._other_forms(write, code)
            for write, code in refused.items()
            if write.revision == revision and not write.compared
        }
        while forms:
            tries: deque[tuple[Write, _messages.Batch]] = deque()
            for write in list(forms):
                if write.duplicate or (batch := next(forms[write], None)) is None:
                    write.compared = True
                    del forms[write]
                else:
                    tries.append((write, batch))
            while tries:
                self._send(tries, url)
                self._take_answers(tries, is_wanted)
        self._silences = 0

    def close(self) -> None:
        if self._stream:
            self._stream.close()
        self._stream = None

    def _other_forms(self, write: Write, code: str) -> Iterator[_messages.Batch]:
        """The same dicts as JSON rounds them and, after a `conflict`, in the earlier schemas.

        Dicts that do not fit may have been taken as Arrow data: without their nulls for a dropped
        column, or with no key.
        """
        may_have_fitted = code == "id_reused" and write.batch.is_typed_json
        if not (write.dicts and (may_have_fitted or _has_float32(pa.struct(write.batch.schema)))):
            return
        converters = [DictConverter(self._table.converter.schema)]
        if code == "conflict":
            if write.revision not in self._earlier:
                self._earlier = {write.revision: self._table.earlier()}
            converters += self._earlier[write.revision]
        tried = [(write.batch.schema, write.batch.messages)]
        for converter in converters:
            for spell in (list, rounded_as_json):
                try:
                    table = converter.convert(spell(write.dicts.rows()))
                except FirthError:
                    continue
                batch = self._table.batches.copy(table.combine_chunks().to_batches()[0])
                if (form := (batch.schema, batch.messages)) not in tried:
                    tried.append(form)
                    yield batch

    def _send(self, tries: deque[tuple[Write, _messages.Batch]], url: str | None) -> None:
        while not self._answers.empty():
            # The node may have ended a stream that had nothing to do.
            if isinstance(self._answers.get(), FirthError):
                self.close()
        for write, batch in tries:
            form = _messages.Form(batch.schema, write.revision, write.checksum, final=True)
            self._stream = self._stream or self._open(url, form)
            self._stream.send(write.id, batch, form)

    def _open(self, url: str | None, form: _messages.Form) -> Stream:
        answers = self._answers = queue.SimpleQueue()
        return Stream(self._table, url, form, lambda _, answer: answers.put(answer))

    def _take_answers(
        self, tries: deque[tuple[Write, _messages.Batch]], is_wanted: Callable[[], bool]
    ) -> None:
        """Takes out each try that is answered, until none is left or the node ends the stream."""
        while tries and self._stream:
            answer = self._next_answer(self._stream, is_wanted)
            if isinstance(answer, FirthError) or "error" in answer:
                error = answer if isinstance(answer, FirthError) else from_json(answer["error"])
                if error.retry:
                    raise error
                if error is answer:
                    self.close()
                tries.popleft()
            elif "parts" in answer:
                tries.popleft()[0].duplicate = answer

    def _next_answer(self, stream: Stream, is_wanted: Callable[[], bool]) -> Any:
        """A node that keeps an open stream waiting says that it is alive."""
        timeout_s = patience_s(stream.round_trip_s, self._silences) if stream.url else HANDOFF_S
        with contextlib.suppress(queue.Empty):
            if is_wanted():
                return self._answers.get(timeout=timeout_s)
        self._silences += 1
        raise unavailable("The comparison of a repeat was not answered in time")


def _has_float32(kind: pa.DataType) -> bool:
    members = (kind.field(n).type for n in range(kind.num_fields))
    return kind == pa.float32() or any(map(_has_float32, members))

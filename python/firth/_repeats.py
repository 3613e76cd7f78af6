"""Has a refused write of dicts compared as its first try may have been stored."""

import queue
from collections.abc import Callable, Iterator
from typing import Any

import pyarrow as pa

from firth import _messages
from firth._errors import FirthError, from_json, unavailable
from firth._rows import KeptDicts, rounded_as_json
from firth._stream import Stream
from firth._table import Table
from firth._timeouts import HANDOFF_S


def other_roundings(
    table: Table, dicts: KeptDicts, refused: pa.RecordBatch, code: str
) -> Iterator[pa.RecordBatch]:
    """The same dicts as JSON rounds them and, after a `conflict`, in the earlier schemas."""
    if not _has_float32(pa.struct(refused.schema)):
        return
    rows = dicts.rows()
    converters = [table.converter, *(table.earlier() if code == "conflict" else [])]
    tried = [_messages.serialized(refused)]
    for converter in converters:
        for spelling in (rows, rounded_as_json(rows)):
            try:
                batch = converter.convert(spelling).combine_chunks().to_batches()[0]
            except FirthError:
                continue
            # Batches that hold a NaN are never equal, but their bytes are.
            if (encoded := _messages.serialized(batch)) not in tried:
                tried.append(encoded)
                yield batch


def _has_float32(kind: pa.DataType) -> bool:
    members = (kind.field(n).type for n in range(kind.num_fields))
    return kind == pa.float32() or any(map(_has_float32, members))


def send_aside(
    table: Table,
    url: str | None,
    write_id: str,
    batch: pa.RecordBatch,
    revision: int,
    is_wanted: Callable[[], bool],
) -> Any:
    """The acknowledgement, or None for a final refusal. Raises what is worth another try.

    It takes a stream of its own, since later writes are already on their way in the writer's.
    """
    answers: queue.SimpleQueue[Any] = queue.SimpleQueue()
    form = _messages.Form(batch.schema, revision, final=True)
    stream = Stream(table, url, form, lambda _, answer: answers.put(answer))
    try:
        stream.send(write_id, batch, form)
        while is_wanted():
            answer = answers.get(timeout=HANDOFF_S)
            if isinstance(answer, FirthError) or "error" in answer:
                error = answer if isinstance(answer, FirthError) else from_json(answer["error"])
                if error.retry:
                    raise error
                return None
            if "parts" in answer:
                return answer
    except queue.Empty:
        pass
    finally:
        stream.close()
    raise unavailable("The comparison of a repeat was not answered in time")

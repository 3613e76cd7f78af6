"""A write as the spool stores it: its ID and its values, in a form that needs no schema."""

import datetime
import decimal
import io
import pickle
import uuid
from typing import Any

import pyarrow as pa

from firth._errors import invalid
from firth._messages import serialized
from firth._values import plain
from firth._write import as_one_batch

_DICTS, _ARROW = b"d", b"a"
_INTERVAL = b"\x0f\0\0\0pandas.interval\0"  # As a string of FlatBuffers, with its length.
_PICKLE_PROTOCOL = 5
_CLASSES = {
    (kind.__module__, kind.__name__): kind
    for kind in (
        *(datetime.date, datetime.time, datetime.datetime, datetime.timedelta, datetime.timezone),
        *(decimal.Decimal, uuid.UUID),
    )
}


def encode(write_id: str, rows: pa.Table | list[Any]) -> bytes:
    head = write_id.encode() + b"\0"
    if isinstance(rows, list):
        return head + _DICTS + pickle.dumps(plain(rows), _PICKLE_PROTOCOL)
    stream = serialized(_without_categories_of_extensions(as_one_batch(rows)))
    try:
        pa.ipc.open_stream(stream).read_all()
    except pa.ArrowException as error:
        raise invalid(f"The spool could not read these rows back: {error}") from error
    return b"".join((head, _ARROW, stream))


def _without_categories_of_extensions(batch: pa.RecordBatch) -> pa.RecordBatch:
    """pyarrow cannot read those, such as the intervals of `pandas.cut`."""
    for n, (field, column) in enumerate(zip(batch.schema, batch.columns, strict=True)):
        if pa.types.is_dictionary(field.type) and isinstance(column.dictionary, pa.ExtensionArray):
            plain_field = field.with_type(field.type.value_type)
            batch = batch.set_column(n, plain_field, column.dictionary.take(column.indices))
    return batch


def decode(data: bytes) -> tuple[str, pa.Table | list[Any]]:
    end = data.index(b"\0")
    write_id, kind, body = data[:end].decode(), data[end + 1 : end + 2], data[end + 2 :]
    if kind == _ARROW:
        return write_id, _read_frame(body)
    return write_id, _ValuesOnly(io.BytesIO(body)).load()


def _read_frame(stream: bytes) -> pa.Table:
    try:
        return pa.ipc.open_stream(stream).read_all()
    except pa.ArrowInvalid:
        # 0.4.0 stored categories of intervals. If their type has a name that pyarrow does not know,
        # it reads their plain values. The schema is the stream's first message.
        end = 8 + int.from_bytes(stream[4:8], "little")
        schema = stream[:end].replace(_INTERVAL, _INTERVAL.upper())
        return pa.ipc.open_stream(schema + stream[end:]).read_all()


class _ValuesOnly(pickle.Unpickler):
    """It makes only the standard library's values, so a spool's file cannot run code."""

    def find_class(self, module: str, name: str) -> Any:
        return _CLASSES[module, name]

"""The frames of `firth-arrow/1`: Arrow Flight's messages, each behind a flag and a length."""

import json
import struct
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import pyarrow as pa

from firth._errors import FirthError, invalid, unavailable

_PREFIX = struct.Struct(">BI")

# Protobuf field numbers of FlightData, and of the path in its descriptor.
_DESCRIPTOR, _HEADER, _METADATA, _BODY = 1, 2, 3, 1000
_PATH = 3
# No protobuf message begins with this byte.
_ZSTD = b"\2"
_NO_COLUMNS = pa.schema([])


class Form(NamedTuple):
    """What a node must know of a batch before it comes."""

    schema: pa.Schema
    revision: int
    checksum: int
    # Whether the batch will be given up if it is outdated, and not be converted again.
    final: bool
    # Whether the batch is only to be compared with the rows that the table has under its ID.
    compare_only: bool = False


class Batch(NamedTuple):
    """A write's rows as they are sent. It shares no memory with the caller."""

    schema: pa.Schema
    # The header and body of each dictionary, and then those of the rows.
    messages: list[tuple[bytes, memoryview]]
    # The bytes of the rows alone, and of all that it holds.
    size: int
    memory: int

    @classmethod
    def of_typed_json(cls, lines: bytes) -> "Batch":
        return cls(_NO_COLUMNS, [(b"", memoryview(lines))], len(lines), len(lines))

    @property
    def is_typed_json(self) -> bool:
        return self.schema is _NO_COLUMNS


class BatchCopier:
    """Serializes one table's batches, which mostly have the same schema. Safe for any thread."""

    def __init__(self) -> None:
        self._without_dictionaries = _NO_COLUMNS

    def copy(self, rows: pa.RecordBatch) -> Batch:
        schema = rows.schema
        if schema.equals(self._without_dictionaries):
            # One message: a marker, the length of its header, the header and the body.
            view = memoryview(rows.serialize()).cast("B")
            end = 8 + int.from_bytes(view[4:8], "little")
            return Batch(schema, [(bytes(view[8:end]), view[end:])], len(view) - 8, len(view))
        stream = serialized(rows)
        messages = [
            (message.metadata.to_pybytes(), memoryview(message.body or b"").cast("B"))
            for message in list(pa.ipc.MessageReader.open_stream(stream))[1:]
        ]
        if len(messages) == 1:
            self._without_dictionaries = schema
        return Batch(schema, messages, sum(map(len, messages[-1])), stream.size)


def opening(table: str, uuid: str, form: Form) -> bytes:
    path = b"".join(_field(_PATH, name.encode()) for name in table.rsplit(".", 1))
    return _frame(_field(_DESCRIPTOR, path) + _header(uuid, form))


def new_schema(uuid: str, form: Form) -> bytes:
    return _frame(_header(uuid, form))


def _header(uuid: str, form: Form) -> bytes:
    message = pa.ipc.read_message(form.schema.serialize()).metadata.to_pybytes()
    note = f"{uuid} {form.revision}.{form.checksum}"
    note += " final" * form.final + " compare" * form.compare_only
    return _field(_HEADER, message) + _field(_METADATA, note.encode())


def serialized(rows: pa.RecordBatch) -> pa.Buffer:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, rows.schema) as writer:
        writer.write_batch(rows)
    return sink.getvalue()


def ask(fields: Mapping[str, int]) -> bytes:
    return _frame(_field(_METADATA, json.dumps(fields).encode()))


def write(write_id: str, rows: Batch, compress: bool = False) -> Iterator[bytes | memoryview]:
    """A write's frames, in pieces: its dictionaries, if it has any, and then its rows."""
    for header, body in rows.messages[:-1]:
        yield from _pieces(_field(_HEADER, header), body, compress)
    header, body = rows.messages[-1]
    yield from _pieces(
        _field(_HEADER, header) + _field(_METADATA, write_id.encode()), body, compress
    )


def _pieces(head: bytes, body: memoryview, compress: bool) -> tuple[bytes, memoryview]:
    head += _varint(_BODY << 3 | 2) + _varint(len(body))
    if compress:
        packed = pa.compress(head + body, "zstd", asbytes=True)
        if len(_ZSTD) + len(packed) < len(head) + len(body):
            head, body = _ZSTD, memoryview(packed)
    return _PREFIX.pack(0, len(head) + len(body)) + head, body


def take_answers(received: bytearray) -> Iterator[Any]:
    """Removes each whole frame, and gives its JSON. Raises the failure that ends the call."""
    while len(received) >= _PREFIX.size:
        is_end, size = _PREFIX.unpack_from(received)
        end = _PREFIX.size + size
        if len(received) < end:
            return
        frame = bytes(received[_PREFIX.size : end])
        del received[:end]
        if is_end:
            raise _failure(*frame.decode().split(" ", 1))
        # A PutResult is one field: a tag, a length that ends at its first byte under 128, the JSON.
        start = next(n for n in range(1, size) if frame[n] < 128) + 1
        yield json.loads(frame[start:])


def _failure(status: str, message: str) -> FirthError:
    if status == "PERMISSION_DENIED":
        return FirthError("forbidden", message)
    return invalid(message) if status == "INVALID_ARGUMENT" else unavailable(message)


def _frame(message: bytes) -> bytes:
    return _PREFIX.pack(0, len(message)) + message


def _field(number: int, value: bytes) -> bytes:
    return _varint(number << 3 | 2) + _varint(len(value)) + value


def _varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _varint(value >> 7)

"""A write as the spool stores it: its ID and its values, in a form that needs no schema."""

import datetime
import decimal
import io
import numbers
import pickle
import uuid
from collections.abc import Mapping
from typing import Any

import pyarrow as pa

from firth._errors import invalid
from firth._write import copied_batch

_DICTS, _ARROW = b"d", b"a"
_PICKLE_PROTOCOL = 5
_AS_THEY_ARE = {type(None), bool, int, float, str, bytes, datetime.date, decimal.Decimal, uuid.UUID}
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
        return head + _DICTS + pickle.dumps(_plain(rows), _PICKLE_PROTOCOL)
    return b"".join((head, _ARROW, copied_batch(rows)))


def decode(data: bytes) -> tuple[str, pa.Table | list[Any]]:
    end = data.index(b"\0")
    write_id, kind, body = data[:end].decode(), data[end + 1 : end + 2], data[end + 2 :]
    if kind == _ARROW:
        return write_id, pa.ipc.open_stream(body).read_all()
    return write_id, _ValuesOnly(io.BytesIO(body)).load()


class _ValuesOnly(pickle.Unpickler):
    """It makes only the standard library's values, so a spool's file cannot run code."""

    def find_class(self, module: str, name: str) -> Any:
        return _CLASSES[module, name]


def _plain(value: Any) -> Any:
    """The value without the program's own classes, which its next release may not have."""
    if type(value) in _AS_THEY_ARE:
        return value
    match value:
        case Mapping():
            return {_plain(name): _plain(item) for name, item in value.items()}
        case list():
            return [_plain(item) for item in value]
        case tuple():
            return tuple(map(_plain, value))
        case datetime.datetime() if value == value:  # pandas' NaT passes for a datetime.
            offset = value.utcoffset()
            zone = None if offset is None else datetime.timezone(offset)
            return datetime.datetime.combine(value.date(), value.time(), zone)
        case datetime.time() if value.tzinfo is None:
            return datetime.time(value.hour, value.minute, value.second, value.microsecond)
        case datetime.date() if not isinstance(value, datetime.datetime):
            return datetime.date.fromordinal(value.toordinal())
        case str():
            return str.__str__(value)
        case bytes():
            return bytes(memoryview(value))
        case uuid.UUID():
            return uuid.UUID(int=value.int)
        case decimal.Decimal():
            return decimal.Decimal(value)
        case numbers.Integral() if hasattr(value, "__index__"):  # numpy's durations have none.
            return int(value)
        case numbers.Real() if _is_a_double(value):
            return float(value)
        case _ if getattr(value, "dtype", None) == "bool":
            return bool(value)
    raise invalid(f"No column takes the {type(value).__name__} {value!r:.80}")


def _is_a_double(number: Any) -> bool:
    return not isinstance(number, numbers.Integral) and (
        float(number) == number or number != number
    )

import datetime
import decimal
import numbers
import uuid
from collections.abc import Mapping
from typing import Any

from firth._errors import invalid

_AS_THEY_ARE = {type(None), bool, int, float, str, bytes, datetime.date, decimal.Decimal, uuid.UUID}


def plain(value: Any) -> Any:
    """The value in the standard library's types, without the program's own classes."""
    if type(value) in _AS_THEY_ARE:
        return value
    match value:
        case Mapping():
            return {plain(name): plain(item) for name, item in value.items()}
        case list():
            return [plain(item) for item in value]
        case tuple():
            return tuple(map(plain, value))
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

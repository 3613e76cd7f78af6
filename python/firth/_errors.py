from collections.abc import Mapping
from typing import Any


class FirthError(Exception):
    """A refusal. If `retry` is set the outcome is unknown, and the request may be repeated."""

    def __init__(self, code: str, message: str, retry: bool = False) -> None:
        super().__init__(code, message, retry)
        self.code = code
        self.message = message
        self.retry = retry

    def __str__(self) -> str:
        return self.message


def invalid(message: str) -> FirthError:
    return FirthError("invalid", message)


def unavailable(message: str) -> FirthError:
    return FirthError("unavailable", message, retry=True)


def from_json(error: Mapping[str, Any]) -> FirthError:
    return FirthError(error["code"], error["message"], error["retry"])

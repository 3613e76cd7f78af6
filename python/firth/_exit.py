"""Closes the writers that a program leaves open, and fails the program if their writes fail."""

import atexit
import os
import sys
import traceback
from collections.abc import Callable

_closes: dict[Callable[[], None], None] = {}


def close_at_exit(close: Callable[[], None]) -> None:
    _closes[close] = None


def forget(close: Callable[[], None]) -> None:
    _closes.pop(close, None)


@atexit.register
def _close_all() -> None:
    failed = False
    for close in list(_closes):
        try:
            close()
        except Exception:
            traceback.print_exc()
            failed = True
    if failed:
        vars(sys)["_firth_failed_exit"] = _FailedExit()


class _FailedExit:
    """Python ignores what an exit handler raises, so only ending the process sets its status.

    That waits for `sys` to be torn down, after the other handlers have run and files are closed.
    """

    def __del__(self, end: Callable[[int], object] = os._exit) -> None:
        end(1)

"""Closes the writers that a program leaves open, and fails the program if their writes fail."""

import atexit

# pyarrow imports pandas at a first write, which needs this. It is refused once main has returned.
import concurrent.futures.thread  # noqa: F401
import functools
import multiprocessing
import os
import sys
import threading
import traceback
from collections.abc import Callable

_closes: dict[Callable[[], None], None] = {}


def close_at_exit(close: Callable[[], None]) -> None:
    _closes[close] = None
    if getattr(multiprocessing.current_process(), "_inheriting", False):
        # A child is importing its main module, and will drop its finalizers when it has done so.
        from multiprocessing.util import register_after_fork

        register_after_fork(close_at_exit, lambda _: _watch_if_forked_child())
    else:
        _watch_if_forked_child()


def forget(close: Callable[[], None]) -> None:
    _closes.pop(close, None)


@atexit.register
def _end_program() -> None:
    if _any_fails_to_close() and "_firth_failed_exit" not in vars(sys):
        vars(sys)["_firth_failed_exit"] = _FailedExit()


class _AfterAllHandlers:
    """Closes the writers that later exit handlers make, such as that of `logging`.

    No handler can be added behind those, but Python lets go of them all once the last has run.
    """

    def __del__(self) -> None:
        _end_program()


atexit.register(id, _AfterAllHandlers())


def _watch_if_forked_child() -> None:
    if multiprocessing.parent_process() and multiprocessing.get_start_method() != "spawn":
        _watch_forked_child(os.getpid())


@functools.cache
def _watch_forked_child(_process: int) -> None:
    """A child that multiprocessing forks drops its parent's exit handlers, but runs finalizers."""
    # In any other process, its exit handler must not come before ours.
    import multiprocessing.util

    if multiprocessing.util.is_exiting():
        _finalize_forked_child()
    else:
        multiprocessing.util.Finalize(None, _finalize_forked_child, exitpriority=-sys.maxsize)


def _finalize_forked_child() -> None:
    if threading.current_thread().is_alive():
        # Before Python 3.12.4, a child waits for its threads only after its finalizers.
        threading.Thread(target=_end_after_other_threads, daemon=False).start()
    else:
        _end_forked_child()


def _end_after_other_threads() -> None:
    while others := [
        thread
        for thread in threading.enumerate()
        if thread.is_alive() and not thread.daemon and thread is not threading.current_thread()
    ]:
        others[0].join()
    _end_forked_child()


def _end_forked_child() -> None:
    if _any_fails_to_close() or "_firth_failed_exit" in vars(sys):
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(1)


def _any_fails_to_close() -> bool:
    failed = False
    closes = list(_closes)
    while closes:
        try:
            closes[0]()
        except (SystemExit, KeyboardInterrupt):
            # A signal has interrupted it, and only another close tells what became of its writes.
            continue
        except Exception:
            traceback.print_exc()
            failed = True
        del closes[0]
    return failed


class _FailedExit:
    """Python ignores what an exit handler raises, so only ending the process sets its status.

    That waits for `sys` to be torn down, after the other handlers have run and files are closed.
    """

    def __del__(self, end: Callable[[int], object] = os._exit) -> None:
        end(1)

import logging
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass

from firth._errors import FirthError
from firth._receipt import Receipt


@dataclass(slots=True)
class Pending:
    """How far a write has come. Unlike the future, this is read without taking a lock."""

    id: str
    future: Future[Receipt]
    ended: bool = False
    told: bool = False


@dataclass(slots=True)
class Failures:
    """Those between two flushes. Every flush that was waiting for them reports them."""

    count: int = 0
    first: FirthError | None = None

    def add(self, failure: FirthError) -> None:
        self.count += 1
        self.first = self.first or failure

    def raise_if_any(self) -> None:
        if first := self.first:
            lead = "A write failed" if self.count == 1 else f"{self.count} writes failed. The first"
            raise FirthError(first.code, f"{lead}: {first}", first.retry) from first


class Outcomes:
    """Completes futures in order, and so runs their callbacks, on a thread of its own.

    A signal handler may wait for the pipeline while the call that it interrupted holds a future's
    lock, so the pipeline must never need one.
    """

    def __init__(self, after_each: Callable[[Pending], None]) -> None:
        self._after_each = after_each
        self._queue: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._current: Future[Receipt] | None = None
        self._thread = threading.Thread(target=self._run, name="firth-outcomes", daemon=True)
        self._thread.start()

    def tell(self, write: Pending, outcome: Receipt | FirthError) -> None:
        self._queue.put(lambda: self._complete(write, outcome))

    def before_next(self, action: Callable[[], None]) -> None:
        """Runs it just before the next outcome that is told from now on."""
        self._queue.put(action)

    def finish(self) -> None:
        self._queue.put(None)

    def is_running(self) -> bool:
        return self._thread.is_alive()

    def is_current_thread(self) -> bool:
        return threading.current_thread() is self._thread

    def waits_for_current_thread(self) -> bool:
        """True only in a signal handler that has interrupted a method of the next future."""
        future = self._current
        return future is not None and future._condition._is_owned()  # type: ignore[attr-defined]

    def _run(self) -> None:
        for action in iter(self._queue.get, None):
            action()

    def _complete(self, write: Pending, outcome: Receipt | FirthError) -> None:
        self._current = write.future
        try:
            if isinstance(outcome, FirthError):
                write.future.set_exception(outcome)
            else:
                write.future.set_result(outcome)
        except BaseException:
            # A future lets a callback's SystemExit through, which must not end other writes.
            logging.getLogger("firth").exception("A callback of write %s failed", write.id)
        self._after_each(write)

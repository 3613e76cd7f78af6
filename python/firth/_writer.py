import base64
import os
import threading
import time
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from typing import Any, Self

import pyarrow as pa

from firth import _exit
from firth._errors import FirthError, unavailable
from firth._frames import as_arrow
from firth._ids import WriteIds, require_valid
from firth._latest import LatestWrites
from firth._outcomes import Failures, Outcomes, Pending
from firth._pipeline import Pipeline
from firth._receipt import Receipt
from firth._restores import RestoreWatch
from firth._rows import Rows, listed
from firth._table import Table
from firth._write import Write

_OVERHEAD_BYTES = 2048
_IDS_PER_REQUEST = 1000
_POLL_S = 0.2
_CLOSING_POLL_S = 0.005


class Writer:
    """Writes to one table, in the order of the calls. Safe for any thread.

    A write is retried, with the same ID and rows, until it is durable, refused for good, or the
    client gives up. If the table is dropped, writes fail, even when a new one has its name.
    """

    def __init__(self, table: Table, name: str, max_in_flight_bytes: int) -> None:
        self._table = table
        self._ids = WriteIds(name, table.first_seen_buckets)
        self._max_bytes = max_in_flight_bytes
        # A signal handler may interrupt a call that holds this lock, which the pipeline needs. So
        # every wait is on this condition, which frees the lock however often it is held.
        self._room = threading.Condition(threading.RLock())
        self._bytes = 0
        self._last: Pending | None = None
        self._failures = Failures()
        self._process = os.getpid()
        self._closed = False
        self._outcomes = Outcomes(self._told)
        restores = RestoreWatch(LatestWrites(table.uuid))
        self._pipeline = Pipeline(table, self._outcomes, self._ids, restores)
        _exit.close_at_exit(self.close)

    @property
    def schema(self) -> pa.Schema:
        """The table's columns, as last seen."""
        return self._table.converter.schema

    def next_id(self) -> str:
        """A write ID that has never been used."""
        self._require_own_process()
        with self._room:
            return self._ids.next()

    def write(self, rows: Rows, id: str | None = None) -> Future[Receipt]:
        """Sends a dict, dicts, an Arrow table or batch, or a pandas or Polars frame as one write.

        The rows are copied before this returns. It blocks while too much is in flight. Callbacks on
        the future must not block.
        """
        self._require_own_process()
        return self._send(id, rows, compare_only=False)

    def _send(self, given_id: str | None, rows: Rows, compare_only: bool) -> Future[Receipt]:
        write_id = self.next_id() if given_id is None else given_id
        require_valid(write_id)
        table = as_arrow(rows, self.schema)
        values = listed(rows) if table is None else table
        result: Future[Receipt] = Future()
        result.set_running_or_notify_cancel()
        if len(values):
            self._submit(Pending(write_id, result), values, compare_only)
        elif given_id is None or compare_only:
            result.set_result(Receipt(write_id, ()))
        else:
            # Only the table knows whether a write with rows has had this ID.
            self._submit(Pending(write_id, result), [], compare_only)
        return result

    def written(self, key: Any, ids: Mapping[str, Rows]) -> list[bool]:
        """Which of these writes, which all hold this key, are durable with these very rows.

        The answers are in the order given. The rows under used IDs are sent to be compared, and
        nothing is written.
        """
        if not isinstance(ids, Mapping):
            raise TypeError(
                "Give the rows by their IDs, as an ID may have been used for other rows"
            )
        used = self._used(key, list(ids))
        self._require_free_to_wait()
        comparisons = [
            self._send(write_id, rows, compare_only=True) if is_used else None
            for (write_id, rows), is_used in zip(ids.items(), used, strict=True)
        ]
        return [comparison is not None and _is_duplicate(comparison) for comparison in comparisons]

    def _used(self, key: Any, ids: list[str]) -> list[bool]:
        answers: list[bool] = []
        for start in range(0, len(ids), _IDS_PER_REQUEST):
            body = {"key": _spelled(key), "ids": ids[start : start + _IDS_PER_REQUEST]}
            answer = self._table.cluster.call("POST", f"{self._table.path}/written", body)
            answers += answer["written"]
        # The answers are those of whichever table had the name, and this raises if that is another.
        self._table.reload()
        return answers

    def wait_visible(self, write: Receipt | Future[Receipt], timeout_s: float = 30) -> None:
        """Blocks until every reader that loads the table sees this write."""
        deadline = time.monotonic() + timeout_s
        receipt = write if isinstance(write, Receipt) else write.result(timeout_s)
        # A write is committed whole. A duplicate has no offset only if it is long committed.
        row = next(((p.bucket, p.offset) for p in receipt.parts if p.offset is not None), None)
        while row and not self._table.shows(*row, wait_s=deadline - time.monotonic()):
            if time.monotonic() >= deadline:
                raise unavailable(f"Write {receipt.id} is durable but not yet visible")
            # A node that is leaving, or of an earlier release, answers at once.
            time.sleep(_POLL_S)

    def flush(self) -> None:
        """Waits for every earlier write to end, and raises if any failed since the last flush."""
        self._require_free_to_wait()
        with self._room:
            failures = self._failures
            if last := self._last:
                self._wait_until(lambda: last.told)
            self._report(failures)

    def close(self) -> None:
        """Refuses new writes, does what `flush` does, and disconnects. Exiting does it too."""
        if os.getpid() != self._process:
            # A forked child has no writes here, and the connection is its parent's.
            return
        self._require_free_to_wait()
        with self._room:
            failures = self._failures
            self._closed = True
            self._room.notify_all()
            try:
                # Only the pipeline knows whether an interrupted `write` has handed its rows over.
                self._pipeline.finish()
                self._wait_until(lambda: not self._pipeline.is_running(), _CLOSING_POLL_S)
            except SystemExit:
                # A signal handler is ending the program, whose exit will wait for these writes.
                raise
            except BaseException:
                # The writer stays on the list for the exit, which reports what is given up here.
                self._pipeline.stop()
                self._wait_until(self._has_told_all_it_can, _CLOSING_POLL_S)
                raise
            self._wait_until(self._has_told_all_it_can, _CLOSING_POLL_S)
            if not self._outcomes.is_running():
                _exit.forget(self.close)
            self._report(failures)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()

    def _has_told_all_it_can(self) -> bool:
        return not self._pipeline.is_running() and (
            not self._outcomes.is_running() or self._outcomes.waits_for_current_thread()
        )

    def _wait_until(self, holds: Callable[[], bool], poll_s: float = _POLL_S) -> None:
        """It polls, since a signal handler may use up the notice between a look and the wait."""
        while not holds():
            self._room.wait(poll_s)

    def _report(self, failures: Failures) -> None:
        if failures.first and self._failures is failures:
            self._failures = Failures()
        failures.raise_if_any()

    def _is_own_thread(self) -> bool:
        return self._outcomes.is_current_thread() or self._pipeline.is_current_thread()

    def _require_own_process(self) -> None:
        if os.getpid() != self._process:
            raise RuntimeError("A writer cannot be used after a fork. Make a Client in the child")

    def _require_free_to_wait(self) -> None:
        self._require_own_process()
        if self._is_own_thread():
            raise RuntimeError("A callback cannot wait for the writes of its own thread")

    def _submit(self, pending: Pending, rows: pa.Table | list[Any], compare_only: bool) -> None:
        def end(outcome: Receipt | FirthError) -> None:
            self._end(pending, size, compare_only, outcome)

        write = Write.of(pending.id, rows, self._table, end)
        write.compare_only = compare_only
        size = write.memory + _OVERHEAD_BYTES
        with self._room:
            write.gaps_known = self._pipeline.gaps_reported
            while not self._closed and self._bytes and self._bytes + size > self._max_bytes:
                if self._is_own_thread():
                    raise FirthError("overloaded", "A callback cannot wait for room", retry=True)
                self._room.wait(_POLL_S)
            if self._closed:
                raise RuntimeError("The writer is closed")
            self._bytes += size
            write.submitted_at = time.monotonic()
            self._pipeline.submit(write)
            if self._closed and not pending.ended:
                # A signal handler closed the writer just before the write was handed over.
                raise RuntimeError("The writer is closed")
            self._last = pending

    def _end(
        self, write: Pending, size: int, compare_only: bool, outcome: Receipt | FirthError
    ) -> None:
        with self._room:
            self._bytes -= size
            write.ended = True
            if isinstance(outcome, FirthError) and not compare_only:
                outcome = FirthError(outcome.code, f"Write {write.id}: {outcome}", outcome.retry)
                self._failures.add(outcome)
        self._outcomes.tell(write, outcome)

    def _told(self, write: Pending) -> None:
        with self._room:
            write.told = True
            self._room.notify_all()


def _is_duplicate(comparison: Future[Receipt]) -> bool:
    try:
        return comparison.result().duplicate_rows > 0
    except FirthError as error:
        # Without a digest under the ID, these rows may well be in the table.
        unknown = error.code == "conflict" and "cannot be compared" in str(error)
        if not unknown and error.code in ("id_reused", "conflict", "not_found", "invalid"):
            return False
        raise


def _spelled(key: Any) -> str:
    """A key as a JSON write would give it."""
    if isinstance(key, bytes | bytearray | memoryview):
        return base64.b64encode(key).decode()
    return str(key.isoformat() if hasattr(key, "isoformat") else key)

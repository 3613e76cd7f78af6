import contextlib
import os
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import pyarrow as pa

from firth import _exit
from firth._catalog import split
from firth._cluster import Cluster, segment
from firth._errors import unavailable
from firth._frames import as_arrow, with_gaps_decided
from firth._ids import MOST_BUCKETS, WriteIds, require_valid
from firth._rows import Rows, listed
from firth._spool import stored
from firth._spool.sender import Sender
from firth._spool.spool import Spool
from firth._write import require_small

_CLOSING_S = 5.0
_POLL_S = 0.1


@dataclass(frozen=True, slots=True)
class RefusedWrite:
    """A write that the table would not take. Deleting its file gives it up."""

    id: str
    reason: str
    rows: pa.Table | list[Any]
    file: Path


class SpooledWriter:
    """Keeps each write on disk, and sends it when it can: once, and in order. Safe for any thread.

    It never waits for the network, and never gives a write up. The next writer of the same table
    and folder sends what this one leaves.
    """

    def __init__(
        self, cluster: Cluster, table: str, name: str, folder: Path, max_bytes: int
    ) -> None:
        split(table)
        self._ids = WriteIds(name, MOST_BUCKETS)
        self._patience_s = cluster.give_up_after_s
        self._process = os.getpid()
        self._lock = threading.RLock()
        self._closed = False
        self._spool = Spool(folder.absolute() / segment(table), max_bytes)
        self._sender = Sender(self._spool, cluster, table, self._ids)
        _exit.close_at_exit(self.close)

    @property
    def pending_bytes(self) -> int:
        """How much of the spool the table has yet to acknowledge."""
        return self._spool.pending_bytes

    def write(self, rows: Rows) -> str:
        """Takes what `Writer.write` does, and returns the write's ID once it is on the disk.

        It raises `overloaded` if the spool is full, and an OSError if the disk fails.
        """
        self._require_own_process()
        known = self._sender.table
        table = as_arrow(rows, known.converter.schema if known else pa.schema([]), may_defer=True)
        values = listed(rows) if table is None else table
        with self._lock:
            write_id = self._ids.next()
            require_valid(write_id)
            if len(values):
                data = stored.encode(write_id, values)
                require_small(len(data))
                self._spool.append(data)
        self._sender.wake()
        return write_id

    def flush(self, timeout_s: float | None = None) -> None:
        """Waits until the table has every earlier write, and raises if any has been set aside.

        After the timeout, which is the client's by default, it raises `unavailable`.
        """
        self._require_own_process()
        self._sender.hurry()
        if not self._spool.wait_until_removed(self._patience_s if timeout_s is None else timeout_s):
            trouble = self._sender.trouble or "no answer yet"
            raise unavailable(f"{self.pending_bytes} bytes are still in the spool: {trouble}")
        self._spool.report_failures()

    def refused(self) -> Iterator[RefusedWrite]:
        """The writes that have been set aside, by any run, oldest first."""
        refusals = self._spool.refusals
        for file in refusals.writes():
            write_id, rows = stored.decode(file.read_bytes())
            rows = with_gaps_decided(rows, lambda _: pa.schema([]))
            yield RefusedWrite(write_id, refusals.reason(file), rows, file)

    def resend_refused(self) -> None:
        """Puts those writes at the end of the spool, under their IDs."""
        self._require_own_process()
        with self._lock:
            self._spool.queue_held()
            self._sender.wake()
            for file in self._spool.refusals.writes():
                self._spool.append(file.read_bytes(), bounded=False)
                self._spool.refusals.remove(file)
                self._sender.wake()

    def close(self) -> None:
        """Sends for up to 5 s more if the table is in reach. Raises if a write was set aside."""
        if os.getpid() != self._process:
            return
        with self._lock, contextlib.ExitStack() as closing:
            if self._closed:
                return
            self._closed = True
            _exit.forget(self.close)
            closing.callback(self._spool.close)
            closing.callback(self._spool.report_failures)
            closing.callback(self._sender.stop, _POLL_S)
            deadline = time.monotonic() + _CLOSING_S
            while not self._sender.trouble and time.monotonic() < deadline:
                if self._spool.wait_until_removed(_POLL_S):
                    break

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()

    def _require_own_process(self) -> None:
        if os.getpid() != self._process:
            raise RuntimeError("A spooled writer cannot be used after a fork")

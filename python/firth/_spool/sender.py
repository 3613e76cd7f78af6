import contextlib
import copy
import logging
import queue
import threading
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from itertools import takewhile
from typing import Any

from firth._cluster import Cluster
from firth._errors import FirthError, invalid, unavailable
from firth._frames import with_gaps_decided
from firth._ids import WriteIds
from firth._latest import LatestWrites
from firth._outcomes import Outcomes
from firth._pipeline import Pipeline
from firth._receipt import Receipt
from firth._restores import RestoreWatch
from firth._spool import stored
from firth._spool.segment import Record
from firth._spool.spool import Spool
from firth._spool.times import Moment
from firth._table import Table
from firth._timeouts import backoff_s
from firth._write import Write

_LOG = logging.getLogger("firth")
_WINDOW_WRITES = 4096
_WINDOW_BYTES = 16 << 20
_LONGEST_PAUSE_S = 5.0
_MISFITS = ("invalid", "too_large")
# The codes that may be a write's own fault. Any other says that the table is out of reach.
_OWN_FAULTS = (*_MISFITS, "id_reused", "forbidden", "conflict")
_REMADE = (
    "The table has been dropped and made again since this was written."
    " Resend the refused writes if they belong in the new one"
)
_AFTER_DAMAGE = (
    "Later writes go on. If you have a whole copy of the file, close the writer and put it back"
)


@dataclass(slots=True)
class _Sent:
    record: Record
    id: str = ""
    # Whether the table's types decide what its NaN means, so that two sendings may differ.
    has_gaps: bool = False
    outcome: Receipt | FirthError | None = None

    def may_be_stored(self) -> bool:
        """An earlier run may have sent it while it still fitted. No other write has its ID."""
        code = self.outcome.code if isinstance(self.outcome, FirthError) else None
        return bool(self.id) and (code in _MISFITS or (self.has_gaps and code == "id_reused"))


class _BatchedTable(Table):
    """One look at the table serves all the records that were read before it."""

    is_fresh = False

    def reload(self) -> None:
        if not self.is_fresh:
            try:
                super().reload()
            except FirthError as error:
                # A failed look must end the attempt, and not pass for a record's own fault.
                raise unavailable(error.message) if error.code in _MISFITS else error from None
            self.is_fresh = True

    def has_rescued(self, write_id: str, dicts: list[Any]) -> bool:
        """The sender asks about the IDs of all misfits together."""
        return False


class _Bell:
    """Wakes one thread. Unlike an Event, it may be rung from a signal handler."""

    def __init__(self) -> None:
        self._rings: queue.SimpleQueue[None] = queue.SimpleQueue()

    def ring(self) -> None:
        if self._rings.empty():
            self._rings.put(None)

    def wait(self, timeout_s: float | None = None) -> None:
        with contextlib.suppress(queue.Empty):
            self._rings.get(timeout=timeout_s)


class Sender:
    """Empties a spool into its table, in order, on a thread of its own.

    It works in attempts. Each has a new pipeline, which takes nothing more once it has given a
    write up. The next attempt starts again from the oldest record.
    """

    def __init__(self, spool: Spool, cluster: Cluster, table: str, ids: WriteIds) -> None:
        self.table: Table | None = None
        # Why the last attempt failed, unless the table has answered since.
        self.trouble: str | None = None
        self._spool = spool
        self._cluster = copy.copy(cluster)
        self._cluster.compress = True
        self._name = table
        self._ids = ids
        self._restores = RestoreWatch(LatestWrites.load(spool.acknowledged), self._report_loss)
        self._settled = 0
        self._work = _Bell()
        self._hurry = _Bell()
        self._stopped = False
        self._thread = threading.Thread(target=self._run, name="firth-spool", daemon=True)
        self._thread.start()

    def wake(self) -> None:
        self._work.ring()

    def hurry(self) -> None:
        """Cuts the pause between two attempts short."""
        self._hurry.ring()

    def stop(self, timeout_s: float) -> None:
        self._stopped = True
        self.wake()
        self.hurry()
        self._thread.join(timeout_s)

    def _run(self) -> None:
        failures = 0
        while not self._stopped:
            self._settled = 0
            try:
                self._attempt()
            except Exception as error:
                if not (self.trouble or self._stopped):
                    _LOG.warning("Writes to %s wait in the spool: %s", self._name, error)
                self.trouble = str(error) or repr(error)
                failures = 1 if self._settled else failures + 1
                self._hurry.wait(backoff_s(failures, _LONGEST_PAUSE_S))

    def _attempt(self) -> None:
        table = self.table = _BatchedTable(self._cluster, self._name)
        table.require_writable(self._ids.unused)
        self.trouble = None
        self._ids.fit(table.first_seen_buckets)
        self._spool.rewind()
        self._set_aside_if_remade(table)
        self._restores = self._restores.successor(table)
        pipeline = Pipeline(table, Outcomes(lambda _: None), self._ids, self._restores)
        try:
            self._send_all(table, pipeline)
        finally:
            pipeline.stop()
            if pipeline.has_given_up() and not self._settled:
                # The link may be too slow for the first write.
                self._cluster.give_up_after_s *= 2

    def _set_aside_if_remade(self, table: Table) -> None:
        """Writes that were made for a table that has been dropped must not enter its successor."""
        former, asked = self._restores.latest.table_uuid, Moment.now()
        if former in ("", table.uuid) or (ago_s := table.dropped_s_ago(former)) is None:
            return
        dropped = asked.answered().minus(ago_s)
        while self._spool.bytes_before(dropped) > 0 and (record := self._spool.read()):
            if record.intact:
                self._set_aside(record, "stale_table", _REMADE)
            else:
                self._skip(record)
            self._spool.remove(record)
        self._spool.save_acknowledged(self._restores.latest.replaced_by(table).save())

    def _send_all(self, table: _BatchedTable, pipeline: Pipeline) -> None:
        window: deque[_Sent] = deque()
        size = 0
        while not self._stopped:
            ended = list(takewhile(lambda sent: sent.outcome or not sent.record.intact, window))
            if ended:
                self._spool.save_acknowledged(self._restores.latest.save())
                self._settle(ended, table, pipeline)
            for _ in ended:
                size -= len(window.popleft().record.data)
            records: list[Record] = []
            while (
                len(window) + len(records) < _WINDOW_WRITES
                and size < _WINDOW_BYTES
                and (record := self._spool.read())
            ):
                records.append(record)
                size += len(record.data)
            table.is_fresh = False
            window.extend(self._send(one, table, pipeline) for one in records if not self._stopped)
            if not records:
                self._work.wait()

    def _send(self, record: Record, table: Table, pipeline: Pipeline) -> _Sent:
        sent = _Sent(record)

        def end(outcome: Receipt | FirthError) -> None:
            sent.outcome = outcome
            self.wake()

        if record.intact:
            try:
                pipeline.submit(self._prepare(sent, table, end))
            except FirthError as misfit:
                # A failed look at the table ends the attempt, before a later write can pass.
                if misfit.code not in _MISFITS:
                    raise
                end(misfit)
        return sent

    def _prepare(
        self, sent: _Sent, table: Table, end: Callable[[Receipt | FirthError], None]
    ) -> Write:
        """Any error is the write's own if it comes again just after the table has answered."""

        def convert() -> Write:
            sent.id, rows = stored.decode(sent.record.data)
            decided = with_gaps_decided(rows, table.schema_with)
            sent.has_gaps = decided is not rows
            return Write.of(sent.id, decided, table, end)

        try:
            return convert()
        except FirthError:
            raise
        except Exception:
            table.require_writable(self._ids.unused)
        try:
            return convert()
        except (FirthError, MemoryError):
            raise
        except Exception as error:
            raise invalid(f"The client cannot convert it: {error!r:.200}") from error

    def _settle(self, ended: list[_Sent], table: Table, pipeline: Pipeline) -> None:
        stored_ids: set[str] | None = None
        for sent in ended:
            record, error = sent.record, sent.outcome
            if isinstance(error, FirthError):
                # A `conflict` is final only in an attempt that has just looked the table up.
                may_pass = error.code == "conflict" and self._settled
                if error.code not in _OWN_FAULTS or may_pass or pipeline.has_given_up():
                    raise error
                if stored_ids is None:
                    ids = [one.id for one in ended if one.may_be_stored()]
                    stored_ids = table.used_among(ids) if ids else set()
                    table.require_writable(self._ids.unused)
                if not (sent.may_be_stored() and sent.id in stored_ids):
                    self._set_aside(record, error.code, f"Write {sent.id}: {error}")
            elif not record.intact:
                self._skip(record)
            self._spool.remove(record)
            self._settled += 1

    def _skip(self, record: Record) -> None:
        where = f"{record.end - record.start} bytes at {record.start} of {record.segment.path}"
        if record.start >= record.segment.confirmed and record.end == record.segment.size:
            _LOG.warning("Dropped an unfinished write: %s", where)
        else:
            is_cut = len(record.data) < record.end - record.start
            cause = (
                "A file was deleted, cut or replaced, and lacks"
                if is_cut
                else "The disk has damaged"
            )
            self._set_aside(record, "invalid", f"{cause} {where}. {_AFTER_DAMAGE}")

    def _set_aside(self, record: Record, code: str, reason: str) -> None:
        _LOG.error("%s", self._spool.set_aside(record, code, reason))

    def _report_loss(self, failure: FirthError) -> None:
        self._spool.add_failure(failure)
        _LOG.error("%s", failure)

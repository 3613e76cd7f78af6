import queue
import threading
import time
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import pyarrow as pa

from firth._cluster import backoff_s
from firth._errors import FirthError, from_json, unavailable
from firth._receipt import Part, Receipt
from firth._stream import Stream
from firth._table import Table

_TICK_S = 0.05
_PATIENCE_S = 1.75
_MOST_PATIENCE_S = 60.0

# A sound node answers within this, even during a handoff, once it has the write.
_ANSWER_S = 7.0
_SLOWEST_BYTES_PER_S = 20_000


def patience_s(wanted_s: float, write_bytes: int) -> float:
    """Only a large write waits long, or one bad spell would slow the next failover."""
    return min(wanted_s, _ANSWER_S + write_bytes / _SLOWEST_BYTES_PER_S)


@dataclass(slots=True)
class Write:
    id: str
    batch: pa.RecordBatch
    from_dicts: bool
    end: Callable[[Receipt | FirthError], None]
    submitted_at: float = field(default_factory=time.monotonic)


class Pipeline:
    """Carries one table's writes in order, on a thread of its own.

    A node answers a stream's batches in order, and takes none that follows a refused one. So every
    trouble has one cure: open another stream, and send everything unanswered again.
    """

    def __init__(self, table: Table) -> None:
        self._table = table
        self._events: queue.SimpleQueue[Write | tuple[Stream, Any] | None] = queue.SimpleQueue()
        self._sent: deque[Write] = deque()
        self._waiting: deque[Write] = deque()
        self._stream: Stream | None = None
        self._heard_at = 0.0
        self._open_at = 0.0
        self._patience_s = _PATIENCE_S
        self._failures = 0
        self._last_trouble = "no answer"
        self._rows_by_bucket: Counter[int] = Counter()
        self._epochs: dict[int, int] = {}
        self._may_move = False
        self._thread = threading.Thread(target=self._run, name="firth-pipeline", daemon=True)
        self._thread.start()

    def submit(self, write: Write) -> None:
        self._events.put(write)

    def is_current_thread(self) -> bool:
        return threading.current_thread() is self._thread

    def close(self) -> None:
        self._events.put(None)
        self._thread.join()

    def _run(self) -> None:
        while self._take_event():
            try:
                if self._events.empty():
                    self._watch()
                self._send()
            except FirthError as error:
                self._recover(error)
            except Exception as error:
                # Such as from the caller's token function. No future may be left hanging.
                self._fail_all(unavailable(f"The client failed: {error!r}"))
        stream = self._stream
        self._fail_all(unavailable("The writer was closed"))
        if stream:
            stream.join(_PATIENCE_S)

    def _take_event(self) -> bool:
        try:
            event = self._events.get(timeout=_TICK_S if self._sent or self._waiting else None)
        except queue.Empty:
            return True
        if isinstance(event, Write):
            self._waiting.append(event)
        elif event and event[0] is self._stream:
            self._take_answer(event[1])
        return event is not None

    def _take_answer(self, answer: Any) -> None:
        if isinstance(answer, FirthError):
            if not self._sent:
                self._rewind()
            elif answer.code == "invalid":
                # The node refused this stream's Arrow schema, or a batch that it could not read.
                self._sent.popleft().end(answer)
                self._rewind()
            else:
                self._shun()
                self._recover(answer)
        elif "error" not in answer:
            self._acknowledge(answer)
        elif (error := from_json(answer["error"])).retry:
            if error.code == "unavailable":
                self._shun()
            self._recover(error)
        else:
            self._refused(error)

    def _refused(self, error: FirthError) -> None:
        """Dicts are sent with every column, so even those that lack a dropped one are refused."""
        write = self._sent[0]
        if error.code == "invalid" and write.from_dicts:
            try:
                self._table.reload_once()
            except FirthError as trouble:
                self._recover(trouble)
                return
            if write.batch.schema != self._table.converter.schema:
                self._rewind()
                self._convert_again()
                return
        self._heard_at = time.monotonic()
        self._sent.popleft().end(error)

    def _convert_again(self) -> None:
        converter = self._table.converter
        for write in self._waiting:
            if write.from_dicts and write.batch.schema != converter.schema:
                try:
                    write.batch = converter.convert_again(write.batch)
                except FirthError:
                    # It does use such a column. The node will say so, in the write's turn.
                    write.from_dicts = False

    def _acknowledge(self, answer: Any) -> None:
        parts = tuple(
            Part(p["bucket"], p["epoch"], p.get("offset"), p["rows"], p["duplicate"])
            for p in answer["parts"]
        )
        for part in parts:
            self._rows_by_bucket[part.bucket] += part.rows
            is_news = self._epochs.get(part.bucket) != part.epoch
            self._may_move |= is_news and (part.bucket in self._epochs or not self._epochs)
            self._epochs[part.bucket] = part.epoch
        now = time.monotonic()
        self._patience_s = min(max(_PATIENCE_S, 2 * (now - self._heard_at)), _MOST_PATIENCE_S)
        self._heard_at = now
        self._failures = 0
        write = self._sent.popleft()
        write.end(Receipt(write.id, parts))

    def _watch(self) -> None:
        now = time.monotonic()
        oldest = self._sent or self._waiting
        limit_s = self._table.cluster.give_up_after_s
        if oldest and now - oldest[0].submitted_at > limit_s:
            self._fail_all(unavailable(f"Gave up after {limit_s:g} s: {self._last_trouble}"))
        elif self._stream and self._sent and self._is_overdue(now):
            self._patience_s = min(2 * self._patience_s, _MOST_PATIENCE_S)
            self._shun()
            self._recover(unavailable(f"{self._stream.url} did not answer in time"))
        elif self._stream and self._may_move and not oldest:
            self._may_move = False
            if self._table.best_node(self._rows_by_bucket, ask=False)[0] != self._stream.url:
                self._rewind()

    def _is_overdue(self, now: float) -> bool:
        silent_s = now - self._heard_at
        return silent_s > _PATIENCE_S and silent_s > patience_s(
            self._patience_s, self._sent[0].batch.nbytes
        )

    def _send(self) -> None:
        while self._waiting:
            schema = self._waiting[0].batch.schema
            if self._stream and self._stream.schema != schema:
                # A stream has one Arrow schema, and the next must not overtake it.
                if self._sent:
                    return
                self._rewind()
            if not self._stream:
                if time.monotonic() < self._open_at:
                    return
                node = self._table.best_node(self._rows_by_bucket, ask=self._failures > 1)
                self._stream = Stream(self._table, node, schema, self._deliver)
            if not self._sent:
                self._heard_at = time.monotonic()
            write = self._waiting.popleft()
            self._sent.append(write)
            self._stream.send(write.id, write.batch)

    def _deliver(self, stream: Stream, answer: Any) -> None:
        self._events.put((stream, answer))

    def _shun(self) -> None:
        if self._stream:
            self._table.cluster.shun(self._stream.url)

    def _recover(self, error: FirthError) -> None:
        if not error.retry:
            self._fail_all(error)
            return
        self._rewind()
        self._failures += 1
        self._last_trouble = error.message
        longest_s = 2 if error.code == "overloaded" else 0.4
        self._open_at = time.monotonic() + backoff_s(self._failures, longest_s)

    def _rewind(self) -> None:
        if self._stream:
            self._stream.close()
        self._stream = None
        self._waiting.extendleft(reversed(self._sent))
        self._sent.clear()

    def _fail_all(self, error: FirthError) -> None:
        """Ends every write, so that none is written after a gap."""
        self._rewind()
        while self._waiting:
            self._waiting.popleft().end(error)

import contextlib
import math
import queue
import random
import threading
import time
from collections import Counter, deque
from typing import Any

from firth._errors import FirthError, from_json, unavailable
from firth._ids import WriteIds
from firth._outcomes import Outcomes
from firth._receipt import Part, Receipt, RescuedRow
from firth._repeats import Repeats
from firth._restores import RestoreWatch
from firth._rows import DictConverter
from firth._stream import Stream
from firth._table import Table
from firth._timeouts import HANDOFF_S, OVERDUE_S, SILENT_S, backoff_s, patience_s
from firth._write import Write

_TICK_S = 0.05
# As long as Python lets any thread keep the others waiting.
_TURN_S = 0.005
# A stream that has been idle for this long is closed, so that a robot with hundreds of tables has
# connections only for those that it writes to regularly. The Java client forgets as quickly.
_IDLE_S = 120.0
# How often a writer whose dicts do not fit looks whether the table has got columns for them.
_RELOAD_S = 5.0

# What a stream has delivered, and when.
_Answer = tuple[Stream, Any, float]
_Event = Write | _Answer | None


class Pipeline:
    """Carries one table's writes in order, on a thread of its own.

    A node answers a stream's batches in order, and takes none that follows a refused one. So every
    trouble has one cure: send everything unanswered again, usually on another stream.

    A fresh write to a calm table is simply sent. For anything else the pipeline first asks for
    room, and sends only what is granted. A node that keeps it waiting says that it is alive, so it
    leaves only a node that is silent.
    """

    def __init__(
        self, table: Table, outcomes: Outcomes, ids: WriteIds, restores: RestoreWatch
    ) -> None:
        self._ids = ids
        self._table = table
        self._outcomes = outcomes
        self._repeats = Repeats(table)
        self._finishing = False
        self._stopped = False
        self._events: queue.SimpleQueue[_Event] = queue.SimpleQueue()
        # Events that have been looked at ahead of their turn.
        self._seen: deque[_Event] = deque()
        # Why writes were last given up, how often they were, and how often the caller has heard.
        self._gap: FirthError | None = None
        self._gaps = 0
        self.gaps_reported = 0
        self._sent: deque[Write] = deque()
        self._waiting: deque[Write] = deque()
        self._stream: Stream | None = None
        # How many refusals it has yet to give, of writes that have been taken back.
        self._refusals_due = 0
        self._heard_at = 0.0
        self._open_at = 0.0
        self._reloaded_at = 0.0
        self._learnt_at = -math.inf
        self._silences: Counter[str] = Counter()
        self._url: str | None = None
        self._watched_at = 0.0
        self._turn_ended_at = 0.0
        self._has_answered = False
        self._has_acknowledged = False
        self._must_ask = False
        self._asking = False
        self._granted = 0
        self._failures = 0
        self._last_trouble = "no answer"
        self._epochs: dict[int, int] = {}
        self._restores = restores
        # When to look whether the stream is at the rows' owner, and whether it is known not to be.
        self._look_at = math.inf
        self._must_move = False
        self._thread = threading.Thread(target=self._run, name="firth-pipeline", daemon=True)
        self._thread.start()

    def submit(self, write: Write) -> None:
        self._events.put(write)

    def is_current_thread(self) -> bool:
        return threading.current_thread() is self._thread

    def finish(self) -> None:
        """Ends once every write that was submitted before has ended."""
        self._events.put(None)

    def stop(self) -> None:
        """Gives up the writes that are left."""
        self._stopped = True
        self._events.put(None)

    def has_given_up(self) -> bool:
        return self._gap is not None

    def is_running(self) -> bool:
        return self._thread.is_alive()

    def _run(self) -> None:
        while self._goes_on():
            try:
                self._take_event()
                if self._goes_on() and not self._seen and self._events.empty():
                    self._watch()
                    self._send()
                    self._end_turn()
            except FirthError as error:
                self._recover(error)
            except BaseException as error:
                # Such as from the caller's token function. No future may be left hanging.
                self._fail_all(unavailable(f"The client failed: {error!r}"))
        stream = self._stream
        self._fail_all(unavailable("The writer was closed"))
        self._outcomes.finish()
        if stream:
            stream.join(SILENT_S)

    def _end_turn(self) -> None:
        """Lets a burst gather. Waking for each of its writes costs several times their work."""
        now = time.monotonic()
        if now - self._turn_ended_at < _TURN_S:
            time.sleep(_TURN_S)
        self._turn_ended_at = time.monotonic()

    def _goes_on(self) -> bool:
        return not self._finishing or (not self._stopped and bool(self._sent or self._waiting))

    def _take_event(self) -> None:
        if not self._sent:
            self._repeats.close()
        busy = self._sent or self._waiting
        timeout_s = _TICK_S if busy else _IDLE_S if self._stream else None
        try:
            event = self._seen.popleft() if self._seen else self._events.get(timeout=timeout_s)
        except queue.Empty:
            if not busy:
                self._rewind()
            return
        if isinstance(event, Write):
            if self._gap and event.gaps_known < self._gaps:
                event.fail(self._gap)
            else:
                self._waiting.append(event)
        elif event is None:
            self._finishing = True
        elif event[0] is self._stream:
            self._take_answer(*event[1:])

    def _take_answer(self, answer: Any, arrived_at: float) -> None:
        if isinstance(answer, FirthError):
            self._ended(answer)
            return
        self._heard_at = time.monotonic()
        if self._stream and not self._url:
            self._url = self._stream.url
            if self._url != self._stream.wanted:
                # An owner that has just lost the race for this stream would only lose it again.
                self._look_at = self._heard_at + (HANDOFF_S if self._stream.wanted else 0)
            return
        self._has_answered = True
        if "nodes" in answer:
            self._table.cluster.nodes.learn(answer["nodes"])
        if "alive" in answer:
            self._last_trouble = answer.get("limit", self._last_trouble)
            return
        if "grant" in answer:
            self._asking = False
            self._granted = answer["grant"]
        elif self._refusals_due:
            self._refusals_due -= 1
        elif "error" not in answer:
            self._acknowledge(answer)
        elif (error := from_json(answer["error"])).code == "stale_revision":
            # The table changed under the write, and may again before another stream would open.
            self._refusals_due = len(self._sent) - 1
            self._take_back()
            self._note_failure(error)
        elif error.retry:
            if error.code == "unavailable":
                self._shun()
            self._recover(error)
        else:
            self._refused(error, arrived_at)

    def _ended(self, error: FirthError) -> None:
        if not (self._sent or self._asking):
            self._rewind()
        elif error.code == "invalid" and self._url:
            # The node refused this stream's Arrow schema, or a batch that it could not read.
            refused = (self._sent or self._waiting).popleft()
            self._rewind()
            refused.fail(error)
        elif error.code == "forbidden":
            # A node says so before it takes anything from a stream, which leaves no doubt.
            self._waiting.extendleft(reversed(self._sent))
            self._sent.clear()
            self._fail_all(error)
        else:
            if not self._has_answered:
                self._shun()
            self._recover(error)

    def _refused(self, error: FirthError, arrived_at: float) -> None:
        """Dicts that were converted for an earlier revision are refused with `conflict`.

        A repeat may get `id_reused` instead, if their names have since come to mean other columns.
        """
        write = self._sent[0]
        if write.may_be_misjudged(error.code) and not write.compared:
            refused, arrived_at = self._refused_so_far(error.code, arrived_at)
            try:
                self._reload_since(arrived_at)
            except FirthError as trouble:
                self._recover(trouble)
                return
            if write.revision < self._table.converter.revision:
                self._convert_again()
                return
            self._repeats.compare(refused, self._url, lambda: self._is_wanted(write))
        if error.code == "id_reused" and not write.duplicate:
            write.duplicate = self._compare_as_json(write)
        if write.duplicate:
            self._acknowledge(write.duplicate)
        else:
            self._sent.popleft().fail(write.misfit or error)

    def _refused_so_far(self, code: str, arrived_at: float) -> tuple[dict[Write, str], float]:
        """The oldest write and all others whose like refusals are here, and when the last came."""
        while not self._events.empty():
            self._seen.append(self._events.get())
        writes = iter(self._sent)
        refused = {next(writes): code}
        for event in self._seen:
            if not isinstance(event, tuple) or event[0] is not self._stream:
                continue
            answer = event[1]
            if isinstance(answer, FirthError) or answer.get("error", {}).get("retry"):
                break
            write = next(writes, None) if "parts" in answer or "error" in answer else None
            if write and "error" in answer and write.may_be_misjudged(answer["error"]["code"]):
                refused[write], arrived_at = answer["error"]["code"], event[2]
        return refused, arrived_at

    def _is_wanted(self, write: Write) -> bool:
        return not self._stopped and self._waited_s(write) < self._table.cluster.give_up_after_s

    def _reload_since(self, refused_at: float) -> None:
        """One look at the table serves all the refusals that had arrived before it."""
        if refused_at >= self._reloaded_at:
            now = time.monotonic()
            self._table.reload_once()
            self._reloaded_at = now

    def _convert_again(self) -> None:
        # The write stays in a queue throughout, so that it ends whatever is raised here.
        refused = self._sent[0]
        refused.convert_again(self._table)
        if refused.misfit:
            self._sent.popleft().fail(refused.misfit)
            return
        self._sent.popleft()
        self._rewind()
        self._waiting.appendleft(refused)
        for write in self._waiting:
            write.convert_again(self._table)

    def _acknowledge(self, answer: Any) -> None:
        parts = tuple(
            Part(p["bucket"], p["epoch"], p.get("offset"), p["rows"], p["duplicate"])
            for p in answer["parts"]
        )
        if parts:
            self._ids.acknowledged(parts)
        for part in parts:
            is_news = self._epochs.get(part.bucket) != part.epoch
            has_moved = part.bucket in self._epochs and part.bucket in self._ids.rows_by_bucket
            if is_news and (has_moved or not self._epochs):
                self._look_at = 0
            self._epochs[part.bucket] = part.epoch
        self._has_acknowledged = True
        self._must_ask = answer.get("crowded", False)
        self._failures = 0
        self._silences.clear()
        bad_rows = tuple(
            RescuedRow(bad["row"], bad.get("column", ""), bad["message"])
            for bad in answer.get("bad_rows", ())
        )
        write = self._sent.popleft()
        went_back = None if write.compare_only or not parts else self._restores.check(write, parts)
        write.end(went_back or Receipt(write.id, parts, bad_rows))
        if write.dicts and write.batch.is_typed_json:
            self._learn_new_columns()

    def _learn_new_columns(self) -> None:
        """JSON is taken whatever columns it has added, but Arrow costs less."""
        if time.monotonic() - self._learnt_at > _RELOAD_S:
            with contextlib.suppress(FirthError):
                self._table.reload_once()
            self._learnt_at = time.monotonic()

    def _watch(self) -> None:
        now = time.monotonic()
        if now - self._watched_at > OVERDUE_S:
            # This process was idle, paused or busy, and answers may be waiting in the socket.
            self._heard_at = now
        self._watched_at = now
        oldest = self._sent or self._waiting
        limit_s = self._table.cluster.give_up_after_s
        if oldest and now - oldest[0].submitted_at > limit_s:
            self._fail_all(unavailable(f"Gave up after {limit_s:g} s: {self._last_trouble}"))
        elif not (self._stream and (url := self._url)):
            # A stream that is still looking for a node keeps its own time.
            return
        elif oldest and now - self._heard_at > patience_s(
            self._stream.round_trip_s, self._silences[url]
        ):
            self._silences[url] += 1
            self._shun()
            self._recover(unavailable(f"{url} did not answer in time"))
        elif now >= self._look_at and (self._has_acknowledged or not oldest):
            # A stream first gets a write through, as the next one may not reach the owner either.
            best = None
            # The stream works where it is, so a failed search must not disturb it.
            with contextlib.suppress(FirthError):
                best = self._table.best_node(self._ids.rows_by_bucket, ask=False)
            self._must_move = best not in (None, url)
            # The owner may be shunned just now. Behind a balancer, no later look would find it.
            looks_again = best is None and self._table.cluster.nodes.reaches_a_member()
            self._look_at = now + HANDOFF_S if looks_again else math.inf

    def _send(self) -> None:
        if self._must_move:
            # Nothing more goes out until the stream is answered, or a busy writer would never move.
            if self._sent or self._asking or self._refusals_due:
                return
            self._rewind()
        while self._waiting and not self._asking and not self._refusals_due:
            if not self._stream:
                if time.monotonic() < self._open_at:
                    return
                node = self._preferred_node()
                self._follow_restore(self._table.converter)
                form, latest = self._waiting[0].form, self._restores.latest
                self._stream = Stream(self._table, node, form, self._deliver, latest)
            if not self._sent:
                self._heard_at = time.monotonic()
            write = self._waiting[0]
            if write.batch.size <= self._granted:
                self._granted -= write.batch.size
            elif self._must_ask or self._waited_s((self._sent or self._waiting)[0]) > OVERDUE_S:
                self._ask(self._stream)
                return
            self._sent.append(self._waiting.popleft())
            self._stream.send(write.id, write.batch, write.form)
        self._granted = 0

    def _compare_as_json(self, write: Write) -> Any:
        """Its first try may have gone as JSON, when it did not fit. Gives any acknowledgement."""
        if not (write.dicts and self._table.has_had_rules):
            return None
        try:
            lines = self._table.as_lines(write.dicts.rows())
            return self._table.post(write.id, lines, compare_only=True)
        except FirthError as error:
            if error.retry:
                raise
            return None

    def _follow_restore(self, converter: DictConverter) -> None:
        """A node ends a stream whose dicts were converted for columns that a restore has undone."""
        for write in self._waiting:
            if write.is_undone_in(converter):
                write.convert_again(self._table)

    def _preferred_node(self) -> str | None:
        """Any node will pass writes on, so a failed search for the best must not hold them up."""
        try:
            return self._table.best_node(self._ids.rows_by_bucket, ask=self._failures > 1)
        except FirthError as error:
            if error.retry:
                return None
            raise

    def _ask(self, stream: Stream) -> None:
        self._asking = True
        self._granted = 0
        usual = self._ids.rows_by_bucket.most_common(1)
        stream.ask(
            {
                "bucket": usual[0][0] if usual else random.getrandbits(16),
                "writes": len(self._waiting),
                "bytes": sum(write.batch.size for write in self._waiting),
                "first_bytes": self._waiting[0].batch.size,
                "waited_ms": int(1000 * self._waited_s(self._waiting[0])),
            }
        )

    @staticmethod
    def _waited_s(write: Write) -> float:
        return time.monotonic() - write.submitted_at

    def _deliver(self, stream: Stream, answer: Any) -> None:
        self._events.put((stream, answer, time.monotonic()))

    def _shun(self) -> None:
        if self._url:
            self._table.cluster.nodes.shun(self._url)

    def _recover(self, error: FirthError) -> None:
        if not error.retry:
            self._fail_all(error)
            return
        self._rewind()
        self._note_failure(error)

    def _note_failure(self, error: FirthError) -> None:
        self._failures += 1
        self._last_trouble = error.message
        self._must_ask = True
        self._open_at = time.monotonic() + backoff_s(self._failures, SILENT_S)

    def _rewind(self) -> None:
        if self._stream:
            self._stream.close()
        self._repeats.close()
        self._stream = self._url = None
        self._has_answered = self._has_acknowledged = self._asking = self._must_move = False
        self._granted = self._refusals_due = 0
        self._take_back()

    def _take_back(self) -> None:
        for write in self._sent:
            write.in_doubt = True
        self._waiting.extendleft(reversed(self._sent))
        self._sent.clear()

    def _fail_all(self, error: FirthError) -> None:
        """Ends every write, and all that are made before the caller can know: none may pass."""
        self._rewind()
        if self._waiting:
            self._gap = error
            self._gaps += 1
            self._outcomes.before_next(self._report_gap)
        while self._waiting:
            self._waiting.popleft().fail(error)

    def _report_gap(self) -> None:
        self.gaps_reported += 1

"""Writes over HTTP: new, repeated, raced, reused, bad and forbidden ones."""

import queue
import time
import uuid
from dataclasses import replace
from typing import Any

from audit.clients.context import Context, join
from audit.clients.http import PAST_ANY_PAUSE, PATIENCE
from audit.clients.rows import Batch, Table, Values, other_rows, sent_rows
from audit.cluster.target import Node
from audit.record import Delivery, Question, Try, Write

JSON = "application/json"
ARROW = "application/vnd.apache.arrow.stream"
MEDIA_TYPES = [JSON, "application/x-ndjson", ARROW]


def outcome_of(status: int) -> str | None:
    """What a client that reads only the status takes it to mean."""
    if status in (429, 503):
        return "retry"
    return {2: "ack", 4: "refused"}.get(status // 100)


class HttpWriter:
    """Sends one write at a time. Writers of the same name use the same IDs in every table."""

    def __init__(self, context: Context, table: Table, name: str, frame_bytes: int = 40) -> None:
        self._context = context
        self._table = table
        self._name = name
        self._frame_bytes = frame_bytes
        self._draw = context.draws(f"{table.name}/{name}")
        self._count = 0
        self._acknowledged: list[Batch] = []

    def run(self) -> None:
        moves = {self._new: 60, self._repeat: 15, self._race: 8}
        if not self._table.dropped:
            moves |= {self._reuse: 5, self._bad: 4, self._ask: 4}
        if not self._table.dropped and self._context.target.token_secret:
            moves[self._forbidden] = 2
        self._new()
        while self._context.writing(after=self._table.rest):
            self._draw.choices(list(moves), list(moves.values()))[0]()
        oldest = self._acknowledged[:4]
        if not self._table.dropped:
            oldest += [self._recorded(self._other_rows(batch)) for batch in oldest]
        join([self._context.spawn(self.deliver, batch) for batch in oldest])

    def batch(self, **extra: object) -> Batch:
        """The next good write, with `extra` values in each row."""
        tag = self._next_tag()
        usual = self._table.draw_values(self._draw, tag, self._frame_bytes)
        values = [row | extra for row in usual]
        rows = sent_rows(self._table, values)
        return Batch(Write(self._table.name, tag, self._next_id(), "good", rows), values)

    def submit(self, batch: Batch, media_type: str | None = None, **headers: str) -> Try:
        return self.deliver(self._recorded(batch), media_type, **headers)

    def _recorded(self, batch: Batch) -> Batch:
        self._context.recorder.add(batch.write)
        return batch

    def deliver(self, batch: Batch, media_type: str | None = None, **headers: str) -> Try:
        began, nodes = time.monotonic(), self._context.nodes_in_turn(self._draw)
        send = self._send_and_stay if self._table.dropped else self.send
        while True:
            result = send(batch, next(nodes), PATIENCE, media_type, headers)
            if result and result.outcome in ("ack", "refused"):
                self._context.recorder.add(Delivery(batch.write.tag, began, result.answered))
                return result

    def send(
        self,
        batch: Batch,
        node: Node,
        timeout: float,
        media_type: str | None = None,
        headers: dict[str, str] | None = None,
    ) -> Try:
        media_type = media_type or self._draw.choice(MEDIA_TYPES)
        fields = {"Idempotency-Key": batch.write.id, "Content-Type": media_type} | (headers or {})
        url = f"{node.url}/api/tables/{self._table.name}/writes"
        reply = self._context.http.call("POST", url, batch.body(media_type), fields, timeout)
        times = reply.sent, reply.answered
        if reply.status:
            result = batch.answer(node.url, *times, reply.json())
        else:
            result = Try(batch.write.tag, node.url, *times, "silent", message=reply.body.decode())
        self._context.recorder.add(result)
        if reply.status and result.outcome != outcome_of(reply.status):
            raise ValueError(f"The status and the body disagree: {reply}")
        return result

    def _send_and_stay(self, batch: Batch, node: Node, timeout: float, *form: Any) -> Try | None:
        """Returns after `timeout`, but does not hang up, and records the answer whenever it comes.

        TCP can deliver a request long after its sender has hung up. Only the answer tells which
        tables of a name it may have met.
        """
        answers: queue.Queue[Try] = queue.Queue()
        self._context.spawn(lambda: answers.put(self.send(batch, node, PAST_ANY_PAUSE, *form)))
        try:
            return answers.get(timeout=timeout)
        except queue.Empty:
            return None

    def _next_tag(self) -> str:
        self._count += 1
        return f"{self._table.name}/{self._name}#{self._count}"

    def _next_id(self) -> str:
        """Mostly rising numbers, but also falling ones, and forms that are easily confused."""
        name, count = self._name, self._count
        odd = [
            f"{name}:0{count}",
            f"{name}:{2**64 + count}",
            f"{name} é:🤖{count}:".ljust(200, "x"),
        ]
        forms = [f"{name}:{count}", str(uuid.UUID(int=self._draw.getrandbits(128)))]
        forms += [f"{name}/down:{10**9 - count}", self._draw.choice(odd)]
        return self._draw.choices(forms, [5, 3, 1, 1])[0]

    def _new(self) -> None:
        batch = self.batch()
        if self.submit(batch).outcome == "ack":
            self._acknowledged.append(batch)

    def _repeat(self) -> None:
        if candidates := self._draw.choice([self._acknowledged, self._acknowledged[-5:]]):
            self.deliver(self._draw.choice(candidates))

    def _race(self) -> None:
        """Sends a write to a second node at once, and waits there for however long it takes."""
        batch = self.batch()
        self._context.recorder.add(batch.write)
        node = self._draw.choice(self._context.target.nodes)
        self._context.spawn(self.send, batch, node, PAST_ANY_PAUSE)
        self.deliver(batch)

    def _reuse(self) -> None:
        candidates = self._draw.choice([self._acknowledged, self._acknowledged[-5:]])
        self.submit(self._other_rows(self._draw.choice(candidates)))

    def _other_rows(self, first: Batch) -> Batch:
        return other_rows(self._draw, self._table, first, self._next_tag())

    def _bad(self) -> None:
        """One bad value in the last row, and then good rows under the ID that was not used up."""
        faults: Values = {"robot": None, "reading": "many", "charge": [1], "no_such_column": 1}
        batch, column = self.batch(), self._draw.choice(list(faults))
        batch.values[-1][column] = faults[column]
        self.submit(replace(batch, write=replace(batch.write, kind="bad", culprit=column)), JSON)
        good = self.batch()
        self.submit(replace(good, write=replace(good.write, id=batch.write.id)))

    def _forbidden(self) -> None:
        target = self._context.target
        tokens = [
            None,
            target.token("read"),
            target.token("write", tables=["other.*"]),
            target.token("write", key="robot-of-another"),
            target.token("write", exp=int(time.time()) - 3600),
            replace(target, token_secret="not the cluster's secret, though as long").token(),
        ]
        token, batch = self._draw.choice(tokens), self.batch()
        forbidden = replace(batch, write=replace(batch.write, kind="forbidden"))
        self.submit(forbidden, Authorization=f"Bearer {token}" if token else "")

    def _ask(self) -> None:
        """Asks about a write that was acknowledged, and about one that is never sent."""
        batch = self._draw.choice(self._acknowledged)
        known, unsent = batch.write, self.batch().write
        self._context.recorder.add(unsent)
        bucket = known.rows[0].bucket or 0
        node = self._draw.choice(self._context.target.nodes)
        by_key = {"key": batch.values[0]["robot"]}
        place = by_key if self._table.doublings else self._draw.choice([{"bucket": bucket}, by_key])
        question: dict[str, Any] = place | {"ids": [known.id, unsent.id]}
        url = f"{node.url}/api/tables/{self._table.name}/written"
        reply = self._context.http.call("POST", url, question)
        if reply.final:
            for write, written in zip([known, unsent], reply.json()["written"], strict=True):
                self._context.recorder.add(Question(write.tag, bucket, reply.sent, written))

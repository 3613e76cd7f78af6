"""Pipelined writes over pyarrow's Flight client, retried as docs/writing.md says."""

import json
import queue
import time
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow as pa
from pyarrow import flight

from audit.clients.context import GIVE_UP, Context
from audit.clients.http import PATIENCE
from audit.clients.rows import ARROW_SCHEMA, Batch, Table
from audit.clients.script import Script
from audit.cluster.target import Node
from audit.record import Crash, Delivery, Try

WINDOW = 48


class Stream:
    """One DoPut. Its threads record every answer, even those after the writer has moved on."""

    def __init__(self, context: Context, node: Node, table: Table, token: str | None) -> None:
        self.answers: queue.Queue[Try | None] = queue.Queue()
        """One for each batch, in order. None means that the stream has ended."""
        self._context = context
        self._node = node
        self._outbox: queue.Queue[Batch | None] = queue.Queue()
        self._unanswered: deque[tuple[Batch, float]] = deque()
        context.spawn(self._write, table, token)

    def send(self, batch: Batch) -> None:
        self._outbox.put(batch)

    def leave(self) -> None:
        """Sends no more. What is on its way may still arrive, as from a client that timed out."""
        self._outbox.put(None)

    def _write(self, table: Table, token: str | None) -> None:
        target = self._context.target
        roots = Path(target.tls_ca).read_bytes() if target.tls_ca else None
        headers = [(b"authorization", f"Bearer {token}".encode())] if token else []
        path = flight.FlightDescriptor.for_path(*table.name.split("."))
        with (
            suppress(pa.ArrowException, OSError),
            flight.connect(self._node.flight_url, tls_root_certs=roots) as client,
        ):
            options = flight.FlightCallOptions(headers=headers)
            writer, results = client.do_put(path, ARROW_SCHEMA, options)
            reader = self._context.spawn(self._read, results)
            try:
                while batch := self._outbox.get():
                    data = batch.arrow()
                    self._unanswered.append((batch, time.monotonic()))
                    writer.write_with_metadata(data, batch.write.id.encode())
                writer.done_writing()
            finally:
                reader.join()
                for batch, sent in self._unanswered:
                    silence = Try(batch.write.tag, self._node.url, sent, time.monotonic(), "silent")
                    self._context.recorder.add(silence)
            writer.close()
        self.answers.put(None)

    def _read(self, results: Any) -> None:
        with suppress(pa.ArrowException, OSError):
            while (result := results.read()) is not None:
                batch, sent = self._unanswered.popleft()
                body = json.loads(result.to_pybytes())
                answer = batch.answer(self._node.flight_url, sent, time.monotonic(), body)
                self._context.recorder.add(answer)
                self.answers.put(answer)
        self.answers.put(None)


@dataclass(frozen=True, eq=False)
class Pending:
    batch: Batch
    began: float


class FlightWriter:
    """Keeps a window of writes in flight, and sends those without a final answer again in order."""

    def __init__(self, context: Context, table: Table, name: str, frame_bytes: int) -> None:
        self._context = context
        self._table = table
        self._name = name
        self._script = Script(context, table, name, frame_bytes)
        self._draw = context.draws(f"{table.name}/{name}")
        self._pending: list[Pending] = []

    def run(self) -> None:
        nodes, token = self._context.target.nodes, self._context.target.token("write")
        turn = self._draw.randrange(len(nodes))
        while self._context.writing() or self._pending:
            turn += 1
            stream = Stream(self._context, nodes[turn % len(nodes)], self._table, token)
            while self._use(stream) and self._draw.random() < 0.5:
                time.sleep(0.05)
            stream.leave()
            if self._pending and time.monotonic() > self._pending[0].began + GIVE_UP:
                self._context.recorder.add(Crash(self._name, f"No answer in {GIVE_UP} s"))
                return

    def _use(self, stream: Stream) -> bool:
        """Sends until a refusal, and returns whether the stream then answered all it was sent."""
        in_flight = deque(self._pending)
        for pending in in_flight:
            stream.send(pending.batch)
        heard, refused = time.monotonic(), False
        leave_at = heard + self._draw.uniform(2, 30)
        while in_flight or (not refused and self._context.writing()):
            if not refused and len(self._pending) < WINDOW and self._context.writing():
                self._pending.append(Pending(self._script.next(), time.monotonic()))
                in_flight.append(self._pending[-1])
                stream.send(self._pending[-1].batch)
            time.sleep(self._table.rest)
            while not stream.answers.empty():
                answer, heard = stream.answers.get(), time.monotonic()
                if answer is None:
                    return False
                pending = in_flight.popleft()
                if answer.outcome == "retry":
                    refused = True
                else:
                    self._finish(pending, answer)
            if time.monotonic() > min(heard + PATIENCE, leave_at):
                return False
        return refused

    def _finish(self, pending: Pending, answer: Try) -> None:
        self._pending.remove(pending)
        self._context.recorder.add(Delivery(answer.tag, pending.began, answer.answered))
        if answer.outcome == "ack":
            self._script.acknowledged(pending.batch)

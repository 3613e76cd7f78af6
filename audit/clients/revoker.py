"""Uses a token on every node and on an open stream, revokes it, and tries it there again."""

import itertools
import time
from typing import Literal

from audit.clients.context import Context, join
from audit.clients.flight_writer import Stream
from audit.clients.http import PAST_ANY_PAUSE
from audit.clients.http_writer import HttpWriter
from audit.clients.rows import Batch, Table, make_values, sent_rows
from audit.cluster.target import Node
from audit.record import Note, Write

CLAIMS = {"id": "jti", "key": "key", "subject": "sub"}
"""The claim that each kind of revocation goes by."""
_REVOCATION_LIMIT = 10


class Revoker:
    def __init__(self, context: Context, table: Table, kind: str) -> None:
        self._context = context
        self._table = table
        self._kind = kind
        self._draw = context.draws(f"{table.name}/revoker/{kind}")
        self._writer = HttpWriter(context, table, f"revoker-{kind}")
        self._numbers = itertools.count()

    def run(self) -> None:
        while self._context.writing():
            self._use_and_revoke(f"{self._kind}-{next(self._numbers)}")

    def _use_and_revoke(self, name: str) -> None:
        target = self._context.target
        token = target.token("write", **{CLAIMS[self._kind]: name})
        stream = Stream(self._context, self._draw.choice(target.nodes), self._table, token)
        stream.send(self._batch(name, "good"))
        self._send_to_all(self._batch(name, "good"), token)
        was_open = stream.answers.get(timeout=2 * PAST_ANY_PAUSE)
        if self._context.writing(after=self._draw.uniform(0, 15)):
            self._revoke(name)
            time.sleep(_REVOCATION_LIMIT)
            stream.send(self._batch(name, "forbidden"))
            self._send_to_all(self._batch(name, "forbidden"), token)
            if was_open:
                last = stream.answers.get(timeout=2 * PAST_ANY_PAUSE)
                if not last or last.code == "unauthenticated":
                    self._context.recorder.add(Note("open streams stopped by a revocation"))
        stream.leave()

    def _batch(self, robot: str, kind: Literal["good", "forbidden"]) -> Batch:
        write_id = f"{robot}:{next(self._numbers)}"
        values = make_values(self._draw, tag := f"{self._table.name}/{write_id}", [robot])
        write = Write(self._table.name, tag, write_id, kind, sent_rows(self._table, values))
        self._context.recorder.add(write)
        return Batch(write, values)

    def _send_to_all(self, batch: Batch, token: str | None) -> None:
        """Waits for paused nodes, whose first answers after they wake are the likeliest to err."""

        def send(node: Node) -> None:
            headers = {"Authorization": f"Bearer {token}"}
            if self._writer.send(batch, node, PAST_ANY_PAUSE, None, headers).outcome == "refused":
                self._context.recorder.add(Note("writes refused after a revocation"))

        join([self._context.spawn(send, node) for node in self._context.target.nodes])

    def _revoke(self, name: str) -> None:
        for node in self._context.nodes_in_turn(self._draw):
            url = f"{node.url}/api/access/revocations/{self._kind}/{name}"
            if (reply := self._context.http.call("PUT", url, {})).status == 200:
                return
            if reply.final:
                raise ValueError(f"Revoking {name}: {reply}")

"""Members of each kind of group live on while their table is doubled, erased and made again."""

import itertools
import json
import threading
import time
from contextlib import closing
from typing import Any

import confluent_kafka as kafka

from audit.clients.admin import Admin
from audit.clients.context import GIVE_UP, Context, join
from audit.clients.http import PAST_ANY_PAUSE
from audit.clients.kafka_group import PROTOCOLS
from audit.clients.kafka_producer import connection
from audit.clients.rows import Table
from audit.record import Consumed, Round

_ROBOTS = 8
_ROWS_OF_A_WRITE = 200


class Rounds:
    """Members sleep through each round's changes, and then must catch up across them."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._table = Table(f"{context.setup.namespace}.remade", 1, followed=True)
        self._admin = Admin(context, self._table, judged=False)
        self._draw = context.draws(self._table.name)
        self._numbers = itertools.count()
        self._got: dict[str, set[int]] = {protocol: set() for protocol in PROTOCOLS}
        self._asleep = threading.Event()
        self._done = threading.Event()

    def run(self) -> None:
        self._admin.create()
        members = [self._context.spawn(self._be_member, protocol) for protocol in PROTOCOLS]
        self._play_round()
        while self._context.writing():
            if self._draw.random() < 0.5:
                self._admin.drop(purge=True)
            else:
                self._drop_keeping_files()
            self._admin.create()
            self._play_round()
        self._done.set()
        join(members)

    def _drop_keeping_files(self) -> None:
        """Only an erasure that is under way may refuse that, and only until it is cancelled."""
        ended = self._call("GET", "erasures/e")["state"] == "erased"
        if not self._admin.drop_unless_refused():
            if ended:
                raise ValueError(f"{self._table.name} refused a drop after its erasure had ended")
            self._call("DELETE", "erasures/e")
            self._admin.drop(purge=False)

    def _play_round(self) -> None:
        robots, erased = self._write(), self._draw.randrange(_ROBOTS)
        self._await_members(set(robots))
        self._asleep.set()
        time.sleep(0.5)  # for the members to pause
        robots |= self._write()
        self._admin.set_buckets(2)
        robots |= self._write()
        self._call("PUT", "erasures/e", {"where": [f"robot=r{erased}"]})
        expired = self._await_expiry()
        self._asleep.clear()
        self._await_members({n for n, robot in robots.items() if robot != erased})
        self._context.recorder.add(Round(robots, erased, expired, list(PROTOCOLS)))

    def _await_expiry(self) -> bool:
        while self._context.writing(after=1):
            if self._call("GET", "erasures/e")["state"] in ("deleting", "erased"):
                return True
        return False

    def _await_members(self, numbers: set[int]) -> None:
        deadline = time.monotonic() + GIVE_UP
        while any(numbers - got for got in self._got.values()) and time.monotonic() < deadline:
            time.sleep(0.1)

    def _write(self) -> dict[int, int]:
        robots = {n: n % _ROBOTS for n in itertools.islice(self._numbers, _ROWS_OF_A_WRITE)}
        rows = json.dumps([{"robot": f"r{robot}", "n": n} for n, robot in robots.items()])
        self._call("POST", "writes", rows.encode(), {"Idempotency-Key": f"w:{min(robots)}"})
        return robots

    def _call(
        self, method: str, path: str, body: Any = None, headers: dict[str, str] | None = None
    ) -> Any:
        """Waits for a paused node, since a call left there would reach the name's next table."""
        nodes = self._context.nodes_in_turn(self._draw)
        urls = (f"{node.url}/api/tables/{self._table.name}/{path}" for node in nodes)
        replies = (self._context.http.call(method, x, body, headers, PAST_ANY_PAUSE) for x in urls)
        reply = next(each for each in replies if each.final)
        if reply.status >= 300:
            raise ValueError(f"{method} {path}: {reply}")
        return reply.json()

    def _be_member(self, protocol: str) -> None:
        own = {
            "group.id": f"{self._table.name}-{protocol}",
            "client.id": protocol,
            "auto.offset.reset": "earliest",
            "max.partition.fetch.bytes": 1000,
            "retry.backoff.ms": 1000,
        }
        settings = connection(self._context, "read") | PROTOCOLS[protocol] | own
        with closing(kafka.Consumer(settings)) as consumer:
            consumer.subscribe([self._table.name])
            paused: set[Any] = set()
            while not self._done.is_set():
                wanted = paused | set(consumer.assignment()) if self._asleep.is_set() else set()
                consumer.pause(list(wanted - paused))
                consumer.resume(list(paused - wanted))
                paused = wanted
                polled: list[Any] = consumer.consume(1000, 0.1)
                if numbers := [json.loads(x.value())["n"] for x in polled if not x.error()]:
                    self._context.recorder.add(Consumed(protocol, numbers))
                    self._got[protocol].update(numbers)

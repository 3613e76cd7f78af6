"""A group of librdkafka's consumers, whose members commit what they read, and come and go."""

import base64
import json
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any

import confluent_kafka as kafka

from audit.checks.facts import grouped
from audit.clients.context import GIVE_UP, Context, join
from audit.clients.follower import extents
from audit.clients.kafka_producer import connection
from audit.clients.rows import Table, digest
from audit.record import Following, Note, OffsetCommit, OffsetFetch, Page, Row

_CLASSIC = {"heartbeat.interval.ms": 1000, "session.timeout.ms": 20_000}
PROTOCOLS: dict[str, dict[str, Any]] = {
    "eager": {**_CLASSIC, "partition.assignment.strategy": "roundrobin"},
    "cooperative": {**_CLASSIC, "partition.assignment.strategy": "cooperative-sticky"},
    "consumer": {"group.protocol": "consumer"},
}
Place = tuple[str, int]
"""A table and a bucket."""


class Group:
    def __init__(
        self, context: Context, tables: list[Table], protocol: str, stop: threading.Event
    ) -> None:
        self._context = context
        self._add = context.recorder.add
        self._tables = tables
        self._stop = stop
        self._done = threading.Event()
        self._name = f"{protocol} group"
        own = {
            "group.id": f"{context.setup.namespace}-{protocol}",
            "enable.auto.commit": False,
            "auto.offset.reset": "earliest",
            "max.poll.interval.ms": 30_000,
            "retry.backoff.ms": 1000,
            "check.crcs": True,
        }
        self._settings = connection(context, "read") | PROTOCOLS[protocol] | own

    def run(self) -> None:
        """Once it is stopped, it goes on until it has committed the tables' ends."""
        for table in self._tables:
            self._add(Following(table.name, self._name))
        members = [self._context.spawn(self._be_member, self._done.is_set) for _ in range(2)]
        members.append(self._context.spawn(self._come_and_go))
        with closing(kafka.Consumer(self._settings)) as onlooker:
            first = [(table.name, n) for table in self._tables for n in range(table.buckets)]
            while not self._stop.wait(0.5):
                self._fetch_offsets(onlooker, first)
            ends = {
                (table.name, bucket): offsets.stop
                for table in self._tables
                for bucket, offsets in enumerate(extents(self._context, table))
                if offsets
            }
            deadline = time.monotonic() + GIVE_UP
            while self._fetch_offsets(onlooker, list(ends)) != ends and time.monotonic() < deadline:
                time.sleep(0.5)
        self._done.set()
        join(members)

    def _come_and_go(self) -> None:
        draw, leaving = self._context.draws(self._name), 0.0

        def leaves() -> bool:
            return self._done.is_set() or time.monotonic() > leaving

        while not self._stop.wait(draw.uniform(2, 20)):
            leaving = time.monotonic() + draw.uniform(5, 20)
            self._be_member(leaves)

    def _be_member(self, leaves: Callable[[], bool]) -> None:
        positions: dict[Place, int] = {}
        assigned: dict[Place, float] = {}

        def on_assign(_: object, partitions: list[Any]) -> None:
            for each in partitions:
                positions.pop((each.topic, each.partition), None)
                assigned[each.topic, each.partition] = time.monotonic()

        with closing(kafka.Consumer(self._settings)) as consumer:
            consumer.subscribe([table.name for table in self._tables], on_assign=on_assign)
            while not leaves():
                polled: list[Any] = consumer.consume(1000, 0.3)
                for error in (each.error() for each in polled if each.error()):
                    self._add(Note(f"{self._name}: {error}"))
                records = [each for each in polled if not each.error()]
                pages = grouped(records, lambda x: (x.topic(), x.partition()))
                for (table, bucket), page in pages.items():
                    rows, since = [_row(x) for x in page], assigned.pop((table, bucket), None)
                    start = positions.get((table, bucket))
                    self._add(Page(table, self._name, bucket, rows, time.monotonic(), start, since))
                    positions[table, bucket] = page[-1].offset() + 1
                self._commit(consumer, positions)

    def _commit(self, consumer: Any, positions: dict[Place, int]) -> None:
        own = {(each.topic, each.partition) for each in consumer.assignment()} & positions.keys()
        sent, answered = time.monotonic(), {}
        if own:
            offsets = [kafka.TopicPartition(*place, positions[place]) for place in own]
            with suppress(kafka.KafkaException):
                done = consumer.commit(offsets=offsets, asynchronous=False)
                answered = {(x.topic, x.partition): time.monotonic() for x in done if not x.error}
        for table, bucket in own:
            offset, when = positions[table, bucket], answered.get((table, bucket))
            self._add(OffsetCommit(table, self._name, bucket, offset, sent, when))

    def _fetch_offsets(self, onlooker: Any, places: list[Place]) -> dict[Place, int | None]:
        sent, found = time.monotonic(), {}
        with suppress(kafka.KafkaException):
            answers = onlooker.committed([kafka.TopicPartition(*place) for place in places], 10)
            sound = (each for each in answers if not each.error)
            found = {(x.topic, x.partition): x.offset if x.offset >= 0 else None for x in sound}
        for (table, bucket), offset in found.items():
            self._add(OffsetFetch(table, self._name, bucket, offset, sent, time.monotonic()))
        return found


def _row(record: Any) -> Row:
    values = json.loads(record.value())
    values["frame"] = base64.b64decode(values["frame"])
    return Row(values["tag"], values["n"], digest(values), record.partition(), record.offset())

"""An idempotent producer of librdkafka's, with the settings that docs/kafka.md advises."""

import itertools
import time
from functools import partial
from typing import Any

import confluent_kafka as kafka

from audit.clients.context import GIVE_UP, Context
from audit.clients.rows import Table, as_json, digest, draw_robots, make_values
from audit.record import Produced, Reported


def connection(context: Context, scope: str) -> dict[str, Any]:
    target = context.target
    settings = {
        "bootstrap.servers": target.kafka,
        "socket.timeout.ms": 5000,
        "api.version.request.timeout.ms": 3000,
        "socket.connection.setup.timeout.ms": 3000,
        "topic.metadata.refresh.interval.ms": 5000,
        "reconnect.backoff.max.ms": 1000,
        "enable.metrics.push": False,
        "log_level": 2,
    }
    if target.tls_ca:
        settings |= {"security.protocol": "ssl", "ssl.ca.location": target.tls_ca}
    if token := target.token(scope):
        settings["security.protocol"] = "sasl_ssl" if target.tls_ca else "sasl_plaintext"
        settings |= {"sasl.mechanism": "PLAIN", "sasl.username": "token", "sasl.password": token}
    return settings


def produce(context: Context, table: Table, name: str) -> None:
    draw = context.draws(f"{table.name}/{name}")
    codec = draw.choice(["none", "gzip", "snappy", "lz4", "zstd"])
    own = {"enable.idempotence": True, "compression.type": codec}
    producer = kafka.Producer(connection(context, "write") | own)
    numbers = itertools.count()

    def report(tag: str, error: Any, record: Any) -> None:
        where = record.partition(), record.offset()
        context.recorder.add(Reported(tag, time.monotonic(), *where, str(error or "")))

    while context.writing(after=draw.uniform(0, 0.3)):
        for robot in draw_robots(draw):
            tag = f"{name}/{next(numbers)}"
            (row,) = make_values(draw, tag, [robot])
            context.recorder.add(Produced(table.name, tag, name, digest(row), time.monotonic()))
            producer.produce(table.name, as_json(row), robot, on_delivery=partial(report, tag))
        producer.poll(0)
    producer.flush(GIVE_UP)

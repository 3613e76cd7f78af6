"""Sends one table, in bursts, more than its owner can take."""

import itertools
import threading
import time

from audit.clients.context import Context, join
from audit.clients.flight_writer import FlightWriter
from audit.clients.http_writer import ARROW, HttpWriter
from audit.clients.rows import Table
from audit.record import Flood

_BURST_SECONDS = 15
_HTTP_WRITERS, _HTTP_FRAME_BYTES = 48, 4 << 20
_FLIGHT_WRITERS, _FLIGHT_FRAME_BYTES = 4, 1 << 20


def flood_now_and_then(context: Context, table: Table) -> None:
    """After a burst, every write that it began is sent again until it is acknowledged."""
    draw = context.draws(f"{table.name}/bursts")
    for turn in itertools.count():
        if not context.writing(after=draw.uniform(15, 30)):
            return
        over, began = threading.Event(), time.monotonic()
        burst = context.until(over)
        writers = [
            context.spawn(_post, burst, table, f"http-{turn}-{index}")
            for index in range(_HTTP_WRITERS)
        ]
        for index in range(_FLIGHT_WRITERS):
            writer = FlightWriter(burst, table, f"flight-{turn}-{index}", _FLIGHT_FRAME_BYTES)
            writers.append(context.spawn(writer.run))
        time.sleep(_BURST_SECONDS)
        over.set()
        join(writers)
        context.recorder.add(Flood(table.name, began, time.monotonic()))


def _post(context: Context, table: Table, name: str) -> None:
    writer = HttpWriter(context, table, name, _HTTP_FRAME_BYTES)
    while context.writing():
        writer.submit(writer.batch(), ARROW)

"""Which clients use which tables. Each group has a process, so that none slows another's clock."""

import multiprocessing
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from multiprocessing.process import BaseProcess
from pathlib import Path
from secrets import token_hex

from audit.clients.admin import Admin
from audit.clients.context import Context, Setup, join
from audit.clients.flight_writer import FlightWriter
from audit.clients.http_writer import HttpWriter
from audit.clients.importer import import_again_and_again
from audit.clients.reader import Reader
from audit.clients.rows import Table
from audit.cluster.target import Target
from audit.record import Crash, Recorder

_PROCESSES = multiprocessing.get_context("spawn")
_PAST_THE_VISIBILITY_LIMIT = 11


def _tables(namespace: str) -> tuple[Table, Table, Table]:
    """One that is spread and takes imports, one whose schema changes, one that is dropped."""
    names = [("wide", 32), ("changing", 4), ("dropped", 3)]
    wide, changing, dropped = (Table(f"{namespace}.{name}", count) for name, count in names)
    return wide, changing, dropped


def _http_writers(context: Context) -> None:
    wide, changing, dropped = _tables(context.setup.namespace)
    writers = [
        context.spawn(HttpWriter(context, table, f"http-{index}").run, table != dropped)
        for table, count in [(wide, 10), (changing, 8), (dropped, 4)]
        for index in range(count)
    ]
    join(writers)


def _flight_writers(context: Context) -> None:
    wide, changing, _ = _tables(context.setup.namespace)
    streams = [(wide, 40), (wide, 40), (wide, 2000), (changing, 40), (changing, 40)]
    writers = [
        FlightWriter(context, table, f"flight-{index}", frame_bytes)
        for index, (table, frame_bytes) in enumerate(streams)
    ]
    join([context.spawn(writer.run) for writer in writers])


def _admins_and_importers(context: Context) -> None:
    wide, changing, dropped = _tables(context.setup.namespace)
    history = f"{context.setup.namespace}.history"
    threads = [
        context.spawn(Admin(context, changing).alter_now_and_then),
        context.spawn(Admin(context, dropped).drop_and_create_now_and_then),
        context.spawn(import_again_and_again, context, wide.name, False),
        context.spawn(import_again_and_again, context, history, True),
    ]
    join(threads)


def _reader(context: Context, table: str) -> None:
    Reader(context, table, context.setup.stop_reading.wait).run()


def _main(setup: Setup, group: Callable[..., None], *arguments: object) -> None:
    context = Context(setup)
    context.spawn(group, context, *arguments).join()
    context.recorder.stop()
    os._exit(0)  # Abandoned streams and raced writes may still be waiting in native code.


@contextmanager
def workload(target: Target, seed: int, record: Path) -> Iterator[None]:
    """Clients work during the block. After it they finish, and readers take a last look."""
    namespace = f"audit_{token_hex(4)}"
    setup = Setup(target, namespace, seed, record, _PROCESSES.Event(), _PROCESSES.Event())
    context = Context(setup)
    for table in _tables(namespace):
        Admin(context, table).create()
    groups = [_http_writers, _flight_writers, _admins_and_importers]
    writers = [_PROCESSES.Process(target=_main, args=[setup, group]) for group in groups]
    readers = [
        _PROCESSES.Process(target=_main, args=[setup, _reader, table.name])
        for table in _tables(namespace)
    ]
    for process in readers + writers:
        process.start()
    try:
        yield
        setup.stop_writing.set()
        for process in writers:
            _await(process, context.recorder)
        time.sleep(_PAST_THE_VISIBILITY_LIMIT)
        setup.stop_reading.set()
        for process in readers:
            _await(process, context.recorder)
    finally:
        for process in readers + writers:
            process.kill()


def _await(process: BaseProcess, recorder: Recorder) -> None:
    process.join(300)
    if process.exitcode != 0:
        recorder.add(Crash("a client process", f"ended with {process.exitcode}"))

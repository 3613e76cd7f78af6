"""Which clients use which tables. Each group has a process, so that none slows another's clock."""

import multiprocessing
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from multiprocessing.process import BaseProcess
from pathlib import Path
from secrets import token_hex

from audit.clients.admin import Admin
from audit.clients.context import GIVE_UP, Context, Setup, join
from audit.clients.damager import Damager
from audit.clients.dated_writer import DatedWriter
from audit.clients.doubler import Doubler
from audit.clients.engine import Engine
from audit.clients.eraser import Eraser
from audit.clients.flight_writer import FlightWriter
from audit.clients.flood import flood_now_and_then
from audit.clients.follower import Follower
from audit.clients.http_writer import HttpWriter
from audit.clients.importer import import_again_and_again
from audit.clients.kafka_group import PROTOCOLS, Group
from audit.clients.kafka_producer import produce
from audit.clients.keeper import drop_and_keep_now_and_then
from audit.clients.latest_reader import read_latest_rows
from audit.clients.own_clients import LANGUAGES, OwnClient
from audit.clients.reader import Reader
from audit.clients.renamer import Renamer
from audit.clients.reshaper import Reshaper
from audit.clients.revoker import CLAIMS, Revoker
from audit.clients.rounds import Rounds
from audit.clients.rows import Table
from audit.cluster.target import Target
from audit.record import Crash, Recorder, Run

_PROCESSES = multiprocessing.get_context("spawn")
_PAST_THE_VISIBILITY_LIMIT = 11
_TABLES_OF_OWN_CLIENTS = 3


def _tables(namespace: str) -> tuple[Table, Table, Table]:
    """One that is spread and takes imports, one whose schema changes, one that is dropped."""
    wide, changing = Table(f"{namespace}.wide", 32), Table(f"{namespace}.changing", 4)
    return wide, changing, Table(f"{namespace}.dropped", 3, dropped=True)


def _engine_tables(namespace: str) -> tuple[Table, Table]:
    """One that is partitioned, and one that an engine commits to."""
    return Table(f"{namespace}.partitioned", 8, partitioned=True), Table(f"{namespace}.edited", 2)


def _upkeep_tables(namespace: str) -> tuple[Table, Table]:
    """One with retention, and one with delete files."""
    return Table(f"{namespace}.aging", 4, retention=True), Table(f"{namespace}.masked", 2)


def _changes_tables(namespace: str) -> tuple[Table, Table, Table]:
    """One that is changed at random, one that is dropped but not purged, one that is damaged."""
    reshaped = Table(f"{namespace}.reshaped", 16, reshaped=True)
    return reshaped, Table(f"{namespace}.kept", 16, dropped=True), Table(f"{namespace}.damaged", 4)


def _feed_tables(namespace: str) -> list[Table]:
    """One for Firth's own writers and one for Kafka's. A doubling spreads each."""
    followed = Table(f"{namespace}.followed", 8, partitioned=True, doublings=1, followed=True)
    return [followed, Table(f"{namespace}.produced", 8, doublings=1, followed=True, produced=True)]


def _crowd(namespace: str) -> list[Table]:
    """The spread tables give every node many. The small ones are then flushed least often."""
    buckets = [16] * 18 + [2] * 8
    return [Table(f"{namespace}.quiet_{index}", count) for index, count in enumerate(buckets)]


def _flooded(namespace: str) -> Table:
    return Table(f"{namespace}.flooded", 2)


def _doubled(namespace: str) -> Table:
    return Table(f"{namespace}.doubled", 1, doublings=6)


def _doubled_writers(context: Context) -> None:
    doubled = _doubled(context.setup.namespace)
    writers = [OwnClient(context, doubled, language).run for language in LANGUAGES]
    writers += [HttpWriter(context, doubled, f"http-{index}").run for index in range(3)]
    writers.append(FlightWriter(context, doubled, "flight-0", 40).run)
    join([context.spawn(writer) for writer in writers])


def _http_writers(context: Context) -> None:
    wide, changing, dropped = _tables(context.setup.namespace)
    writers = [
        context.spawn(HttpWriter(context, table, f"http-{index}").run)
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


def _own_clients(context: Context) -> None:
    wide, changing, _ = _tables(context.setup.namespace)
    clients = [OwnClient(context, table, x) for table in (wide, changing) for x in LANGUAGES]
    join([context.spawn(client.run) for client in clients])


def _admins_and_importers(context: Context) -> None:
    wide, changing, dropped = _tables(context.setup.namespace)
    history = f"{context.setup.namespace}.history"
    threads = [
        context.spawn(Admin(context, changing).alter_now_and_then),
        context.spawn(Admin(context, changing).tag_now_and_then),
        context.spawn(Admin(context, dropped).drop_and_create_now_and_then),
        context.spawn(import_again_and_again, context, wide.name, False, False),
        context.spawn(import_again_and_again, context, history, True, False),
    ]
    join(threads)


def _engine_and_its_writers(context: Context) -> None:
    partitioned, edited = _engine_tables(context.setup.namespace)
    engine = Engine(context, edited)
    threads = [
        context.spawn(HttpWriter(context, partitioned, "http-0").run),
        context.spawn(FlightWriter(context, partitioned, "flight-0", 40).run),
        context.spawn(engine.stream_in_spells),
        context.spawn(engine.run),
    ]
    join(threads)


def _upkeep_writers(context: Context) -> None:
    aging, masked = _upkeep_tables(context.setup.namespace)
    threads = [
        context.spawn(DatedWriter(context, aging).run),
        context.spawn(HttpWriter(context, masked, "http-0").run),
        context.spawn(Engine(context, masked).delete_by_position),
    ]
    join(threads)


def _changes_and_their_writers(context: Context) -> None:
    reshaped, kept, damaged = _changes_tables(context.setup.namespace)
    work = [HttpWriter(context, x, f"http-{n}").run for x in (kept, damaged) for n in range(3)]
    work += [Reshaper(context, reshaped).run, Damager(context, damaged).run]
    join([*map(context.spawn, work), context.spawn(drop_and_keep_now_and_then, context, kept)])


def _feed_writers(context: Context) -> None:
    followed, produced = _feed_tables(context.setup.namespace)
    work = [HttpWriter(context, followed, f"http-{index}").run for index in range(2)]
    threads = [context.spawn(produce, context, produced, f"kafka-{index}") for index in range(3)]
    join([*threads, *map(context.spawn, work)])


def _roll_tables(namespace: str) -> tuple[Table, Table]:
    """One for gateways and imports, and one for Kafka's clients."""
    produced = Table(f"{namespace}.produced", 16, followed=True, produced=True)
    return Table(f"{namespace}.wide", 16), produced


def _roll_writers(context: Context) -> None:
    wide, produced = _roll_tables(context.setup.namespace)
    work = [HttpWriter(context, wide, f"http-{index}").run for index in range(3)]
    work += [FlightWriter(context, wide, "flight-0", 40).run]
    work += [OwnClient(context, wide, language).run for language in LANGUAGES]
    work += [partial(produce, context, produced, f"kafka-{index}") for index in range(2)]
    importer = context.spawn(import_again_and_again, context, wide.name, False, False)
    join([importer, *map(context.spawn, work)])


def _roll_consumers(context: Context) -> None:
    (_, produced), stop = _roll_tables(context.setup.namespace), threading.Event()
    _read_until_stopped(context, stop, [Group(context, [produced], x, stop).run for x in PROTOCOLS])


def _cell_tables(namespace: str) -> list[Table]:
    """For gateways and erasures, for gateways and tokens, for imports, and one to be moved."""
    return [
        Table(f"{namespace}.visited", 16, followed=True, gateways=True, rest=0.5),
        Table(f"{namespace}.guarded", 32, gateways=True, rest=0.5),
        Table(f"{namespace}.wide", 16, doublings=1, rest=0.1),
        Table(f"{namespace}.moved", 8, rest=0.1),
    ]


def _cell_writers(context: Context) -> None:
    tables = _cell_tables(context.setup.namespace)
    own = tables[:_TABLES_OF_OWN_CLIENTS]
    work = [HttpWriter(context, x, f"http-{n}").run for x in tables for n in range(2)]
    work += [OwnClient(context, x, each).run for x in own for each in LANGUAGES]
    work += [FlightWriter(context, x, "flight-0", 40).run for x in tables[1:]]
    join(list(map(context.spawn, work)))


def _cell_operators(context: Context) -> None:
    visited, guarded, wide, moved = _cell_tables(context.setup.namespace)
    work = [Revoker(context, guarded, kind).run for kind in CLAIMS]
    work.append(Admin(context, moved).spread_now_and_then)
    work += [partial(read_latest_rows, context, table) for table in (visited, guarded)]
    work.append(partial(import_again_and_again, context, wide.name, False, False))
    join(list(map(context.spawn, work)))


def _eraser(context: Context) -> None:
    """Its searches of the store would hold up the other reads in its process."""
    Eraser(context, _cell_tables(context.setup.namespace)[0]).run()


def _renamer(context: Context) -> None:
    Renamer(context).run()


def _rounds(context: Context) -> None:
    Rounds(context).run()


def _followers(context: Context) -> None:
    tables, stop = _feed_tables(context.setup.namespace), threading.Event()
    work = [Follower(context, x, stop, lags).run for x in tables for lags in (False, True)]
    _read_until_stopped(context, stop, work)


def _consumer_groups(context: Context) -> None:
    tables, stop = _feed_tables(context.setup.namespace), threading.Event()
    _read_until_stopped(context, stop, [Group(context, tables, x, stop).run for x in PROTOCOLS])


def _partitioned_importers(context: Context) -> None:
    partitioned, _ = _engine_tables(context.setup.namespace)
    targets = [(partitioned.name, False), (f"{context.setup.namespace}.by_n", True)]
    join([context.spawn(import_again_and_again, context, *each, True) for each in targets])


def _crowd_writers(context: Context) -> None:
    writers = [HttpWriter(context, table, "http-0") for table in _crowd(context.setup.namespace)]
    join([context.spawn(writer.run) for writer in writers])


def _flooders(context: Context) -> None:
    flood_now_and_then(context, _flooded(context.setup.namespace))


def _streams_in_the_flood(context: Context) -> None:
    """Small writes come fast enough for a repeat to fall between a refusal and a new write."""
    flooded = _flooded(context.setup.namespace)
    streams = [OwnClient(context, flooded, language).run for language in LANGUAGES]
    streams += [FlightWriter(context, flooded, f"flight-{index}", 40).run for index in range(2)]
    join([context.spawn(stream) for stream in streams])


def _readers(context: Context, tables: list[Table]) -> None:
    """A scan of the flooded table would not fit in memory."""
    stop, flooded = threading.Event(), _flooded(context.setup.namespace)
    work = [
        partial(Reader(context, x.name, stop.wait, x.reshaped).run, x != flooded) for x in tables
    ]
    _read_until_stopped(context, stop, work)


def _read_until_stopped(
    context: Context, stop: threading.Event, work: Iterable[Callable[[], None]]
) -> None:
    # Each look at a flag of several processes takes their one lock, so a busy one would stall all.
    readers = [context.spawn(each) for each in work]
    context.setup.stop_reading.wait()
    stop.set()
    join(readers)


def _main(setup: Setup, group: Callable[..., None], *arguments: object) -> None:
    context = Context(setup)
    context.spawn(group, context, *arguments).join()
    context.recorder.stop()
    os._exit(0)  # Abandoned streams and raced writes may still be waiting in native code.


@contextmanager
def workload(target: Target, run: Run, record: Path) -> Iterator[Callable[[], None]]:
    """Clients work during the block. After it they finish, and readers take a last look.

    The block is given a function to call just before each fault.
    """
    namespace = f"audit_{token_hex(4)}"
    flags = _PROCESSES.Event(), _PROCESSES.Event()
    setup = Setup(target, namespace, run.seed, run.grace, record, *flags, _PROCESSES.Semaphore(0))
    context = Context(setup)
    groups = [_http_writers, _flight_writers, _admins_and_importers, _engine_and_its_writers]
    groups += [_own_clients, _doubled_writers]
    shelves = [[table] for table in _tables(namespace) + _engine_tables(namespace)]
    shelves.append([_doubled(namespace)])
    if run.crowd:
        groups.append(_crowd_writers)
        shelves += [_crowd(namespace)[half::2] for half in range(2)]
    if run.upkeep:
        groups += [_upkeep_writers, _partitioned_importers]
        shelves.append(list(_upkeep_tables(namespace)))
    if run.changes:
        groups.append(_changes_and_their_writers)
        shelves += [[table] for table in _changes_tables(namespace)]
    if run.flood:
        groups += [_flooders, _streams_in_the_flood]
        shelves.append([_flooded(namespace)])
    programs = len(LANGUAGES) * (_TABLES_OF_OWN_CLIENTS + run.flood)
    doubled = [_doubled(namespace)]
    if run.only_feeds:
        groups, shelves, programs, doubled = [], [], 0, []
    if run.roll:
        groups, programs, doubled = [_roll_writers], len(LANGUAGES), []
        shelves = [[table] for table in _roll_tables(namespace)]
    if run.cells:
        groups = [_cell_writers, _cell_operators, _eraser, _renamer]
        programs = len(LANGUAGES) * _TABLES_OF_OWN_CLIENTS
        shelves = [[table] for table in _cell_tables(namespace)]
        doubled = [table for table in _cell_tables(namespace) if table.doublings]
    feeds = _feed_tables(namespace) if run.feeds else []
    groups += [_feed_writers, _rounds] if feeds else []
    shelves += [[table] for table in feeds]
    for shelf in shelves:
        for table in shelf:
            Admin(context, table).create()
    writers = [_PROCESSES.Process(target=_main, args=[setup, group]) for group in groups]
    readers = [_PROCESSES.Process(target=_main, args=[setup, _readers, x]) for x in shelves]
    for group in [_followers, _consumer_groups] if feeds else [_roll_consumers] * run.roll:
        readers.append(_PROCESSES.Process(target=_main, args=[setup, group]))
    for process in readers + writers:
        process.start()
    try:
        # A client cannot be made while every node is down, so no fault may come sooner.
        for _ in range(programs):
            if not setup.programs_started.acquire(timeout=GIVE_UP):
                raise TimeoutError("One of Firth's clients did not start")
        doublers = [Doubler(context, table) for table in feeds + doubled]

        def prelude() -> None:
            for doubler in doublers:
                doubler.begin_if_due()

        yield prelude
        for doubler in doublers:
            doubler.finish()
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

"""Reads a table's latest rows with PyIceberg, through any node."""

import time

from pyiceberg.exceptions import NoSuchTableError, RESTError

from audit.clients.context import Context
from audit.clients.rows import Table, read_rows
from audit.clients.versions import patiently
from audit.record import Latest, Unreadable


def read_latest_rows(context: Context, table: Table) -> None:
    draw, seen = context.draws(f"{table.name}/latest"), False
    while context.writing(after=1):
        sent = time.monotonic()
        try:
            catalog = context.catalog(draw.choice(context.target.nodes))
            latest = catalog.load_table(f"{table.name}__latest")
        except NoSuchTableError:
            if seen:
                raise
            continue
        except (OSError, RESTError):
            continue
        answered, seen = time.monotonic(), True
        snapshot = latest.current_snapshot()
        if source := snapshot and snapshot.summary and snapshot.summary["firth.source-snapshot-id"]:
            try:
                rows = read_rows(patiently(lambda each: each.scan().to_arrow(), latest))
                context.recorder.add(Latest(table.name, sent, answered, int(source), rows))
            except FileNotFoundError as error:
                uuid = str(latest.metadata.table_uuid)
                context.recorder.add(Unreadable(uuid, 0, sent, time.monotonic(), str(error)))

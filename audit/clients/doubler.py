"""Doubles a table's buckets just before faults, so that they strike in the middle."""

import threading
import time

from audit.clients.admin import Admin
from audit.clients.context import Context
from audit.clients.rows import Table

_APART_SECONDS = 55
"""A full run has about as many such spans as the table has doublings."""
_DOUBLING_SECONDS = 1.5


class Doubler:
    def __init__(self, context: Context, table: Table) -> None:
        self._context = context
        self._admin = Admin(context, table)
        self._draw = context.draws(f"{table.name}/doublings")
        self._counts = list(table.bucket_counts[1:])
        self._due = time.monotonic()
        self._doubling: threading.Thread | None = None

    def begin_if_due(self) -> None:
        """Returns at a random point of the doubling, if it began one."""
        due = time.monotonic() > self._due
        if due and self._counts and not (self._doubling and self._doubling.is_alive()):
            self._due = time.monotonic() + _APART_SECONDS
            self._doubling = self._context.spawn(self._admin.set_buckets, self._counts.pop(0))
            time.sleep(self._draw.uniform(0, _DOUBLING_SECONDS))

    def finish(self) -> None:
        if self._doubling:
            self._doubling.join()

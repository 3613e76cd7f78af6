"""Follows every bucket of a table over HTTP, through any node."""

import itertools
import threading
import time

import pyarrow as pa

from audit.clients.context import GIVE_UP, Context, join
from audit.clients.http import Reply
from audit.clients.rows import Table, read_rows
from audit.record import Following, Page

_ARROW = {"Accept": "application/vnd.apache.arrow.stream"}
_LAG_SECONDS = 40


def _get(context: Context, path: str, headers: dict[str, str] | None = None) -> Reply:
    nodes = context.nodes_in_turn(context.draws(f"{path}/{time.monotonic()}"))
    replies = (context.http.call("GET", f"{x.url}/api/tables/{path}", None, headers) for x in nodes)
    reply = next(each for each in replies if each.final)
    if reply.status != 200:
        raise RuntimeError(f"{path} got {reply}")
    return reply


def extents(context: Context, table: Table) -> list[range]:
    """The offsets that each bucket has now."""
    buckets = _get(context, f"{table.name}/offsets").json()["buckets"]
    return [range(each["start"], each["offset"]) for each in buckets]


class Follower:
    """One that `lags` sleeps for so long that its rows have been committed and compacted."""

    def __init__(self, context: Context, table: Table, stop: threading.Event, lags: bool) -> None:
        self._context = context
        self._table = table
        self._stop = stop
        self._lags = lags
        self._name = "lagging follower" if lags else "follower"
        self._ends: list[int] = []

    def run(self) -> None:
        """Once it is stopped, it reads to the table's end."""
        self._context.recorder.add(Following(self._table.name, self._name))
        threads: list[threading.Thread] = []
        while not self._ends:
            last = self._stop.wait(2 if threads else 0)
            buckets = extents(self._context, self._table)
            for bucket, offsets in itertools.islice(enumerate(buckets), len(threads), None):
                threads.append(self._context.spawn(self._follow, bucket, offsets.start))
            if last:
                self._ends = [offsets.stop for offsets in buckets]
        join(threads)

    def _follow(self, bucket: int, offset: int) -> None:
        draw = self._context.draws(f"{self._table.name}/{self._name}/{bucket}")
        while not self._ends:
            count = self._read(bucket, offset, draw.choice([1, 1 << 10, 1 << 20]))
            offset += count
            if self._lags and count < 2 and draw.random() < 0.3:
                self._stop.wait(draw.uniform(0, _LAG_SECONDS))
        deadline = time.monotonic() + GIVE_UP
        while offset < self._ends[bucket] and time.monotonic() < deadline:
            offset += self._read(bucket, offset, 1 << 20)

    def _read(self, bucket: int, offset: int, most: int) -> int:
        query = f"offset={offset}&wait_ms=1000&max_bytes={most}"
        reply = _get(self._context, f"{self._table.name}/buckets/{bucket}/rows?{query}", _ARROW)
        if rows := read_rows(pa.ipc.open_stream(reply.body).read_all()):
            page = Page(self._table.name, self._name, bucket, rows, reply.answered, offset)
            self._context.recorder.add(page)
        return len(rows)

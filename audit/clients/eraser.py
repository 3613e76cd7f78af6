"""Erases robots that have stopped sending, and then searches for what is left of them."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs

from audit.clients.admin import Admin
from audit.clients.context import Context, join
from audit.clients.http import Reply
from audit.clients.rows import VISIT_SECONDS, Table, visitor
from audit.clients.versions import patiently
from audit.record import Erasing, Erasure, Note

_NOT_KEPT = 410


class Eraser:
    def __init__(self, context: Context, table: Table) -> None:
        self._context = context
        self._table = table
        self._draw = context.draws(f"{table.name}/eraser")
        self._store = context.target.store.filesystem()
        self._folder = Admin(context, table).metadata()["location"].removeprefix("s3://")

    def run(self) -> None:
        """An erasure takes a minute or more, so they overlap."""
        erasures = []
        while self._context.writing(after=self._draw.uniform(1.5, 4) * VISIT_SECONDS):
            robot = visitor(time.monotonic() - VISIT_SECONDS)
            erasures.append(self._context.spawn(self._erase, robot))
        join(erasures)

    def _erase(self, robot: str) -> None:
        record, path = self._context.recorder.add, f"erasures/e{int(time.monotonic())}"
        if any(self._in_files(robot, self._folder)):
            record(Note("robots found on the store before their erasure"))
        record(Erasure(self._table.name, robot, time.monotonic()))
        reply = self._call("PUT", path, {"where": [f"robot={robot}"]})
        while (state := reply.json()["state"]) != "erased":
            record(Erasing(robot, state, reply.answered))
            if not self._context.writing(after=1):
                return
            reply = self._call("GET", path)
        logs = self._folder.rpartition("/tables/")[0] + "/logs"
        traces = *self._in_files(robot, self._folder, logs), *self._in_feed(robot)
        record(Erasing(robot, state, reply.answered, traces))

    def _in_files(self, robot: str, *folders: str) -> Iterator[str]:
        for folder in folders:
            listed = patiently(self._store.get_file_info, fs.FileSelector(folder, recursive=True))
            paths = [each.path for each in listed if each.is_file and each.size]
            with ThreadPoolExecutor(16) as pool:
                found = pool.map(partial(patiently, partial(self._holds, robot)), paths)
                yield from (path for path, holds in zip(paths, found, strict=True) if holds)

    def _holds(self, robot: str, path: str) -> bool:
        """Of compressed objects it opens only Parquet."""
        try:
            with self._store.open_input_file(path) as file:
                data = bytes(file.read())
        except OSError:
            if self._store.get_file_info(path).is_file:
                raise
            return False
        if path.endswith(".parquet"):
            rows = pq.ParquetFile(pa.BufferReader(data)).read(["robot"], use_threads=False)
            return robot in rows["robot"].to_pylist()
        return robot.encode() in data

    def _in_feed(self, robot: str) -> Iterator[str]:
        bucket = self._table.bucket_of(robot)
        ends = (self._call("GET", f"offsets?at={at}").json() for at in ("earliest", "latest"))
        offset, end = (each["buckets"][bucket]["offset"] for each in ends)
        while offset < end:
            reply = self._call("GET", f"buckets/{bucket}/rows?offset={offset}&wait_ms=1000")
            if reply.status == _NOT_KEPT:  # Another erasure has given the offset up.
                yield from self._in_feed(robot)
                return
            if robot.encode() in reply.body:
                yield f"bucket {bucket} from offset {offset}"
            offset = int(reply.headers["firth-next-offset"])

    def _call(self, method: str, path: str, body: Any = None) -> Reply:
        nodes = self._context.nodes_in_turn(self._draw)
        urls = (f"{node.url}/api/tables/{self._table.name}/{path}" for node in nodes)
        replies = (self._context.http.call(method, url, body, timeout=15) for url in urls)
        reply = next(each for each in replies if each.final)
        if reply.status not in (200, _NOT_KEPT):
            raise ValueError(f"{method} {path}: {reply}")
        return reply

"""Loads a table through every node, in each way that the catalog offers."""

import threading
import time
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from pyiceberg.exceptions import NoSuchTableError, RESTError
from pyiceberg.schema import Schema

from audit.clients.context import Context, join
from audit.clients.http import PAST_ANY_PAUSE, Reply
from audit.clients.rows import read_rows
from audit.clients.versions import Json, Versions
from audit.cluster.target import Node
from audit.definition import CHANGING
from audit.record import Cell, FailedLoad, Load, Note, Owner, Scan, Unreadable

_LISTING_SECONDS = 2


class Reader:
    def __init__(
        self, context: Context, table: str, stop: Callable[[float], bool], reshaped: bool = False
    ) -> None:
        self._context = context
        self._table = table
        self._reshaped = reshaped
        self._stop = stop
        self._versions = Versions(context)
        self._owed_a_last_load = set(context.target.nodes)
        self._lock = threading.Lock()
        self._cells: set[Cell] = set()
        self._latest: tuple[Json, float] | None = None

    def run(self, scans: bool = True) -> None:
        """Reads until `stop`, which waits for at most the seconds that it is given."""
        spawn = self._context.spawn
        polls = [spawn(self._poll, node) for node in self._context.target.nodes]
        others = [self._poll_thriftily, self._linger, self._watch_owners]
        if scans:
            others.append(self._scan_now_and_then)
        join([*polls, *map(spawn, others)])
        self._versions.finish()

    def _poll(self, node: Node) -> None:
        """Goes on until every node has had its last load, so that a paused one leaves no gap."""
        draw = self._context.draws(f"{self._table}/poll/{node.url}")
        while self._begin_load(node, after=draw.uniform(0, 0.2 * len(self._context.target.nodes))):
            last = self._stop(0)
            url = self._context.table_url(node, self._table)
            reply = self._context.http.call("GET", url, timeout=PAST_ANY_PAUSE)
            if reply.status == 404:
                absent = Load(self._table, node.url, reply.sent, reply.answered, None)
                self._context.recorder.add(absent)
            elif reply.final:
                body = reply.json()
                self._context.recorder.add(self._load(reply, body["metadata"]))
                self._versions.read(body["metadata"], reply.sent)
                self._versions.trace(body["metadata"])
                self._versions.compare_metadata_file(body, reply.sent)
                self._latest = body, reply.sent
            else:
                failed = FailedLoad(self._table, node.url, reply.sent, reply.status)
                self._context.recorder.add(failed)
            if last:
                self._owed_a_last_load.discard(node)

    def _begin_load(self, node: Node, after: float) -> bool:
        """A load that is on its way is owed too, and none begins once nothing is owed."""
        time.sleep(after)
        with self._lock:
            if not self._owed_a_last_load:
                return False
            self._owed_a_last_load.add(node)
            return True

    def _poll_thriftily(self) -> None:
        """Polls as docs/catalog.md advises. A 304 counts as a load of the version that it had."""
        draw = self._context.draws(f"{self._table}/thrifty")
        etag, load = "", None
        while not self._stop(draw.uniform(0, 1)):
            url = self._context.table_url(draw.choice(self._context.target.nodes), self._table)
            headers = {"If-None-Match": etag, "Prefer": "no-metadata-file"}
            reply = self._context.http.call("GET", url + "?snapshots=refs", None, headers)
            if reply.status == 200:
                metadata = reply.json()["metadata"]
                etag, load = reply.etag, replace(self._load(reply, metadata), thrifty=True)
                self._context.recorder.add(load)
                self._versions.read(metadata, reply.sent)
            elif reply.status == 304 and load:
                same = replace(load, node=reply.node, sent=reply.sent, answered=reply.answered)
                self._context.recorder.add(same)
                self._context.recorder.add(Note("not modified"))

    def _load(self, reply: Reply, metadata: Json) -> Load:
        uuid, current = metadata["table-uuid"], metadata.get("current-snapshot-id")
        snapshots = {each["snapshot-id"]: each for each in metadata.get("snapshots", [])}
        number = snapshots[current]["sequence-number"] if snapshots else 0
        times = reply.sent, reply.answered
        return Load(self._table, reply.node, *times, uuid, number, current, len(snapshots))

    def _linger(self) -> None:
        """Comes back to a load just before its grace ends, as a slow query would."""
        while not self._stop(1):
            if self._latest:
                load, listed = self._latest
                due = listed + self._context.setup.grace - _LISTING_SECONDS
                if not self._stop(max(0, due - time.monotonic())):
                    self._versions.look_again(load, listed)

    def _scan_now_and_then(self) -> None:
        """Reads the whole table as a user would. The scan after `stop` has to succeed."""
        draw = self._context.draws(f"{self._table}/scan")
        # A column's values can be read only until it is dropped.
        while not self._stop(draw.uniform(4, 8) if self._reshaped else draw.uniform(15, 45)):
            self.scan(draw.choice(self._context.target.nodes))
        next(node for node in self._context.nodes_in_turn(draw) if self.scan(node))

    def scan(self, node: Node) -> bool:
        listed = time.monotonic()
        try:
            table = self._context.catalog(node).load_table(self._table)
        except NoSuchTableError:
            return True
        except (OSError, RESTError):
            return False
        uuid, snapshot = str(table.metadata.table_uuid), table.current_snapshot()
        number = (snapshot and snapshot.sequence_number) or 0
        try:
            data = table.scan().to_arrow()
        except FileNotFoundError as error:
            failure = Unreadable(uuid, number, listed, time.monotonic(), str(error))
            self._context.recorder.add(failure)
            return False
        except OSError:
            return False
        rows = read_rows(data)
        self._record_cells(table.schema(), data)
        self._context.recorder.add(Scan(uuid, number, len(rows), sum(row.digest for row in rows)))
        return True

    def _record_cells(self, schema: Schema, data: Any) -> None:
        for field in (each for each in schema.fields if each.name in CHANGING):
            pairs = zip(data["tag"].to_pylist(), data[field.name].to_pylist(), strict=True)
            for cell in {Cell(tag, field.field_id, value) for tag, value in pairs} - self._cells:
                self._cells.add(cell)
                self._context.recorder.add(cell)

    def _watch_owners(self) -> None:
        draw = self._context.draws(f"{self._table}/owners")
        seen: set[Owner] = set()
        while not self._stop(1):
            url = f"{draw.choice(self._context.target.nodes).url}/api/tables/{self._table}/buckets"
            answer = self._context.http.call("GET", url).json()
            for bucket in answer.get("buckets", []):
                owner = Owner(answer["uuid"], bucket["bucket"], bucket["epoch"], bucket["node"])
                if owner not in seen:
                    seen.add(owner)
                    self._context.recorder.add(owner)

"""Creates tables, changes their schemas and buckets, and drops and creates them again."""

import itertools
import time
from collections.abc import Callable
from typing import Any

from pyiceberg.exceptions import CommitFailedException, RESTError
from pyiceberg.table.update.schema import UpdateSchema
from pyiceberg.types import LongType

from audit.clients.context import Context
from audit.clients.http import PAST_ANY_PAUSE, Reply
from audit.clients.http_writer import JSON, HttpWriter
from audit.clients.rows import (
    BY_N,
    CHANGING_FIELDS,
    ICEBERG_SCHEMA,
    RETENTION_SECONDS,
    TIMESTAMP,
    Table,
)
from audit.record import Created, Doubled, Dropped, Note

BUSY_UPKEEP = {
    "firth.recent-snapshots": "8",
    "history.expire.max-snapshot-age-ms": "10000",
    "firth.compaction.files": "8",
}
_HELD_UP_SECONDS = 15
"""For how long a doubling may be refused. A node does that for 2 s after it wakes."""
_PRODUCED = {"firth.bucketing": "producer", "firth.kafka.value": "json"}
_RETENTION = {"firth.retention.column": "ts", "firth.retention.ms": str(RETENTION_SECONDS * 1000)}


class Admin:
    def __init__(self, context: Context, table: Table, judged: bool = True) -> None:
        """Unless the table's versions are `judged`, its changes are not recorded."""
        self._context = context
        self._record = context.recorder.add if judged else lambda _: None
        self._table = table
        self._namespace, self._name = table.name.split(".")
        self._path = f"namespaces/{self._namespace}/tables/{self._name}"
        self._draw = context.draws(f"{table.name}/admin")

    def create(self) -> None:
        self._call("POST", "namespaces", {"namespace": [self._namespace]}, (200, 409))
        body = {"name": self._name, "schema": ICEBERG_SCHEMA, "properties": self._properties()}
        if self._table.partitioned:
            body["partition-spec"] = BY_N
        if self._table.reshaped:
            fields = [*ICEBERG_SCHEMA["fields"], *CHANGING_FIELDS]
            body["schema"] = ICEBERG_SCHEMA | {"fields": fields}
        if self._table.retention:
            body["schema"] = ICEBERG_SCHEMA | {"fields": [*ICEBERG_SCHEMA["fields"], TIMESTAMP]}
        sent = time.monotonic()
        reply = self._call("POST", f"namespaces/{self._namespace}/tables", body, (200, 409))
        counts = self._table.bucket_counts
        created = Created(
            self._table.name, self.metadata()["table-uuid"], sent, reply.answered, counts
        )
        self._record(created)

    def _properties(self) -> dict[str, str]:
        properties = {"firth.buckets": str(self._table.buckets)} | BUSY_UPKEEP
        properties |= _PRODUCED if self._table.produced else {"firth.bucket-key": "robot"}
        if self._table.retention:
            properties |= _RETENTION
        if self._table.gateways:
            properties["firth.latest-by"] = "reading"
        if self._table.followed:
            del properties["history.expire.max-snapshot-age-ms"]
        return properties

    def set_buckets(self, count: int) -> None:
        doubled = {"firth.buckets": str(count), "firth.kafka.may-reorder": str(count)}
        update = {"action": "set-properties", "updates": doubled}
        sent = time.monotonic()
        # A node that was paused refuses the change, and asks for it again.
        commit = {"requirements": [], "updates": [update]}
        reply = self.change(commit)
        give_up = reply.answered + _HELD_UP_SECONDS
        while b"was held up" in reply.body and time.monotonic() < give_up:
            reply = self.change(commit)
        if reply.status != 200:
            raise ValueError(f"Doubling {self._table.name}: {reply}")
        self._record(Doubled(self._table.name, count, sent, reply.answered))

    def change(self, commit: dict[str, Any]) -> Reply:
        return self._call("POST", self._path, commit, (200, 409))

    def drop(self, purge: bool) -> Any:
        """Returns the table's metadata from just before."""
        metadata, sent = self.metadata(), time.monotonic()
        query = "?purgeRequested=true" if purge else ""
        reply = self._call("DELETE", self._path + query, None, (204, 404))
        self._record(Dropped(metadata["table-uuid"], sent, reply.answered, purge))
        return metadata

    def drop_unless_refused(self) -> bool:
        """Without a purge, for a table whose changes are not recorded."""
        return self._call("DELETE", self._path, None, (204, 400, 404)).status != 400

    def drop_and_create_now_and_then(self) -> None:
        while self._context.writing(after=self._draw.uniform(8, 25)):
            self.drop(purge=True)
            time.sleep(self._draw.choice([0, 1]))
            self.create()

    def alter_now_and_then(self) -> None:
        """Other writers go on with the first schema. A new column is used at once."""
        writer = HttpWriter(self._context, self._table, "new-firmware")
        for step in itertools.count():
            if not self._context.writing(after=self._draw.uniform(3, 12)):
                return
            self._alter(f"extra{step}", _change(step))
            self._context.recorder.add(Note("schema changes"))
            writer.submit(writer.batch(**{f"extra{step}": step}), JSON)

    def spread_now_and_then(self) -> None:
        """Asks for one more owner each time, so that the planner has to move buckets."""
        for owners in range(2, self._table.buckets + 1):
            if not self._context.writing(after=self._draw.uniform(20, 50)):
                return
            update = {"action": "set-properties", "updates": {"firth.min-owners": str(owners)}}
            self.change({"requirements": [], "updates": [update]})

    def tag_now_and_then(self) -> None:
        """Moves two tags in turn, so that each stays until the versions after it are thinned."""
        for name in itertools.cycle(["even", "odd"]):
            if not self._context.writing(after=self._draw.uniform(10, 20)):
                return
            if main := self.metadata().get("refs", {}).get("main"):
                tag = {"action": "set-snapshot-ref", "ref-name": name, "type": "tag"}
                change = {
                    "requirements": [],
                    "updates": [tag | {"snapshot-id": main["snapshot-id"]}],
                }
                # During a fault, the version may be thinned out before the request arrives.
                self._call("POST", self._path, change, (200, 400, 409))

    def _alter(self, new_column: str, change: Callable[[UpdateSchema], object]) -> None:
        for node in self._context.nodes_in_turn(self._draw):
            try:
                table = self._context.catalog(node).load_table(self._table.name)
                if new_column not in table.schema().column_names:
                    with table.update_schema() as update:
                        change(update.add_column(new_column, LongType()))
                return
            except (OSError, RESTError, CommitFailedException):
                continue

    def metadata(self) -> Any:
        return self._call("GET", self._path, None, (200,)).json()["metadata"]

    def _call(
        self, method: str, path: str, body: dict[str, Any] | None, expected: tuple[int, ...]
    ) -> Reply:
        """Waits for a paused node, since a drop left there would strike the name's next table."""
        replies = (
            self._context.http.call(
                method, f"{node.url}/iceberg/v1/{path}", body, timeout=PAST_ANY_PAUSE
            )
            for node in self._context.nodes_in_turn(self._draw)
        )
        # The catalog answers 500 when it does not know whether a change took effect.
        reply = next(reply for reply in replies if reply.final and reply.status != 500)
        if reply.status not in expected:
            raise ValueError(f"{method} {path}: {reply}")
        return reply


def _change(step: int) -> Callable[[UpdateSchema], object]:
    if step == 1:
        return lambda update: update.update_column("reading", LongType())
    label = f"label_v{step - 2}" if step else "label"
    if step % 2 == 0:
        return lambda update: update.rename_column(label, f"label_v{step}")
    return lambda update: update.move_first(f"extra{step - 1}")

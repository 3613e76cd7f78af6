"""Damages one table's head and bucket records for a few seconds each, and restores them."""

import itertools
import re
import time
from collections.abc import Callable
from typing import TypeVar

from botocore.exceptions import BotoCoreError, ClientError

from audit.clients.admin import Admin
from audit.clients.context import Context
from audit.clients.rows import Table
from audit.clients.versions import patiently
from audit.record import Damage, Probe

T = TypeVar("T")
_HARMS = "altered", "cut short", "deleted"


class Damager:
    def __init__(self, context: Context, table: Table) -> None:
        self._context = context
        self._table = table
        self._draw = context.draws(f"{table.name}/damage")
        self._store = context.target.store.client()
        metadata = Admin(context, table).metadata()
        self._uuid = metadata["table-uuid"]
        root = metadata["location"].removeprefix("s3://").removesuffix(f"tables/{self._uuid}")
        self._bucket, self._prefix = root.split("/", 1)

    def run(self) -> None:
        cases = list(itertools.product(_HARMS, [True, False]))
        for harm, head in itertools.cycle(self._draw.sample(cases, len(cases))):
            if not self._context.writing(after=self._draw.uniform(4, 10)):
                return
            record = f"buckets/{self._uuid}/{self._draw.randrange(self._table.buckets)}"
            key = f"catalog/tables/{self._table.name.replace('.', '/')}" if head else record
            self._damage(key, harm, head, self._draw.uniform(2, 6))

    def _damage(self, key: str, harm: str, head: bool, seconds: float) -> None:
        """A delete has no condition, so it follows a put that keeps nodes from swapping the key."""
        began, bad = time.monotonic(), None
        while bad is None:
            if (good := self._get(key)) is None:
                return
            spoilt = good[: len(good) // 2] if harm == "cut short" else _altered(good)
            bad = spoilt if self._swap(key, good, spoilt) else None
        assert good is not None
        if harm == "deleted":
            _patiently(lambda: self._store.delete_object(**self._place(key)))
            bad = None
        sure_from = time.monotonic()
        while time.monotonic() < sure_from + seconds:
            self._probe(key)
            time.sleep(0.3)
        untouched, sure_until = self._get(key) == bad, time.monotonic()
        self._swap(key, bad, good)
        times = began, sure_from, sure_until, time.monotonic()
        self._context.recorder.add(Damage(self._table.name, key, harm, head, *times, untouched))

    def _probe(self, key: str) -> None:
        for node in self._context.target.nodes:
            reply = self._context.http.call("GET", self._context.table_url(node, self._table.name))
            named = reply.status != 200 and key.encode() in reply.body
            probe = Probe(key, node.url, reply.sent, reply.answered, reply.status, named)
            self._context.recorder.add(probe)

    def _swap(self, key: str, old: bytes | None, new: bytes) -> bool:
        """Only a read tells whether a put took effect, since its reply may have been lost."""

        def put() -> bool:
            found, etag = self._read(key)
            if found == old:
                condition = {"IfMatch": etag} if etag else {"IfNoneMatch": "*"}
                self._store.put_object(**self._place(key), Body=new, **condition)
            return found in (old, new)

        return _patiently(put)

    def _get(self, key: str) -> bytes | None:
        return _patiently(lambda: self._read(key)[0])

    def _read(self, key: str) -> tuple[bytes | None, str | None]:
        try:
            found = self._store.get_object(**self._place(key))
        except self._store.exceptions.NoSuchKey:
            return None, None
        return found["Body"].read(), found["ETag"]

    def _place(self, key: str) -> dict[str, str]:
        return {"Bucket": self._bucket, "Key": self._prefix + key}


def _altered(record: bytes) -> bytes:
    """It stays a well-formed record, so only its checksum can tell."""
    at = re.search(rb'"(counter|epoch)":', record)
    assert at, record
    return record[: at.end()] + b"1" + record[at.end() :]


def _patiently(call: Callable[[], T]) -> T:
    return patiently(lambda _: call(), None, (OSError, BotoCoreError, ClientError))

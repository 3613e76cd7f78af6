"""Publishes imported tables by renames, and changes views, while readers load all the names."""

import itertools
import math
import threading
import time
import uuid
from typing import Any

from audit.clients.context import Context, join
from audit.clients.http import Reply
from audit.clients.importer import Importer
from audit.clients.reader import Reader
from audit.clients.rows import ICEBERG_SCHEMA
from audit.record import Import, Naming, Note, Resolved

_READERS = 4


class Renamer:
    """A name is `tables/NAME` or `views/NAME`. It means a table's version, or a view's SQL."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._namespace = context.setup.namespace
        self._draw = context.draws("renamer")
        self._changing = ["tables/current"]
        self._done = threading.Event()

    def run(self) -> None:
        readers = [self._context.spawn(self._read, index) for index in range(_READERS)]
        try:
            for turn in itertools.takewhile(lambda _: self._context.writing(), itertools.count()):
                self._publish(turn)
                self._change_views(turn)
        finally:
            self._done.set()
            join(readers)

    def _publish(self, turn: int) -> None:
        """The way there and back shows a rename that a paused node makes a second time."""
        night = f"tables/night_{turn}"
        meaning = self._import(night)
        self._rename(night, "tables/aside", meaning)
        self._rename("tables/aside", night, meaning)
        current = Reader(self._context, f"{self._namespace}.current", self._done.wait)
        if turn and current.scan(self._draw.choice(self._context.target.nodes)):
            self._context.recorder.add(Note("renamed tables scanned"))
        self._rename(night, "tables/current", meaning, "?replace=true")

    def _import(self, name: str) -> str:
        table, imported = f"{self._namespace}.{name.split('/')[1]}", threading.Event()
        reader = self._context.spawn(Reader(self._context, table, imported.wait).run)
        try:
            Importer(self._context, Import(table, table, 2, creates=True)).run(["commit"])
        finally:
            imported.set()
            reader.join()
        reply = self._call("GET", self._path(name))
        self._context.recorder.add(Naming({name: _meaning(reply)}, reply.sent, reply.answered))
        return _meaning(reply)

    def _change_views(self, turn: int) -> None:
        draft, final, first, second = "views/draft", "views/final", f"SELECT {turn}", "SELECT -1"
        view = {"name": "draft", "schema": ICEBERG_SCHEMA, "view-version": self._version(first)}
        self._change({draft: first}, "POST", self._path("views"), view | {"properties": {}})
        self._rename(draft, final, first)
        updates = [
            {"action": "add-view-version", "view-version": self._version(second)},
            {"action": "set-current-view-version", "view-version-id": -1},
        ]
        self._change({final: second}, "POST", self._path(final), {"updates": updates})
        self._change({final: None}, "DELETE", self._path(final))

    def _version(self, sql: str) -> dict[str, Any]:
        return {
            "version-id": 1,
            "schema-id": 0,
            "timestamp-ms": int(time.time() * 1000),
            "summary": {},
            "default-namespace": [self._namespace],
            "representations": [{"type": "sql", "dialect": "spark", "sql": sql}],
        }

    def _rename(self, old: str, new: str, meaning: str, query: str = "") -> None:
        body = {
            end: {"namespace": [self._namespace], "name": name.split("/")[1]}
            for end, name in [("source", old), ("destination", new)]
        }
        self._change({old: None, new: meaning}, "POST", f"{old.split('/')[0]}/rename{query}", body)

    def _change(
        self, meanings: dict[str, str | None], method: str, path: str, body: Any = None
    ) -> None:
        """One that fails may still be made, at any later time."""
        self._changing = list(meanings)
        sent, answered = time.monotonic(), math.inf
        try:
            answered = self._call(method, path, body).answered
        finally:
            self._context.recorder.add(Naming(meanings, sent, min(answered, sent + 86_400)))
        time.sleep(self._draw.uniform(0, 1))

    def _call(self, method: str, path: str, body: Any = None) -> Reply:
        """Leaves a paused node with the request, which the key must keep from being made twice."""
        key = {"Idempotency-Key": str(uuid.UUID(int=self._draw.getrandbits(128), version=4))}
        urls = (f"{x.url}/iceberg/v1/{path}" for x in self._context.nodes_in_turn(self._draw))
        replies = (self._context.http.call(method, url, body, key, timeout=5) for url in urls)
        reply = next(each for each in replies if each.final and each.status != 500)
        if reply.status >= 300:
            raise ValueError(f"{method} {path}: {reply}")
        return reply

    def _read(self, index: int) -> None:
        draw = self._context.draws(f"renamer/{index}")
        while not self._done.wait(draw.uniform(0, 0.1)):
            name = draw.choice([*self._changing * 3, "tables/current", "tables/aside"])
            url = f"{draw.choice(self._context.target.nodes).url}/iceberg/v1/{self._path(name)}"
            reply = self._context.http.call("GET", url)
            if reply.status in (200, 404):
                meaning = _meaning(reply) if reply.status == 200 else None
                times = reply.sent, reply.answered
                self._context.recorder.add(Resolved(name, reply.node, *times, meaning))
            elif reply.final:
                raise ValueError(f"Loading {name}: {reply}")

    def _path(self, name: str) -> str:
        return f"namespaces/{self._namespace}/{name}"


def _meaning(load: Reply) -> str:
    metadata = load.json()["metadata"]
    if "table-uuid" in metadata:
        return f"{metadata['table-uuid']} at {metadata['current-snapshot-id']}"
    versions = {each["version-id"]: each for each in metadata["versions"]}
    return str(versions[metadata["current-version-id"]]["representations"][0]["sql"])

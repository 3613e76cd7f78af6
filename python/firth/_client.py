import contextlib
import datetime
import os
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Self

import pyarrow as pa

from firth._catalog import NAMESPACES, once, split, table_path, tables_path
from firth._cluster import Cluster
from firth._errors import FirthError
from firth._follower import Follower, position_at
from firth._ids import DEFAULT_NAME
from firth._imports import BulkImport, new_files
from firth._schemas import to_iceberg
from firth._spool.writer import SpooledWriter
from firth._table import Table
from firth._writer import Writer


class Client:
    """A client of one cluster. Safe for any thread, but not across a fork.

    Args:
        urls: any of its nodes, or else $FIRTH_URL. An https URL means TLS.
        token: a bearer token or a function that gives the current one, or else $FIRTH_TOKEN.
        tls_ca: a PEM file to trust in place of the system's certificates, or else $FIRTH_TLS_CA.
        give_up_after_s: how long a write or a request is retried.
        compress: whether writes are sent in zstd, as a spool's always are. It is off because it
            costs CPU at both ends. Turn it on for a slow or metered link: see
            journal/decisions/spool.md.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        token: str | Callable[[], str] | None = None,
        tls_ca: str | os.PathLike[str] | None = None,
        give_up_after_s: float = 120,
        compress: bool = False,
    ) -> None:
        urls = urls or (os.environ.get("FIRTH_URL") or "http://127.0.0.1:8471").split(",")
        tls_ca = tls_ca or os.environ.get("FIRTH_TLS_CA")
        given = token or os.environ.get("FIRTH_TOKEN")
        self._cluster = Cluster(
            [urls] if isinstance(urls, str) else urls,
            lambda: given() if callable(given) else given,
            Path(tls_ca) if tls_ca else None,
            give_up_after_s,
            compress,
        )
        # An open writer is kept by the program's exit, and a closed one only by its user.
        self._writers = weakref.WeakKeyDictionary[Writer | SpooledWriter, None]()

    def create_table(
        self,
        name: str,
        schema: pa.Schema,
        *,
        key: str,
        buckets: int = 4,
        properties: Mapping[str, str] | None = None,
        exist_ok: bool = False,
    ) -> None:
        """Creates a table that takes streams, and its namespace. `key` decides a row's bucket."""
        levels, table = split(name)
        for depth in range(1, len(levels) + 1):
            # A token for one table may not make namespaces. The next call tells if that matters.
            self._create(NAMESPACES, {"namespace": levels[:depth]}, ("conflict", "forbidden"))
        streaming = {"firth.bucket-key": key, "firth.buckets": str(buckets)}
        body = {
            "name": table,
            "schema": to_iceberg(schema),
            "properties": {**(properties or {}), **streaming},
        }
        self._create(tables_path(levels), body, ("conflict",) if exist_ok else ())

    def drop_table(self, name: str) -> None:
        """Drops a table and its rows."""
        path = table_path(name)
        # A try that was given up may still arrive, when another table has the name.
        uuid = self._cluster.call("GET", f"{path}?only=uuid")["metadata"]["table-uuid"]
        self._cluster.call("DELETE", f"{path}{once()}&purgeRequested=true&tableUuid={uuid}")

    def writer(
        self, table: str, *, name: str = DEFAULT_NAME, max_in_flight_bytes: int = 64 << 20
    ) -> Writer:
        """A new writer, which is closed with the client.

        Its write IDs start with `name`. A token that is bound to a key needs that key there.
        """
        writer = Writer(Table(self._cluster, table), name, max_in_flight_bytes)
        self._writers[writer] = None
        return writer

    def spooled_writer(
        self,
        table: str,
        folder: str | os.PathLike[str],
        *,
        name: str = DEFAULT_NAME,
        max_bytes: int = 1 << 30,
    ) -> SpooledWriter:
        """A writer that keeps its writes under `folder` until the table has them.

        It needs no network to open, and is closed with the client. `name` is as for `writer`.
        """
        writer = SpooledWriter(self._cluster, table, name, Path(folder), max_bytes)
        self._writers[writer] = None
        return writer

    def follow(
        self,
        table: str,
        start: str | datetime.datetime = "latest",
        *,
        buckets: Iterable[int] | None = None,
        position: str | None = None,
    ) -> Follower:
        """Follows a streaming table.

        Args:
            start: "latest", "earliest", or a time with a zone. Some earlier rows may come first.
            buckets: only these, and those that later doublings split off them.
            position: a `Follower.position` to resume at, in place of `start` and `buckets`.
        """
        if position is None:
            position = position_at(self._cluster, table, start, buckets)
        return Follower(self._cluster, table, position)

    def bulk_import(self, import_id: str) -> BulkImport:
        return BulkImport(self._cluster, import_id)

    def new_files(
        self, table: str, files: Sequence[Any], *, skip_changed: bool = False
    ) -> list[Any]:
        """Those of the files that no import has loaded into the table, for a plan's parts.

        A file is a URI, an absolute path, or a dict with a "uri". If the dict has an "etag", or a
        "size" and "modified_ms", a loaded file that has changed raises a `conflict`.
        """
        return new_files(self._cluster, table, files, skip_changed)

    def close(self) -> None:
        """Closes every writer, and raises if one of their writes failed."""
        with contextlib.ExitStack() as closing:
            for reference in self._writers.keyrefs():
                if writer := reference():
                    closing.callback(writer.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()

    def _create(self, path: str, body: object, tolerated: tuple[str, ...]) -> None:
        try:
            self._cluster.call("POST", path + once(), body)
        except FirthError as error:
            if error.code not in tolerated:
                raise

import contextlib
import json
import uuid
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import asdict, dataclass, field
from typing import Any, Literal

import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq

from firth._casts import fit
from firth._catalog import table_path
from firth._cluster import Cluster, segment
from firth._errors import FirthError, invalid
from firth._frames import ArrowStream
from firth._renames import Renames
from firth._schemas import to_arrow, to_iceberg
from firth._sources import Source

_TIMEOUT_S = 10
# After so long, a node answers a report with its progress, and is asked again.
_REPORT_WAIT_S = 10
# A commit's work grows with the files that the table has had, and with those that it replaces.
_COMMIT_TIMEOUT_S = 60
_FILES_ASKED_AT_ONCE = 50_000
_PAGE_BYTES = 4 << 20
_ROW_GROUP_BYTES = 64 << 20
_FILE_BYTES = 512 << 20


@dataclass(frozen=True, slots=True)
class ImportStatus:
    """`missing` lists the parts that no attempt has won. `rows` counts the others' rows.

    `progress` goes from 0 to 1. Only an open import has an `activity`. `error` says why a missing
    part last failed, or why the commit was refused.
    """

    state: Literal["open", "committed", "aborted"]
    missing: list[int]
    rows: int
    version: int | None
    replaced_rows: int = field(default=0, compare=False)
    progress: float = field(default=0, compare=False)
    activity: Literal["running", "ready", "failed", "idle"] | None = field(
        default=None, compare=False
    )
    seconds_left: int | None = field(default=None, compare=False)
    error: str | None = field(default=None, compare=False)
    bad_rows: int = field(default=0, compare=False)


@dataclass(frozen=True, slots=True)
class Attempt:
    """One try at a part. It alone writes into `location`. `input` is what the plan pinned."""

    part: int
    id: str
    location: str
    input: Any
    # Tells an amended input from the plan's. The report gives it back.
    input_checksum: int | None = None
    # How many rows the whole import may set aside.
    max_bad_rows: int = 0


@dataclass(frozen=True, slots=True)
class BadRow:
    """A row that a worker left out, and why. Lines count from 1."""

    file: str
    line: int
    reason: str
    text: str


class BulkImport:
    """One import, for its planner or a worker. Any call may be repeated, from any process."""

    def __init__(self, cluster: Cluster, import_id: str) -> None:
        self._cluster = cluster
        self._path = f"/api/imports/{segment(import_id)}"

    def plan(
        self,
        table: str,
        parts: int | Sequence[Any],
        schema: pa.Schema | None = None,
        *,
        properties: Mapping[str, str] | None = None,
        expected_rows: int | None = None,
        append: bool | None = None,
        new_files: bool = False,
        replace: Literal["table", "partitions"] | None = None,
        fingerprint: str | None = None,
    ) -> ImportStatus:
        """Opens the import, or resumes it. With a schema, its commit creates the table.

        `parts` is their number, or a JSON value for each to pin in the plan. The table remembers
        the files that those name: as a URI, a list of URIs, or dicts with a "uri". The commit is
        refused if it has had one of them, or if an import made it. Give one of these otherwise:

        - `append=True` adds the rows in any case. False also refuses any table that was loaded.
        - `new_files` adds to any table, but only files that it has not had. See `Client.new_files`.
          The parts must name them, and a relative path does not.
        - `replace` takes the place of the table's rows, or of the partitions that have new ones.

        A `fingerprint` names rows that come from no files. The table remembers it as one more file.
        """
        body = {
            "table": table,
            "parts": parts if isinstance(parts, int) else len(parts),
            **({} if isinstance(parts, int) else self._inputs(table, parts)),
            "schema": None if schema is None else to_iceberg(schema),
            "properties": None if properties is None else dict(properties),
            "expected_rows": expected_rows,
            "append": append,
            "new_files": new_files or None,
            "replace": replace,
            "fingerprint": fingerprint,
        }
        return self._send_plan("PUT", "", body)

    def amend(
        self, inputs: Sequence[Any] | None = None, *, max_bad_rows: int | None = None
    ) -> ImportStatus:
        """Changes an open import, which keeps the parts that it has.

        `inputs` has a value for each part, and only those of missing parts may differ.
        `max_bad_rows` is how many rows all the parts together may set aside, at first none.
        """
        body = {} if inputs is None else self._inputs(self._call("GET", "")["table"], inputs)
        return self._send_plan("POST", "/amend", body | {"max_bad_rows": max_bad_rows})

    def bad_rows(self) -> Iterator[BadRow]:
        """The rows that were set aside by the attempts that won, in the order of their parts."""
        for part in self._call("GET", "").get("parts_with_bad_rows", []):
            for row in self._call("GET", f"/parts/{part}/bad-rows")["rows"]:
                yield BadRow(row["file"], row["line"], row["reason"], row["text"])

    def status(self) -> ImportStatus:
        return _status(self._call("GET", ""))

    def attempt(self, part: int) -> Attempt:
        answer = self._call("POST", f"/parts/{part}/attempts")
        return Attempt(
            part,
            answer["attempt"],
            answer["location"],
            answer.get("input"),
            answer.get("input_checksum"),
            answer.get("max_bad_rows", 0),
        )

    def write(
        self,
        attempt: Attempt | int,
        data: ArrowStream | Iterable[ArrowStream],
        filesystem: pyarrow.fs.FileSystem | None = None,
        *,
        expected_rows: int | None = None,
        uncounted: bool = False,
        bad_rows: Sequence[BadRow] = (),
    ) -> bool:
        """Writes all of a part's rows to the store as Parquet, and does what `report` does.

        `data` is a table or frame, or an iterable of them that need not fit in memory. Without a
        filesystem, the store is reached with the standard AWS credential chain. False means that
        the part has been won by another call, and nothing of this one is imported. `bad_rows` is
        read after `data`, so a generator may add to the list as it goes.

        Data that is not in memory could end early, so it needs a count of rows as a report does.
        """
        attempt = self.attempt(attempt) if isinstance(attempt, int) else attempt
        status = self._call("GET", "")
        if _is_won(attempt.part, status):
            return self._lose(attempt, expected_rows)
        if status["state"] == "aborted":
            raise FirthError("conflict", f"Import {status['id']} has been aborted")
        # The folder above an attempt's is its part's, whatever the cluster and the client.
        source = Source(data, attempt.location.rsplit("/", 1)[0], expected_rows is not None)
        uncounted = uncounted or source.in_memory
        if not uncounted and expected_rows is None and status.get("expected_rows") is None:
            raise invalid(
                "A source that ends early would pass for the whole part. Give expected_rows,"
                " or uncounted=True if this one raises an error whenever it is cut short"
            )
        schema = to_arrow(status["schema"], ids=True)
        renames = Renames(lambda: self._schemas(status["table"]))
        store = filesystem or self._store()
        try:
            groups = _row_groups(
                fit(table, schema, renames.spelled(schema, table.schema))
                for table in source.tables(schema)
            )
            files = _upload(
                groups,
                attempt.location,
                store,
                lambda file: self.hand_in(attempt, [file], check_pages=False, wait=False),
            )
            won = self.report(
                attempt,
                files,
                expected_rows=expected_rows,
                uncounted=uncounted,
                check_pages=False,
                bad_rows=bad_rows,
            )
        except BaseException as error:
            # An earlier call with this attempt may have won meanwhile.
            conflict = isinstance(error, FirthError) and error.code == "conflict"
            if conflict and _is_won(attempt.part, self._call("GET", "")):
                return False
            # After an outage, the caller should not wait through another.
            if isinstance(error, Exception) and not (isinstance(error, FirthError) and error.retry):
                with contextlib.suppress(FirthError):
                    self.report_failure(attempt.part, str(error) or repr(error))
            raise
        source.part_is_won()
        return won

    def report(
        self,
        attempt: Attempt,
        files: Sequence[str],
        *,
        expected_rows: int | None = None,
        uncounted: bool = False,
        check_pages: bool = True,
        bad_rows: Sequence[BadRow] = (),
    ) -> bool:
        """Reports the Parquet files that hold the part. False means that another attempt won.

        With `expected_rows`, files that have any other number are refused, and the part stays
        missing. Take it from the source, so that an input which ends early cannot pass for whole.
        It is needed unless the plan has a count, or `uncounted` vouches that the part is whole.
        Without `check_pages`, a node skips the pages of files that Firth itself has just written.
        It waits for as long as nodes are at work on the files.

        `bad_rows` are those that the files leave out. The commit needs `amend` to allow them.
        """
        if bad_rows:
            aside = {"attempt": attempt.id, "rows": [asdict(row) for row in bad_rows]}
            try:
                self._call("PUT", f"/parts/{attempt.part}/bad-rows", aside)
            except FirthError as error:
                # The import is closed. The report tells whether this attempt had won by then.
                if error.code != "conflict":
                    raise
        body = {
            "attempt": attempt.id,
            "files": list(files),
            "expected_rows": expected_rows,
            "uncounted": uncounted,
            "check_pages": check_pages,
            "input_checksum": attempt.input_checksum,
            "bad_rows": len(bad_rows),
        }
        return bool(self._await("PUT", f"/parts/{attempt.part}", body)["accepted"])

    def hand_in(
        self, attempt: Attempt, files: Sequence[str], *, check_pages: bool = True, wait: bool = True
    ) -> None:
        """Has some files checked and copied while others are written, which shortens the report.

        That must list them again, with the same `check_pages`. Without `wait`, this returns once a
        node has the request, and it is the report that tells of a file that does not fit.
        """
        body = {"attempt": attempt.id, "files": list(files), "check_pages": check_pages}
        below = f"/parts/{attempt.part}/files"
        if wait:
            self._await("POST", below, body)
        else:
            self._call("POST", f"{below}?wait_ms=0", body)

    def heartbeat(
        self, worker: str, parts_under_way: float = 0, parts_per_second: float | None = None
    ) -> None:
        """Tells the status how far a worker is, about every 10 s. Without a speed, it has stopped.

        `parts_under_way` is the sum of the fractions that it has done of unreported parts.
        """
        body = {
            "parts_under_way": parts_under_way,
            "parts_per_second": parts_per_second or 0,
            "stopped": parts_per_second is None,
        }
        self._call("PUT", f"/workers/{segment(worker)}", body)

    def report_failure(self, part: int, message: str) -> None:
        """Tells the status why a part could not be done. It can still be tried again."""
        self._call("PUT", f"/parts/{part}/failure", {"message": message})

    def commit(self, *, append: bool = False, discard_streamed_rows: bool = False) -> ImportStatus:
        """Adds every part in one version. Raises a `conflict` while one is missing.

        `append` does what `append=True` does in the plan. A plan that replaces rows is refused if
        any of those were streamed, unless `discard_streamed_rows` is given.
        """
        flags = {"append": append, "discard_streamed_rows": discard_streamed_rows}
        query = "&".join(f"{name}=true" for name, given in flags.items() if given)
        path = f"{self._path}/commit" + (query and f"?{query}")
        return _status(self._cluster.call("POST", path, None, _COMMIT_TIMEOUT_S))

    def abort(self) -> ImportStatus:
        return _status(self._call("POST", "/abort"))

    def _lose(self, attempt: Attempt, expected_rows: int | None) -> bool:
        """Lets a node compare the count with that of the part as it was won."""
        if expected_rows is not None:
            try:
                self.report(attempt, [], expected_rows=expected_rows)
            except FirthError as error:
                # That is the answer if this same attempt won, with the right count.
                if error.code != "conflict":
                    raise
        return False

    def _inputs(self, table: str, inputs: Sequence[Any]) -> dict[str, Any]:
        """A request's field for them. Those too long for one request are sent ahead, in pages."""
        pages = _pages(inputs)
        if len(pages) < 2:
            return {"inputs": list(inputs)}
        path = f"/api/imports/{segment(table)}/input-pages"
        answers = [self._cluster.call("POST", path, {"inputs": page}, _TIMEOUT_S) for page in pages]
        return {"input_pages": [answer["page"] for answer in answers]}

    def _send_plan(self, method: str, below: str, body: Mapping[str, Any]) -> ImportStatus:
        given = {name: value for name, value in body.items() if value is not None}
        # A node reads all the pages that a request names.
        timeout_s = _TIMEOUT_S + len(given.get("input_pages", []))
        return _status(self._cluster.call(method, self._path + below, given, timeout_s))

    def _call(self, method: str, below: str, body: object = None) -> Any:
        return self._cluster.call(method, self._path + below, body, _TIMEOUT_S)

    def _await(self, method: str, below: str, body: object) -> Any:
        path = f"{self._path}{below}?wait_ms={_REPORT_WAIT_S * 1000}"
        while True:
            answer = self._cluster.call(method, path, body, _REPORT_WAIT_S + _TIMEOUT_S)
            if "copied" not in answer:
                return answer

    def _schemas(self, table: str) -> Any:
        """None if the import itself is to make the table, or the token may not load it."""
        path = f"{table_path(table)}?snapshots=refs"
        try:
            return self._cluster.call("GET", path)["metadata"]["schemas"]
        except FirthError as error:
            if error.code not in ("not_found", "forbidden"):
                raise
            return []

    def _store(self) -> pyarrow.fs.FileSystem:
        settings = self._cluster.call("GET", "/iceberg/v1/config")["defaults"]
        return pyarrow.fs.S3FileSystem(
            endpoint_override=settings.get("s3.endpoint"), region=settings["s3.region"]
        )


def _pages(inputs: Sequence[Any]) -> list[list[Any]]:
    pages: list[list[Any]] = []
    room = 0
    for value in inputs:
        size = len(json.dumps(value)) + 2
        if size > room:
            pages.append([])
            room = _PAGE_BYTES
        pages[-1].append(value)
        room -= size
    return pages


def _is_won(part: int, status: Any) -> bool:
    return status["state"] != "aborted" and part not in status["missing"]


def _status(answer: Any) -> ImportStatus:
    return ImportStatus(
        answer["state"],
        answer["missing"],
        answer["rows"],
        answer.get("version"),
        answer.get("replaced_rows", 0),
        answer.get("progress", 0),
        answer.get("activity"),
        answer.get("seconds_left"),
        (answer.get("error") or {}).get("message"),
        answer.get("bad_rows", 0),
    )


def new_files(cluster: Cluster, table: str, files: Sequence[Any], skip_changed: bool) -> list[Any]:
    new = []
    for start in range(0, len(files), _FILES_ASKED_AT_ONCE):
        some = list(files[start : start + _FILES_ASKED_AT_ONCE])
        path = f"/api/imports/{segment(table)}/loaded-files"
        answer = cluster.call("POST", path, {"files": some}, _COMMIT_TIMEOUT_S)
        if answer["changed"] and not skip_changed:
            raise FirthError(
                "conflict",
                f"{some[answer['changed'][0]]['uri']} has changed since table {table} loaded it."
                " To leave such files out, give skip_changed=True",
            )
        loaded = set(answer["loaded"])
        new += [file for index, file in enumerate(some) if index not in loaded]
    return new


def _row_groups(tables: Iterable[pa.Table]) -> Iterator[pa.Table]:
    batches, size = [], 0
    for table in tables:
        for batch in table.to_batches(max(1, len(table) * _ROW_GROUP_BYTES // (table.nbytes + 1))):
            batches.append(batch)
            size += batch.nbytes
            if size >= _ROW_GROUP_BYTES // 2:
                yield pa.Table.from_batches(batches)
                batches, size = [], 0
    if any(len(batch) for batch in batches):
        yield pa.Table.from_batches(batches)


def _upload(
    groups: Iterator[pa.Table],
    folder: str,
    store: pyarrow.fs.FileSystem,
    hand_in: Callable[[str], None],
) -> list[str]:
    files: list[str] = []
    # A repeat must not replace the files of an earlier call, which may have been committed.
    call = uuid.uuid4().hex[:16]
    for first in groups:
        if files:
            hand_in(files[-1])
        # By the bounds or the dictionary of UUIDs, Spark would skip rows that it looks for.
        usual = [(path, kind) for path, kind in _leaves(first.schema) if kind != pa.uuid()]
        files.append(f"{folder}/{call}-{len(files):05d}.parquet")
        with (
            store.open_output_stream(files[-1].split("://", 1)[1]) as sink,
            # With Arrow's own schema in the footer, PyIceberg cannot filter by a UUID.
            pq.ParquetWriter(
                sink,
                first.schema,
                compression="zstd",
                store_schema=False,
                # pyarrow leaves NaN out of its bounds, and PyIceberg would then not find it.
                write_statistics=[path for path, kind in usual if not pa.types.is_floating(kind)],
                use_dictionary=[path for path, _ in usual],
            ) as parquet,
        ):
            # Without this mark, a node would decode the pages again.
            parquet.add_key_value_metadata({"firth.statistics": "pages"})
            parquet.write_table(first)
            while sink.tell() < _FILE_BYTES and (group := next(groups, None)) is not None:
                parquet.write_table(group)
    return files


def _leaves(fields: Iterable[pa.Field], prefix: str = "") -> Iterator[tuple[str, pa.DataType]]:
    """Each column of values, with its path in Parquet."""
    for column in fields:
        kind, path = column.type, prefix + column.name
        if pa.types.is_struct(kind):
            yield from _leaves(kind, f"{path}.")
        elif pa.types.is_map(kind):
            yield from _leaves([kind.key_field, kind.item_field], f"{path}.key_value.")
        elif pa.types.is_list(kind):
            yield from _leaves([kind.value_field], f"{path}.list.")
        else:
            yield path, kind

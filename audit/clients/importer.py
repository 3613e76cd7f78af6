"""Imports by the HTTP calls and pyarrow's Parquet writer, with workers and planners that fail."""

import itertools
import threading
import time
from contextlib import suppress
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from audit.clients.context import Context, join
from audit.clients.reader import Reader
from audit.clients.rows import BY_N, ICEBERG_SCHEMA, REQUIRED_ARROW_SCHEMA, digest, make_values
from audit.record import Attempt, Import, ImportCall, ImportVerb, SentRow

Report = tuple[int, str, dict[str, Any]]
ENDINGS: list[list[ImportVerb]] = [["commit", "commit"], ["commit", "abort"], ["abort"]]


def import_again_and_again(context: Context, table: str, creates: bool, partitioned: bool) -> None:
    """Imports into `table`, or else into new tables that are named after it."""
    for turn in itertools.count():
        if not context.writing(after=1):
            return
        name = f"{table}_{turn}" if creates else table
        plan = Import(f"{table}-{turn}", name, 5, creates, partitioned)
        finished = threading.Event()
        readers = [context.spawn(Reader(context, name, finished.wait).run)] if creates else []
        try:
            Importer(context, plan).run(ENDINGS[turn % len(ENDINGS)])
        finally:
            finished.set()
            join(readers)


class Importer:
    def __init__(self, context: Context, plan: Import) -> None:
        self._context = context
        self._plan = plan
        self._draw = context.draws(plan.id)
        self._store = context.target.store.filesystem()

    def run(self, ending: list[ImportVerb]) -> None:
        """The calls of `ending` race each other."""
        spawn, parts = self._context.spawn, range(self._plan.parts)
        self._context.recorder.add(self._plan)
        self._open()
        if self._plan.partitioned:
            self._report_bad_files()
        straggler = self._write_part(parts[-1], "straggler")
        join([spawn(self._work_twice, part) for part in parts[:-1]])
        self._call("commit", "POST", "/commit")
        # The planner dies one part short. Its successor knows only what the cluster tells it.
        join([spawn(self._work_twice, part) for part in self._open().body["missing"]])
        join([spawn(self._close, verb) for verb in ending])
        self._report(straggler)
        self._close("commit")
        self._close("abort")
        self._call("status", "GET", "")

    def _open(self) -> ImportCall:
        body: dict[str, Any] = {"table": self._plan.table, "parts": self._plan.parts}
        if self._plan.creates:
            body["schema"] = ICEBERG_SCHEMA
            if self._plan.partitioned:
                body["partition_spec"] = BY_N
        else:
            body["append"] = True
        return self._call("plan", "PUT", "", body)

    def _close(self, verb: ImportVerb) -> None:
        time.sleep(self._draw.uniform(0, 0.3 if verb == "commit" else 1.2))
        self._call(verb, "POST", f"/{verb}")

    def _work_twice(self, part: int) -> None:
        reports = [self._write_part(part, worker) for worker in ("first", "second")]
        join([self._context.spawn(self._report, report) for report in [*reports, reports[0]]])

    def _write_part(self, part: int, worker: str) -> Report:
        attempt = self._call("attempt", "POST", f"/parts/{part}/attempts").body
        tag = f"{self._plan.id}/{part}/{worker}"
        count = 2 if self._plan.partitioned else 40  # Each file must keep to one `n`.
        values = make_values(self._draw, tag, [f"robot-{n}" for n in range(count)])
        rows = [SentRow(None, digest(row)) for row in values]
        self._context.recorder.add(Attempt(self._plan.id, part, tag, rows))
        files = [f"{attempt['location']}/{half}.parquet" for half in range(2)]
        for half, file in enumerate(files):
            self._upload(pa.Table.from_pylist(values[half::2], REQUIRED_ARROW_SCHEMA), file)
        return part, tag, {"attempt": attempt["attempt"], "files": files, "uncounted": True}

    def _report_bad_files(self) -> None:
        """Each report has a sound file and one that docs/importing.md says is refused."""
        _, tag, body = self._write_part(0, "bad")
        sound, bad = body["files"]
        values = make_values(self._draw, tag, ["robot-0", "robot-1"])
        self._upload(pa.Table.from_pylist(values, REQUIRED_ARROW_SCHEMA), spanning := bad + ".2")
        self._upload(pa.table({"robot": ["robot-0"], "n": ["one"]}), mistyped := bad + ".text")
        foreign = self._write_part(0, "other")[2]["files"][0]
        for file in [spanning, mistyped, foreign, bad + ".missing", sound]:
            self._call("bad-report", "PUT", "/parts/0", body | {"files": [sound, file]}, tag)

    def _upload(self, data: Any, file: str) -> None:
        for _ in self._context.nodes_in_turn(self._draw):
            with suppress(OSError):
                pq.write_table(data, file.removeprefix("s3://"), filesystem=self._store)
                return

    def _report(self, report: Report) -> None:
        part, tag, body = report
        self._call("report", "PUT", f"/parts/{part}", body, tag)

    def _call(
        self,
        verb: ImportVerb,
        method: str,
        path: str,
        body: dict[str, Any] | None = None,
        tag: str | None = None,
    ) -> ImportCall:
        nodes = self._context.nodes_in_turn(self._draw)
        while True:
            url = f"{next(nodes).url}/api/imports/{self._plan.id}{path}"
            reply = self._context.http.call(method, url, body, timeout=5)
            times = reply.sent, reply.answered
            call = ImportCall(
                self._plan.id, verb, reply.node, *times, reply.status, reply.json(), tag
            )
            self._context.recorder.add(call)
            if reply.final:
                return call

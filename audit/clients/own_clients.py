"""Pipelined writes through Firth's Java and Python clients, each in a program of its own.

A program prints `ready`, and then makes one call of `write` for each line that it reads:
`{"call", "id", "rows"}`. When a call ends it prints the answer as HTTP would give it, with `call`,
and with `passed`, the earlier calls that had not ended. All retries are the client's.
"""

import json
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path

from audit.clients.context import Context
from audit.clients.rows import Batch, Table
from audit.clients.script import Script
from audit.cluster.local import FIRTH, ROOT, environment
from audit.record import Crash, Delivery, Passed, Try

LANGUAGES = "java", "python"
_PROGRAMS = Path(__file__).with_name("programs")
_WINDOW = 400
_PAST_GIVING_UP = 130
"""By docs/writing.md, a client fails a write after two minutes."""


class OwnClient:
    def __init__(self, context: Context, table: Table, language: str) -> None:
        self._context = context
        self._table = table
        self._language = language
        self._script = Script(context, table, language, 40)
        self._calls: list[tuple[Batch, float]] = []
        self._open: set[int] = set()
        self._extra: dict[str, int] = {}

    def run(self) -> None:
        self._context.spawn(self._follow_the_schema)
        with self._start() as program:
            assert program.stdin
            assert program.stdout
            if program.stdout.readline() != b"ready\n":
                raise RuntimeError(f"The {self._language} client did not start")
            self._context.setup.programs_started.release()
            reader = self._context.spawn(self._read, program.stdout)
            while self._context.writing(after=self._table.rest):
                if len(self._open) < _WINDOW:
                    program.stdin.write(self._next_call())
                    program.stdin.flush()
            deadline = self._calls[-1][1] + _PAST_GIVING_UP if self._calls else 0
            while reader.is_alive() and self._open and time.monotonic() < deadline:
                time.sleep(0.1)
            if program.poll() is not None:
                raise RuntimeError(f"The {self._language} client ended unasked")
            program.kill()
            reader.join()
        self._record_open_calls()

    def _record_open_calls(self) -> None:
        """Their rows may be in the table, so the checks must know when they were sent."""
        record, now = self._context.recorder.add, time.monotonic()
        calls = [self._calls[number] for number in sorted(self._open)]
        for batch, sent in calls:
            record(Try(batch.write.tag, self._language, sent, now, "silent"))
            record(Delivery(batch.write.tag, sent, now))
        if calls:
            tags = " ".join(batch.write.tag for batch, _ in calls)
            record(Crash(f"the {self._language} client", f"{len(calls)} calls never ended: {tags}"))

    def _start(self) -> subprocess.Popen[bytes]:
        target = self._context.target
        settings = {"FIRTH_TOKEN": target.token("write"), "FIRTH_TLS_CA": target.tls_ca}
        env = environment({name: value for name, value in settings.items() if value})
        env["PYTHONPATH"] = str(ROOT / "python")
        arguments = [self._table.name, *(node.url for node in target.nodes)]
        command = _java() if self._language == "java" else [sys.executable, f"{_PROGRAMS}/write.py"]
        pipe = subprocess.PIPE
        return subprocess.Popen(command + arguments, env=env, stdin=pipe, stdout=pipe)

    def _next_call(self) -> bytes:
        batch, number = self._script.next(**self._extra), len(self._calls)
        rows, write_id = batch.body("application/json"), json.dumps(batch.write.id).encode()
        self._calls.append((batch, time.monotonic()))
        self._open.add(number)
        return b'{"call": %d, "id": %b, "rows": %b}\n' % (number, write_id, rows)

    def _read(self, lines: Iterable[bytes]) -> None:
        record = self._context.recorder.add
        for body in map(json.loads, lines):
            batch, sent = self._calls[body["call"]]
            answer = batch.answer(self._language, sent, time.monotonic(), body)
            record(answer)
            record(Delivery(answer.tag, sent, answer.answered))
            if answer.outcome == "retry":
                record(Crash(f"the {self._language} client", f"It gave up: {answer}"))
            if answer.outcome == "ack":
                self._script.acknowledged(batch)
                if passed := [self._calls[call][0].write.tag for call in body["passed"]]:
                    record(Passed(answer.tag, passed))
            self._open.remove(body["call"])

    def _follow_the_schema(self) -> None:
        """Using the newest column makes a client learn the schema. Former names stay in use."""
        draw = self._context.draws(f"{self._table.name}/{self._language}/schema")
        while self._context.writing(after=5):
            url = f"{draw.choice(self._context.target.nodes).url}/api/tables/{self._table.name}"
            if schema := self._context.http.call("GET", url).json().get("schema"):
                newest = max(schema["fields"], key=lambda field: field["id"])
                if newest["name"].startswith("extra"):
                    self._extra = {newest["name"]: newest["id"]}


def _java() -> list[str]:
    subprocess.run([FIRTH, "--version"], check=True, stdout=subprocess.DEVNULL)  # Builds the jars.
    home = subprocess.check_output([ROOT / "bin" / "find-java"], text=True).strip()
    jars = (ROOT / ".tools" / "lib").resolve()
    flags = ["-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Dstdout.encoding=UTF-8"]
    return [f"{home}/bin/java", *flags, "-cp", f"{jars}/*", f"{_PROGRAMS}/Write.java"]

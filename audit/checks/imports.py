"""Checks each import's answers against each other and against its table's versions."""

import math
from collections.abc import Iterator

from audit.checks.facts import Facts, Violation, grouped
from audit.checks.history import History
from audit.record import Attempt, Import, ImportCall, Load


class ImportCheck:
    def __init__(self, facts: Facts, plan: Import, histories: dict[str, History]) -> None:
        record = facts.record
        self._plan = plan
        self._calls = [call for call in record.all(ImportCall) if call.import_id == plan.id]
        self._attempts = {x.tag: x for x in record.all(Attempt) if x.import_id == plan.id}
        self._loads = [load for load in record.all(Load) if load.table == plan.table]
        self._histories = [histories[x] for x in {load.uuid for load in self._loads} if x]
        self._statuses = [x for x in self._calls if x.status == 200 and "state" in x.body]
        self._closed = [call for call in self._statuses if call.body["state"] != "open"]
        self._accepted = [call for call in self._calls if call.body.get("accepted")]

    def check(self) -> Iterator[Violation]:
        for kind, detail in [*self._answers(), *self._outcome(), *self._table()]:
            yield Violation("P4", kind, f"{self._plan.id}: {detail}")

    def _answers(self) -> Iterator[tuple[str, object]]:
        for calls in grouped(self._accepted, self._part).values():
            if len({call.tag for call in calls}) > 1:
                yield "two attempts at a part were accepted", calls
        for call in self._calls:
            reported = {self._part(x) for x in self._accepted if x.answered < call.sent}
            if call.verb == "bad-report":
                if call.status not in (0, 400, 429, 503):
                    yield "a report of a bad file was not refused", call
            elif call.status not in (0, 200, 409, 429, 503):
                yield "a sound call was refused", call
            if call.body.get("state") == "open" and reported & set(call.body["missing"]):
                yield "an accepted part is missing again", call
            if call.status == 409 and not self._may_conflict(call, reported):
                yield "a conflict has no cause", call

    def _may_conflict(self, call: ImportCall, reported: set[int]) -> bool:
        if call.verb == "commit":
            return len(reported) < self._plan.parts or self._first_sent("abort") < call.answered
        if call.verb == "abort":
            return self._first_sent("commit") < call.answered
        closing = min(self._first_sent("commit"), self._first_sent("abort"))
        return call.verb != "plan" and closing < call.answered

    def _outcome(self) -> Iterator[tuple[str, object]]:
        if len({(call.body["state"], call.body.get("version")) for call in self._closed}) > 1:
            yield "an import has two outcomes", self._closed
        closed_at = min((call.answered for call in self._closed), default=math.inf)
        for call in self._statuses:
            state = call.body["state"]
            if state == "open" and call.sent > closed_at:
                yield "an import opened again", call
            if state != {"commit": "committed", "abort": "aborted"}.get(call.verb, state):
                yield "a call succeeded without its effect", call
            cause = {"committed": "commit", "aborted": "abort"}.get(state)
            if cause and call.answered < self._first_sent(cause):
                yield "an import closed unasked", call

    def _table(self) -> Iterator[tuple[str, object]]:
        seen = {
            tag: version
            for history in self._histories
            for tag, version in history.imported.items()
            if tag in self._attempts
        }
        commits = [call for call in self._closed if call.body["state"] == "committed"]
        if not commits:
            if seen or (self._plan.creates and self._histories):
                yield "an import that was not committed is visible", seen
            return
        first = min(commits, key=lambda call: call.answered)
        version = first.body["version"]
        parts = sorted(self._attempts[tag].part for tag in seen)
        if parts != list(range(self._plan.parts)):
            yield "a part is missing or doubled", seen
        elif any(call.tag not in seen for call in self._accepted):
            yield "an accepted attempt is not the one in the table", seen
        elif first.body["rows"] != sum(len(self._attempts[tag].rows) for tag in seen):
            yield "the status has the wrong number of rows", first
        read = [number for history in self._histories for number in history.totals]
        expected = min((number for number in read if number >= version), default=None)
        if set(seen.values()) - {expected}:
            yield "the rows did not all come in the commit's version", f"{version}: {seen}"
        for load in self._loads:
            must_have = load.sent > first.answered or (self._plan.creates and load.uuid)
            if must_have and load.version < version:
                yield "a load lacks a committed import", load

    def _part(self, report: ImportCall) -> int:
        return self._attempts[report.tag or ""].part

    def _first_sent(self, verb: str) -> float:
        return min((call.sent for call in self._calls if call.verb == verb), default=math.inf)

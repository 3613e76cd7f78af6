"""Checks what engines rely on: metadata files, manifests' entries, and answers to commits."""

from collections.abc import Iterator

from pyiceberg.transforms import parse_transform
from pyiceberg.types import IntegerType

from audit.checks.facts import Facts, Violation, grouped
from audit.checks.history import History
from audit.record import EngineCommit, Entry, File, Load, MetadataFile


def check_catalog(facts: Facts, histories: dict[str, History]) -> Iterator[Violation]:
    for kind, detail in [*_metadata_files(facts), *_entries(facts), *_commits(facts, histories)]:
        yield Violation("catalog", kind, str(detail))


def _metadata_files(facts: Facts) -> Iterator[tuple[str, object]]:
    for file in facts.record.all(MetadataFile):
        if file.answered != file.stored:
            yield "a load names no metadata file of its version", file


def _entries(facts: Facts) -> Iterator[tuple[str, object]]:
    """A reader with a filter skips files by these, so a wrong one hides rows."""
    files = {file.path: file.rows for file in facts.record.all(File)}
    for entry in facts.record.all(Entry):
        if (rows := files.get(entry.path)) is None:
            continue
        if entry.rows != len(rows):
            yield "a manifest miscounts a file's rows", entry
        if entry.partition:
            partition_of = parse_transform(entry.transform).transform(IntegerType())
            if any((partition_of(row.n),) != entry.partition for row in rows):
                yield "a row is in the wrong partition", entry
        for field, lowest, highest in entry.bounds:
            values = (getattr(row, field) for row in rows)
            if not all(value is None or lowest <= value <= highest for value in values):
                yield "a row is outside its file's bounds", f"{field} in {entry}"


def _commits(facts: Facts, histories: dict[str, History]) -> Iterator[tuple[str, object]]:
    loads = grouped(facts.record.all(Load), lambda load: load.uuid)
    for tag, tries in grouped(facts.record.all(EngineCommit), lambda each: each.tag).items():
        history = histories[tries[0].uuid]
        if tag in history.edited and all(each.outcome == "refused" for each in tries):
            yield "a refused commit took effect", tries
        for commit in (each for each in tries if each.outcome == "committed"):
            read = [number for number in history.totals if number >= commit.number]
            if not read or history.edited.get(tag) != min(read):
                yield "an engine's commit is not in its version", commit
            later = (load for load in loads[commit.uuid] if load.sent > commit.answered)
            if any(load.version < commit.number for load in later):
                yield "a load lacks an engine's commit", commit

"""What clients sent to the store's releases, and what they were told."""

import json
from dataclasses import asdict, dataclass, field
from typing import Any, Self

Row = dict[str, Any]


@dataclass
class Write:
    table: str
    id: str
    writer: str
    rows: list[Row]
    atomic: bool
    parts: list[dict[str, Any]] | None = None
    """From its acknowledgement, if it got one."""


@dataclass
class Import:
    """It has two parts. While it is open, only the first has been reported."""

    table: str
    id: str
    rows: list[list[Row]]
    committed: bool
    by_command: bool


@dataclass
class Ledger:
    writes: list[Write] = field(default_factory=list)
    """Each writer's are in the order sent."""
    imports: list[Import] = field(default_factory=list)
    tags: list[tuple[str, str, list[str]]] = field(default_factory=list)
    """The table, the tag, and the `uid` of each row that it had when it was made."""
    written_files: list[tuple[str, str]] = field(default_factory=list)
    """The table and the input of each run of `firth write --writer`."""

    def to_json(self) -> str:
        return json.dumps(asdict(self))

    @classmethod
    def from_json(cls, text: bytes) -> Self:
        saved = json.loads(text)
        writes = [Write(**each) for each in saved["writes"]]
        imports = [Import(**each) for each in saved["imports"]]
        return cls(**saved | {"writes": writes, "imports": imports})

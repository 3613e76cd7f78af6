from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Part:
    """A write's rows in one bucket. A duplicate of an old write has no offset."""

    bucket: int
    epoch: int
    offset: int | None
    rows: int
    duplicate: bool


@dataclass(frozen=True, slots=True)
class RescuedRow:
    """A row that the table has rescued, as it did not fit. Rows count from 1."""

    row: int
    column: str
    message: str


@dataclass(frozen=True, slots=True)
class Receipt:
    """A write that is durable."""

    id: str
    parts: tuple[Part, ...]
    bad_rows: tuple[RescuedRow, ...] = ()

    @property
    def duplicate_rows(self) -> int:
        """How many of its rows the table already had under this ID, from an earlier try or run."""
        return sum(part.rows for part in self.parts if part.duplicate)

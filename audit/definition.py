"""What the names of a changing table's columns mean at one time, and what writes may expect."""

import random
import struct
from dataclasses import dataclass
from typing import Any

# A name's first letter tells its kind of value, and no column changes its kind.
NAMES = {"f": ["fa", "fb", "fc", "fd", "fe"], "n": ["na", "nb", "nc", "nd"]}
CHANGING = NAMES["f"] + NAMES["n"]


def single(value: float) -> float:
    return float(struct.unpack("f", struct.pack("f", value))[0])


@dataclass(frozen=True)
class Definition:
    """The columns by their current names, and by all the names that the manual lets writers use."""

    current: dict[str, int]
    names: dict[str, int]
    narrow: frozenset[int]

    def rounds(self, name: str) -> bool:
        return name[0] == "f" and self.names.get(name) in self.narrow

    def stored(self, values: dict[str, Any]) -> dict[int, Any] | None:
        """What a row with these values must hold, by field ID, or None if it is to be refused."""
        row: dict[int, Any] = {}
        for name, value in values.items():
            column = self.names.get(name)
            if column is None or column in row:
                return None
            if column in self.narrow and isinstance(value, int) and value >= 2**31:
                return None
            row[column] = single(value) if self.rounds(name) else value
        return row

    def draw_values(self, draw: random.Random, arrow: bool) -> dict[str, Any]:
        values: dict[str, Any] = {}
        for name, column in self.current.items():
            if name[0] == "n":
                values[name] = draw.randrange(2**31 if column in self.narrow else 2**50)
            else:
                # Arrow data is converted only when nothing is lost.
                number = draw.uniform(-180, 180)
                values[name] = single(number) if arrow else number
        return values


def possible_rows(values: dict[str, Any], during: list[Definition]) -> list[dict[int, Any]]:
    """One for each of the definitions that takes the values."""
    return [row for each in during if (row := each.stored(values)) is not None]


def always_fit(values: dict[str, Any], during: list[Definition]) -> bool:
    return len(possible_rows(values, during)) == len(during)


def must_be_duplicate(
    values: dict[str, Any],
    first: list[Definition],
    repeat: list[Definition],
    since: list[Definition],
    arrow: bool,
    encoded: bool = False,
) -> bool:
    """Takes the definitions during the first try, during the repeat, and from the first try on.

    A client that has `encoded` the values refuses by itself those that the table no longer takes.
    """
    by_current_names = all(values.keys() <= each.current.keys() for each in first)
    must = always_fit(values, repeat) or (by_current_names and not encoded)
    # A float that stands for the first try's double cannot be compared with it.
    doubles = [n for n in values if n[0] == "f" and not all(each.rounds(n) for each in first)]
    return must and (arrow or not any(each.rounds(n) for each in since for n in doubles))

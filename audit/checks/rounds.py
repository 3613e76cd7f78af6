"""Checks the members whose table was doubled, erased and made again."""

from collections.abc import Iterator

from audit.checks.facts import Violation, grouped
from audit.record import Consumed, Record, Round


def check_rounds(record: Record) -> Iterator[Violation]:
    """A row may come again after a rebalance, so only its first coming is judged."""
    consumed = grouped(record.all(Consumed), lambda each: each.reader)
    for played in record.all(Round):
        kept = {n for n, robot in played.robots.items() if robot != played.erased}
        for reader in played.readers:
            got = dict.fromkeys(n for each in consumed[reader] for n in each.numbers if n in kept)
            if missed := kept - got.keys():
                detail = f"{reader} lacks {len(missed)}, such as {min(missed)}"
                yield Violation("F1", "a member missed rows as its table changed", detail)
            for numbers in grouped(got, played.robots.__getitem__).values():
                if numbers != sorted(numbers):
                    detail = f"{reader}: {numbers}"
                    yield Violation("P3", "a member got a key's rows out of order", detail)


def rounds_reached(record: Record) -> dict[str, int]:
    rounds = record.all(Round)
    return {
        "tables made again under members": max(0, len(rounds) - 1),
        "doublings and erasures that members read across": sum(x.expired for x in rounds),
    }

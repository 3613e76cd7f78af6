"""Frees the room between a held segment's records, on a disk that has none for a copy."""

from collections import deque
from itertools import takewhile

from firth._spool.segment import HEADER, Segment

# Small gaps take many syncs to close, and free next to nothing.
_LEAST_FREED_SHARE = 1 / 16


def compact(segment: Segment) -> None:
    """Moves its held records to the front, and cuts the file behind them.

    Records are copied only into a gap that holds them whole, and their old place is given up only
    afterwards. So a power cut can leave a record twice, but cannot destroy one.
    """
    held = deque(takewhile(lambda record: record.start < segment.held_until, segment.records()))
    spare = segment.held_until - sum(record.end - record.start for record in held)
    if spare < _LEAST_FREED_SHARE * segment.held_until:
        segment.cut(segment.held_until)
        return
    place = 0
    while held:
        gap = held[0].start - place
        moved = bytearray()
        while held and _fits(len(moved) + len(stored := segment.as_stored(held[0])), gap):
            moved += stored
            held.popleft()
        segment.mark_gap(place, place + gap, sync=bool(moved))
        if moved:
            _fill(segment, place, gap, bytes(moved))
            place += len(moved)
        else:
            place = held.popleft().end
    segment.cut(place)


def _fits(size: int, gap: int) -> bool:
    return size == gap or size + HEADER.size <= gap


def _fill(segment: Segment, place: int, gap: int, records: bytes) -> None:
    """The gap's header hides the records until they are on the disk."""
    if rest := gap - len(records):
        records += segment.gap_header(rest)
    segment.overwrite(place + HEADER.size, records[HEADER.size :], sync=True)
    segment.overwrite(place, records[: HEADER.size], sync=True)

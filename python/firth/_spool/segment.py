"""One file of a spool. Each record is the file's marker, a length, a CRC-32 and the data.

A gap takes the place of records that need no second sending. It is a header whose length counts
the whole gap and has its top bit set, and whose CRC-32 is of that length.
"""

import contextlib
import io
import os
import secrets
import struct
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from firth._spool.folders import sync_folder
from firth._spool.index import Slot, stem_of

SUFFIX = ".python"
HEADER = struct.Struct(">8sII")
_GAP = 1 << 31


@dataclass(frozen=True, slots=True)
class Record:
    """A stretch of a segment. If it is not intact, `data` is all of its bytes."""

    segment: "Segment"
    start: int
    end: int
    data: bytes
    intact: bool
    # Its end, or that of the gap behind it.
    next_start: int

    @property
    def name(self) -> str:
        """Sorted by place, and unique in the spool though a record may move to another's."""
        return f"{self.segment.path.stem}-{self.start:010}-{zlib.crc32(self.data):08x}"


class Segment:
    """Only the run that made a segment appends to it, so nothing is ever written after a tear.

    The marker is random and is in the file's name. So neither a row's bytes, nor the blocks of a
    deleted file that a power cut exposes, can pass for a record.

    The index has its confirmed length, which tells damage from a torn write.
    """

    def __init__(self, path: Path, slot: Slot, confirmed: int = 0, is_new: bool = False) -> None:
        self.path = path
        self.slot = slot
        self.confirmed = confirmed
        # The end of its last record that could not be set aside, and so has no other copy.
        self.held_until = 0
        self._marker = bytes.fromhex(path.stem.partition("-")[2])
        self._file = path.open("xb", buffering=0) if is_new else None
        # Confirmed bytes that are gone are read as damage.
        self.size = max(self._file_size(), confirmed)

    @classmethod
    def create(cls, folder: Path, number: int, slot: Slot) -> "Segment":
        stem = stem_of(number, secrets.randbits(64))
        # Takes the slot's room on the disk now, while a failure can still fail the write.
        slot.save(stem, 0, sync=False)
        segment = cls(folder / (stem + SUFFIX), slot, is_new=True)
        sync_folder(folder)
        return segment

    @property
    def is_sealed(self) -> bool:
        return self._file is None or self._file.closed

    def append(self, data: bytes) -> None:
        """Returns once the record is on the disk. The caller then adds it to `size`."""
        assert self._file
        rest = memoryview(self._with_header(data))
        # An interrupted append may have left bytes, which were never confirmed or read.
        self._file.seek(self.size)
        try:
            while rest:
                rest = rest[self._file.write(rest) :]
            os.fsync(self._file.fileno())
        except OSError:
            self._file.truncate(self.size)
            raise

    def confirm(self, length: int) -> None:
        """Lists so many bytes, which are on the disk, in the index."""
        self.confirmed = length
        # The record is safe and will be sent, so a full disk here must not fail its write.
        with contextlib.suppress(OSError):
            self.slot.save(self.path.stem, length, sync=True)

    def confirm_unlisted(self) -> None:
        """Lists the records that the index has missed, through a crash or its own loss."""
        length = max((one.end for one in self.records(self.confirmed) if one.intact), default=0)
        if length > self.confirmed:
            with self.path.open("rb") as file:
                os.fsync(file.fileno())
            self.confirm(length)

    def cursor_at(self, offset: int) -> bytes:
        """A place in this file. Its checksum covers the file's name, so it holds for no other."""
        place = offset.to_bytes(8)
        return place + zlib.crc32(place + self.path.name.encode()).to_bytes(4)

    def offset_in(self, cursor: bytes) -> int:
        """Zero, unless the cursor is a sound one of this file."""
        offset = int.from_bytes(cursor[:8])
        return offset if cursor == self.cursor_at(offset) else 0

    def checksum(self) -> bytes:
        """Of the whole file, as it is now."""
        return zlib.crc32(self.path.read_bytes() if self.path.exists() else b"").to_bytes(4)

    def is_sound_up_to(self, length: int) -> bool:
        """Whether so many bytes are all intact records."""
        sound = (one for one in self.records() if one.intact and one.start < length)
        return sum(min(one.end, length) - one.start for one in sound) == length

    def hold(self, record: Record) -> None:
        self.settle_until(record.start)
        self.held_until = record.end

    def settle_until(self, offset: int) -> None:
        """Has no run read what lies between the last held record and here."""
        # Like the cursor, it only spares duplicates.
        with contextlib.suppress(OSError):
            self.mark_gap(self.held_until, offset, sync=False)

    def mark_gap(self, start: int, end: int, sync: bool) -> None:
        if start + HEADER.size <= end <= self._file_size():
            self.overwrite(start, self.gap_header(end - start), sync)

    def gap_header(self, length: int) -> bytes:
        return HEADER.pack(self._marker, _GAP | length, zlib.crc32((_GAP | length).to_bytes(4)))

    def as_stored(self, record: Record) -> bytes:
        """For bytes that are missing, one stands in, so that it is still read as damage."""
        return self._with_header(record.data) if record.intact else record.data or b"\0"

    def overwrite(self, offset: int, data: bytes, sync: bool) -> None:
        """Takes no room on the disk."""
        with self.path.open("r+b") as file:
            file.seek(offset)
            file.write(data)
            file.flush()
            if sync:
                os.fsync(file.fileno())

    def cut(self, length: int) -> None:
        # In this order, no crash leaves the file shorter than the index says.
        self.mark_gap(length, self.size, sync=True)
        self.slot.save(self.path.stem, length, sync=True)
        if self._file_size() > length:
            os.truncate(self.path, length)
        self.size = self.confirmed = length

    def delete(self) -> None:
        # In this order, no crash leaves a listed segment without its file.
        self.slot.clear()
        self.path.unlink(missing_ok=True)

    def is_in_place(self) -> bool:
        """Whether its path still leads to the file that is being appended to."""
        assert self._file
        try:
            return os.path.samestat(self.path.stat(), os.fstat(self._file.fileno()))
        except FileNotFoundError:
            return False

    def seal(self) -> None:
        if self._file:
            self._file.close()

    def records(self, offset: int = 0) -> Iterator[Record]:
        while offset < self.size:
            record = self.read(offset)
            offset = record.next_start
            yield record

    def read(self, offset: int) -> Record:
        """The record that starts here or behind a gap, or else the bytes up to the next marker."""
        with self.path.open("rb") if self.path.exists() else io.BytesIO() as file:
            start = self._past_gaps(file, offset)
            marker, length, checksum = HEADER.unpack(_header_at(file, start))
            end = start + HEADER.size + length
            if marker == self._marker and length and end <= self.size:
                data = file.read(length)
                if zlib.crc32(data) == checksum:
                    return Record(self, start, end, data, True, self._past_gaps(file, end))
            file.seek(start)
            rest = file.read(self.size - start)
            following = rest.find(self._marker, 1)
            end = self.size if following < 0 else start + following
            return Record(self, start, end, rest[: end - start], False, self._past_gaps(file, end))

    def _past_gaps(self, file: BinaryIO, offset: int) -> int:
        while True:
            header = _header_at(file, offset)
            length: int = HEADER.unpack(header)[1] & ~_GAP
            if header != self.gap_header(length) or not 0 < length <= self.size - offset:
                return offset
            offset += length

    def _with_header(self, data: bytes) -> bytes:
        return HEADER.pack(self._marker, len(data), zlib.crc32(data)) + data

    def _file_size(self) -> int:
        return self.path.stat().st_size if self.path.exists() else 0


def _header_at(file: BinaryIO, offset: int) -> bytes:
    file.seek(offset)
    return file.read(HEADER.size).ljust(HEADER.size)

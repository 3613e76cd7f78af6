"""One file of a spool. Each record is the file's marker, a length, a CRC-32 and the data."""

import contextlib
import io
import os
import secrets
import struct
import zlib
from dataclasses import dataclass
from pathlib import Path

from firth._spool.folders import sync_folder
from firth._spool.index import Slot, stem_of

SUFFIX = ".python"
HEADER = struct.Struct(">8sII")


@dataclass(frozen=True, slots=True)
class Record:
    """A stretch of a segment. If it is not intact, `data` is all of its bytes."""

    segment: "Segment"
    start: int
    end: int
    data: bytes
    intact: bool

    @property
    def name(self) -> str:
        """Unique in the spool, and sorted as the records were written."""
        return f"{self.segment.path.stem}-{self.start:010}"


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
        # The starts and ends of the stretches before such records, which need no second sending.
        self._settled: dict[int, int] = {}
        self._marker = bytes.fromhex(path.stem.partition("-")[2])
        self._file = path.open("xb", buffering=0) if is_new else None
        # Confirmed bytes that are gone are read as damage.
        self.size = max(path.stat().st_size if path.exists() else 0, confirmed)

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
        rest = memoryview(HEADER.pack(self._marker, len(data), zlib.crc32(data)) + data)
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
        offset = length = self.confirmed
        while offset < self.size:
            record = self.read(offset)
            offset = record.end
            if record.intact:
                length = offset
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

    def hold(self, record: Record) -> None:
        if self.held_until < record.start:
            self._settled[self.held_until] = record.start
        self.held_until = record.end

    def skip_settled(self, offset: int) -> int:
        return self._settled.get(offset, offset)

    def cut_after_held(self) -> None:
        # In this order, no crash leaves the file shorter than the index says.
        self.slot.save(self.path.stem, self.held_until, sync=True)
        if self.path.exists() and self.path.stat().st_size > self.held_until:
            os.truncate(self.path, self.held_until)
        self.size = self.confirmed = self.held_until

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

    def read(self, start: int) -> Record:
        """The record that starts here, or else the bytes up to the next marker."""
        with self.path.open("rb") if self.path.exists() else io.BytesIO() as file:
            file.seek(start)
            marker, length, checksum = HEADER.unpack(file.read(HEADER.size).ljust(HEADER.size))
            end = start + HEADER.size + length
            if marker == self._marker and length and end <= self.size:
                data = file.read(length)
                if zlib.crc32(data) == checksum:
                    return Record(self, start, end, data, intact=True)
            file.seek(start)
            rest = file.read(self.size - start)
        following = rest.find(self._marker, 1)
        end = self.size if following < 0 else start + following
        return Record(self, start, end, rest[: end - start], intact=False)

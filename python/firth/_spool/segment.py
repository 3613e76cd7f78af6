"""One file of a spool. Each record is the file's marker, a length, a CRC-32 and the data."""

import contextlib
import os
import secrets
import struct
import zlib
from dataclasses import dataclass
from pathlib import Path

from firth._spool.folders import sync_folder

SUFFIX = ".python"
HEADER = struct.Struct(">8sII")
NOTE_PREFIX = "confirmed-"
NOTE_BYTES = 12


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

    A note beside the file has its confirmed length, which tells damage from a torn write. The note
    is not synced, so after a power cut it may say too little, but never too much.
    """

    def __init__(self, path: Path, is_new: bool = False) -> None:
        self.path = path
        self._marker = bytes.fromhex(path.stem.partition("-")[2])
        self._file = path.open("xb", buffering=0) if is_new else None
        self.note = path.with_name(NOTE_PREFIX + path.stem)
        self.confirmed = self.offset_in(self.note.read_bytes()) if self.note.exists() else 0
        # What was cut from the confirmed bytes is read as damage.
        self.size = max(path.stat().st_size, self.confirmed)

    @classmethod
    def create(cls, folder: Path, number: int) -> "Segment":
        segment = cls(folder / f"{number:012}-{secrets.token_hex(8)}{SUFFIX}", is_new=True)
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

    def save_note(self) -> None:
        # The record is safe and will be sent, so a full disk here must not fail its write.
        with contextlib.suppress(OSError):
            descriptor = os.open(self.note, os.O_WRONLY | os.O_CREAT, 0o666)
            try:
                os.write(descriptor, self.cursor_at(self.confirmed))
            finally:
                os.close(descriptor)

    def cursor_at(self, offset: int) -> bytes:
        """A place in this file. Its checksum covers the file's name, so it holds for no other."""
        place = offset.to_bytes(8)
        return place + zlib.crc32(place + self.path.name.encode()).to_bytes(4)

    def offset_in(self, cursor: bytes) -> int:
        """Zero, unless the cursor is a sound one of this file."""
        offset = int.from_bytes(cursor[:8])
        return offset if cursor == self.cursor_at(offset) else 0

    def delete(self) -> None:
        self.note.unlink(missing_ok=True)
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
        with self.path.open("rb") as file:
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

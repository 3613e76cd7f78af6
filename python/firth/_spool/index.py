"""The list of a spool's segments, which shows when one is missing or has lost its end."""

import os
import struct
import zlib
from dataclasses import dataclass
from pathlib import Path

# A segment's number, its marker and its confirmed length. A checksum fills the rest of a slot.
_FIELDS = struct.Struct(">QQQ")
SLOT_BYTES = 32


@dataclass(frozen=True, slots=True)
class Slot:
    """One segment's place in the index. It is overwritten, so a full disk can still be emptied."""

    index: Path
    position: int

    def save(self, stem: str, confirmed: int, sync: bool) -> None:
        number, marker = stem.split("-")
        self._write(_with_checksum(_FIELDS.pack(int(number), int(marker, 16), confirmed)), sync)

    def clear(self) -> None:
        self._write(bytes(SLOT_BYTES), sync=True)

    def _write(self, data: bytes, sync: bool) -> None:
        descriptor = os.open(self.index, os.O_WRONLY | os.O_CREAT, 0o666)
        try:
            os.pwrite(descriptor, data, self.position * SLOT_BYTES)
            if sync:
                os.fsync(descriptor)
        finally:
            os.close(descriptor)


def read_index(index: Path) -> dict[str, tuple[Slot, int]]:
    """Each listed segment's slot and confirmed length, by the stem of its name."""
    data = index.read_bytes()
    listed = {}
    for position in range(len(data) // SLOT_BYTES):
        saved = data[position * SLOT_BYTES : (position + 1) * SLOT_BYTES]
        if saved == _with_checksum(saved[: _FIELDS.size]):
            number, marker, confirmed = _FIELDS.unpack_from(saved)
            listed[stem_of(number, marker)] = Slot(index, position), confirmed
    return listed


def stem_of(number: int, marker: int) -> str:
    return f"{number:012}-{marker:016x}"


def _with_checksum(fields: bytes) -> bytes:
    return fields + zlib.crc32(fields).to_bytes(SLOT_BYTES - _FIELDS.size)

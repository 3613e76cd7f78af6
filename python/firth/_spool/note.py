"""A file with a length, a CRC-32 and some data.

It is overwritten in place and never synced, so a power cut or a full disk leaves earlier data, or
none.
"""

import contextlib
import os
import struct
import zlib
from pathlib import Path

_HEADER = struct.Struct(">II")


def load_note(path: Path) -> bytes:
    saved = path.read_bytes() if path.exists() else b""
    length, checksum = _HEADER.unpack_from(saved.ljust(_HEADER.size))
    data = saved[_HEADER.size :][:length]
    return data if zlib.crc32(data) == checksum else b""


def save_note(path: Path, data: bytes) -> None:
    with contextlib.suppress(OSError):
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o666)
        try:
            os.pwrite(descriptor, _HEADER.pack(len(data), zlib.crc32(data)) + data, 0)
        finally:
            os.close(descriptor)

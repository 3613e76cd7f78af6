import contextlib
import os
from pathlib import Path

from firth._spool.folders import lock, open_locked, save_file
from firth._spool.segment import Record, Segment


class Cursor:
    """How far the first segment has been sent. Its file also bears the spool's lock.

    It only spares the next run some duplicates, so a disk that is too full for it stops nothing.
    Past damage it holds only while the segment is unchanged, since a sound copy may be put back.
    """

    def __init__(self, folder: Path) -> None:
        self._file = open_locked(folder / "cursor")
        # The checksum that the segment had when the cursor last passed damage in it.
        self._damaged = folder / "damaged"
        self._owes_checksum = False

    @property
    def closed(self) -> bool:
        return self._file.closed

    def lock(self) -> None:
        lock(self._file)

    def load(self, first: Segment) -> int:
        if self._damaged.exists() and self._damaged.read_bytes() != first.checksum():
            self.clear()
        return min(first.offset_in(self._file.read()), first.size)

    def move_past(self, record: Record) -> None:
        self._owes_checksum |= not record.intact
        with contextlib.suppress(OSError):
            if self._owes_checksum:
                save_file(self._damaged, record.segment.checksum())
                self._owes_checksum = False
            os.pwrite(self._file.fileno(), record.segment.cursor_at(record.next_start), 0)

    def clear(self) -> None:
        """Takes no room on the disk."""
        self._file.truncate(0)
        os.fsync(self._file.fileno())
        self._damaged.unlink(missing_ok=True)
        self._owes_checksum = False

    def close(self) -> None:
        self._file.close()

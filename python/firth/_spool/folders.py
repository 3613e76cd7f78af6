"""A spool's folders, whose files' names begin with a number that gives their order."""

import io
import os
import threading
from pathlib import Path

from firth._errors import FirthError

# A process loses its lock on a file when it closes any handle of it, so it opens only one.
_locked: dict[tuple[int, Path], io.FileIO] = {}
_locking = threading.RLock()


def open_locked(path: Path) -> io.FileIO:
    """Opens or creates a file that nobody else can open in this way until it is closed."""
    key = os.getpid(), path.resolve()
    with _locking:
        if key in _locked and not _locked[key].closed:
            raise _taken(path)
        path.touch()
        file = _locked[key] = io.FileIO(path, "r+")
        try:
            lock(file)
        except BaseException:
            file.close()
            raise
        return file


def lock(file: io.FileIO) -> None:
    """Takes the lock, unless this process still has it."""
    import fcntl  # Windows has none, and can still use the rest of the client.

    try:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise _taken(Path(file.name)) from None


def _taken(path: Path) -> FirthError:
    return FirthError("conflict", f"Another writer has the spool {path.parent}")


def number_of(path: Path) -> int:
    return int(path.name.partition("-")[0])


def numbered_files(folder: Path) -> list[Path]:
    return sorted(folder.glob("[0-9]" * 12 + "-*"))


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def save_file(path: Path, data: bytes) -> None:
    """Makes or replaces the file in one step, and returns once it is on the disk."""
    make_folder(path.parent)
    unfinished = path.with_name("unfinished")
    try:
        with unfinished.open("wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        unfinished.replace(path)
    finally:
        unfinished.unlink(missing_ok=True)
    sync_folder(path.parent)


def make_folder(folder: Path) -> None:
    if not folder.is_dir():
        make_folder(folder.parent)
        folder.mkdir(exist_ok=True)
        sync_folder(folder.parent)

import os
from pathlib import Path

from firth._spool.folders import make_folder, numbered_files, sync_folder
from firth._spool.segment import Record


class Refusals:
    """The folder of the writes that the table will not take, and of bytes that were damaged."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def add(self, record: Record, reason: str) -> int:
        """Returns the bytes taken, once they are on the disk. A repeat replaces the same files."""
        text = reason.encode(errors="replace")
        self._save(f"{record.name}.txt", text)
        self._save(f"{record.name}.{'write' if record.intact else 'damaged'}", record.data)
        sync_folder(self.folder)
        return len(text) + len(record.data)

    def writes(self) -> list[Path]:
        return [path for path in numbered_files(self.folder) if path.suffix == ".write"]

    def reason(self, write: Path) -> str:
        return write.with_suffix(".txt").read_text(encoding="utf-8")

    def remove(self, write: Path) -> None:
        write.unlink()
        write.with_suffix(".txt").unlink()

    def size(self) -> int:
        return sum(path.stat().st_size for path in numbered_files(self.folder))

    def _save(self, name: str, data: bytes) -> None:
        make_folder(self.folder)
        unfinished = self.folder / "unfinished"
        with unfinished.open("wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        unfinished.replace(self.folder / name)

from pathlib import Path

from firth._errors import FirthError
from firth._spool.folders import numbered_files, save_file
from firth._spool.segment import Record


class Refusals:
    """The folder of the writes that the table will not take, and of bytes that were damaged."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._unreported = folder / "unreported"

    def add(self, record: Record, reason: str) -> int:
        """Returns the bytes taken, once they are on the disk. A repeat replaces the same files."""
        text = reason.encode(errors="replace")
        suffix = "write" if record.intact else "damaged"
        save_file(self.folder / f"{record.name}.txt", text)
        save_file(self.folder / f"{record.name}.{suffix}", record.data)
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

    def save_unreported(self, failure: FirthError) -> None:
        """Keeps the first failure that no call has raised yet, in case the program ends."""
        if not self._unreported.exists():
            save_file(self._unreported, f"{failure.code}: {failure}".encode(errors="replace"))

    def unreported(self) -> FirthError | None:
        if not self._unreported.exists():
            return None
        code, _, message = self._unreported.read_bytes().decode(errors="replace").partition(": ")
        return FirthError(code, f"In an earlier run, perhaps among others: {message}")

    def forget_unreported(self) -> None:
        self._unreported.unlink(missing_ok=True)

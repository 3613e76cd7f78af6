from collections.abc import Iterable
from pathlib import Path

from firth._errors import FirthError
from firth._spool.folders import numbered_files, save_file
from firth._spool.segment import Record, Segment

_UNREPORTED = "unreported"


class Refusals:
    """The folder of the writes that the table will not take, and of bytes that were damaged."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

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

    def save_unreported(self, failure: FirthError, damage: Record | None = None) -> None:
        """Keeps the first failure that no call has raised yet, in case the program ends.

        Damage is kept apart, under its segment's name and length, since a copy may mend it.
        """
        name = _UNREPORTED
        if damage:
            name += f"_{damage.segment.path.stem}_{max(damage.segment.confirmed, damage.end)}"
        if not (self.folder / name).exists():
            save_file(self.folder / name, f"{failure.code}: {failure}".encode(errors="replace"))

    def forget_mended(self, segments: Iterable[Segment]) -> None:
        by_stem = {segment.path.stem: segment for segment in segments}
        for file in list(self.folder.glob(f"{_UNREPORTED}_*_*")):
            _, stem, length = file.name.split("_")
            if stem in by_stem and by_stem[stem].is_sound_up_to(int(length)):
                file.unlink()

    def unreported(self) -> FirthError | None:
        if not (files := self._unreported_files()):
            return None
        code, _, message = files[0].read_bytes().decode(errors="replace").partition(": ")
        return FirthError(code, f"In an earlier run, perhaps among others: {message}")

    def forget_unreported(self) -> None:
        for file in self._unreported_files():
            file.unlink()

    def _unreported_files(self) -> list[Path]:
        return sorted(self.folder.glob(f"{_UNREPORTED}*"))

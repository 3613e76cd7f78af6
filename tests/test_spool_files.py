"""A spool notices every confirmed byte that leaves its folder, and no crash looks like that."""

import itertools
import os
from pathlib import Path

import pytest

from firth._spool.spool import Spool

# Two records fill a segment.
MAX_BYTES = 16 * 200
RECORDS = [bytes([n]) * 100 for n in range(6)]


def drain(spool: Spool) -> list[bytes | None]:
    """Removes all records, and closes the spool. None stands for a loss that is reported."""
    found: list[bytes | None] = []
    for record in iter(spool.read, None):
        if record.intact or record.start < record.segment.confirmed:
            found.append(record.data if record.intact else None)
        spool.remove(record)
    spool.close()
    return found


def filled(folder: Path) -> Spool:
    spool = Spool(folder, MAX_BYTES)
    for record in RECORDS:
        spool.append(record)
    return spool


@pytest.mark.parametrize("while_open", [False, True])
@pytest.mark.parametrize("harm", ["deleted", "emptied", "older"])
@pytest.mark.parametrize("place", range(3))
def test_a_lost_file_is_reported_once_in_its_place(
    tmp_path: Path, place: int, harm: str, while_open: bool
) -> None:
    spool = filled(tmp_path)
    if not while_open:
        spool.close()
    file = sorted(tmp_path.glob("0*"))[place]
    whole = file.read_bytes()
    kept = int(harm == "older")
    file.unlink()
    if harm != "deleted":
        file.write_bytes(whole[: kept * len(whole) // 2])

    found = drain(spool if while_open else Spool(tmp_path, MAX_BYTES))

    assert found == [*RECORDS[: 2 * place + kept], None, *RECORDS[2 * place + 2 :]]
    assert drain(Spool(tmp_path, MAX_BYTES)) == []
    file.write_bytes(whole)
    assert drain(Spool(tmp_path, MAX_BYTES)) == RECORDS[2 * place : 2 * place + 2]


def test_a_lost_index_is_made_again(tmp_path: Path) -> None:
    filled(tmp_path).close()
    (tmp_path / "index").unlink()
    Spool(tmp_path, MAX_BYTES).close()
    max(tmp_path.glob("0*")).unlink()

    assert drain(Spool(tmp_path, MAX_BYTES)) == [*RECORDS[:4], None]


def test_no_power_cut_raises_a_false_alarm(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Before each sync, every file may be as it was last synced, or as it is now."""
    live = tmp_path / "live"
    live.mkdir()
    synced: dict[str, bytes] = {}
    names: set[str] = set()
    images: set[tuple[tuple[str, bytes | None], ...]] = set()

    def sync(descriptor: int) -> None:
        now = {path.name: path.read_bytes() for path in live.iterdir()}
        choices = [
            {(name, now.get(name)), (name, synced.get(name, b"") if name in names else None)}
            for name in sorted(names | set(now))
        ]
        images.update(itertools.product(*choices))
        if os.path.samestat(os.fstat(descriptor), live.stat()):
            names.clear()
            names.update(now)
        for name, data in now.items():
            if os.path.samestat(os.fstat(descriptor), (live / name).stat()):
                synced[name] = data

    monkeypatch.setattr(os, "fsync", sync)
    for _ in range(2):
        assert drain(filled(live)) == RECORDS
    monkeypatch.setattr(os, "fsync", lambda _: None)

    assert len(images) > 50
    for number, image in enumerate(images):
        folder = tmp_path / str(number)
        folder.mkdir()
        for name, data in image:
            if data is not None:
                (folder / name).write_bytes(data)
        assert None not in drain(Spool(folder, MAX_BYTES)), image

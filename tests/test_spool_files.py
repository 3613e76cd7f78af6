"""A spool notices every confirmed byte that leaves its folder, and no crash looks like that."""

import contextlib
import errno
import itertools
import os
import random
from pathlib import Path

import pytest

import firth
from firth._spool.refusals import Refusals
from firth._spool.segment import Segment
from firth._spool.spool import Spool

# Two records fill a segment.
MAX_BYTES = 16 * 200
ONE_SEGMENT = 1 << 20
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


def filled(folder: Path, max_bytes: int = MAX_BYTES) -> Spool:
    spool = Spool(folder, max_bytes)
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


def remove(spool: Spool, count: int) -> None:
    for record in itertools.islice(iter(spool.read, None), count):
        spool.remove(record)


def no_space(*_: object) -> None:
    raise OSError(errno.ENOSPC, "No space left")


@pytest.mark.parametrize("is_put_back", [False, True])
def test_a_file_is_read_again_only_if_damage_that_was_passed_is_mended(
    tmp_path: Path, is_put_back: bool
) -> None:
    filled(tmp_path, ONE_SEGMENT).close()
    (file,) = tmp_path.glob("0*")
    whole = file.read_bytes()
    file.write_bytes(whole.replace(RECORDS[1], RECORDS[0]))
    for _ in range(2):
        with contextlib.closing(Spool(tmp_path, ONE_SEGMENT)) as spool:
            remove(spool, 2)
    if is_put_back:
        file.write_bytes(whole)

    assert drain(Spool(tmp_path, ONE_SEGMENT)) == RECORDS[0 if is_put_back else 4 :]


def test_a_disk_with_no_room_for_the_cursor_is_emptied(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    spool, pwrite = filled(tmp_path), os.pwrite

    def overwrite(descriptor: int, data: bytes, offset: int) -> int:
        if offset + len(data) > os.fstat(descriptor).st_size:
            no_space()
        return pwrite(descriptor, data, offset)

    monkeypatch.setattr(os, "pwrite", overwrite)
    assert drain(spool) == RECORDS


@pytest.mark.parametrize("sent_before", [0, 6])
def test_a_file_that_a_full_disk_has_ended_is_deleted_once_it_is_sent(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, sent_before: int
) -> None:
    with contextlib.closing(filled(tmp_path, ONE_SEGMENT)) as spool:
        remove(spool, sent_before)
        monkeypatch.setattr(Segment, "append", no_space)
        with pytest.raises(OSError, match="No space"):
            spool.append(b"more")
        remove(spool, 6)

        assert not list(tmp_path.glob("0*"))


def test_a_record_that_cannot_be_set_aside_stays_and_frees_the_room_behind_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Refusals, "add", no_space)
    spool = filled(tmp_path)
    for expected in RECORDS, RECORDS[2:3]:
        spool.queue_held()
        records = list(iter(spool.read, None))
        assert [record.data for record in records] == expected
        for record in records:
            if record.data == RECORDS[2]:
                spool.set_aside(record, "invalid", "It does not fit")
            spool.remove(record)
        with pytest.raises(firth.FirthError, match=r"Left in.*No space.*does not fit"):
            spool.report_failures()
    spool.close()

    assert drain(Spool(tmp_path, MAX_BYTES)) == RECORDS[2:3]


def refuse(spool: Spool, refused: list[bytes]) -> list[bytes]:
    """Removes all records, of which the table refuses these. Gives all that were read."""
    records = list(iter(spool.read, None))
    for record in records:
        if record.data in refused:
            spool.set_aside(record, "invalid", "It does not fit")
        spool.remove(record)
    return [record.data for record in records]


def test_only_the_held_records_of_a_file_are_queued_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Refusals, "add", no_space)
    with contextlib.closing(filled(tmp_path, ONE_SEGMENT)) as spool:
        rounds = [RECORDS, [*RECORDS[1:3], RECORDS[4]], RECORDS[2:3], [], []]
        for queued, refused in itertools.pairwise(rounds):
            spool.queue_held()
            assert refuse(spool, refused) == queued
            assert spool.pending_bytes == 0


def test_a_held_file_stays_in_the_index_when_another_is_made(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Refusals, "add", no_space)
    with contextlib.closing(filled(tmp_path)) as spool:
        refuse(spool, RECORDS[:1])
        spool.append(b"more")
    min(tmp_path.glob("0*")).unlink()

    assert drain(Spool(tmp_path, MAX_BYTES)) == [None, b"more"]


@pytest.fixture
def last_is_held(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setattr(Refusals, "add", no_space)
    with contextlib.closing(filled(tmp_path, ONE_SEGMENT)) as spool:
        refuse(spool, RECORDS[-1:])
    return tmp_path


def test_a_later_run_reads_only_the_held_records_of_a_file(last_is_held: Path) -> None:
    assert drain(Spool(last_is_held, ONE_SEGMENT)) == RECORDS[-1:]


def test_the_room_before_a_held_record_is_freed(last_is_held: Path) -> None:
    assert sum(file.stat().st_size for file in last_is_held.glob("0*")) < 2 * len(RECORDS[-1])


@pytest.mark.parametrize("seed", range(10))
def test_no_power_cut_destroys_a_held_record_that_is_being_moved(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    """Before each sync, either half of what has changed in the file may have reached the disk."""
    monkeypatch.setattr(Refusals, "add", no_space)
    monkeypatch.setattr(os, "fsync", lambda _: None)
    draw = random.Random(seed)
    records = [bytes([n]) * draw.randint(1, 60) for n in range(40)]
    held = [record for record in records if draw.random() < 0.4]
    spool = Spool(tmp_path, ONE_SEGMENT)
    for record in records:
        spool.append(record)
    refuse(spool, held)
    (file,), index = tmp_path.glob("0*"), tmp_path / "index"
    states = [(file.read_bytes(), index.read_bytes())]
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", lambda _: states.append((file.read_bytes(), index.read_bytes())))
        spool.close()
    assert file.stat().st_size < len(states[0][0]) * 2 / 3
    assert drain(Spool(tmp_path, ONE_SEGMENT)) == held

    for (old, _), (new, listed) in itertools.pairwise(states):
        changed = [n for n, byte in enumerate(new) if byte != old[n]] or [0]
        middle = changed[len(changed) // 2]
        for image in new, new[:middle] + old[middle:], old[:middle] + new[middle:]:
            file.write_bytes(image)
            index.write_bytes(listed)
            found = drain(Spool(tmp_path, ONE_SEGMENT))
            assert set(held) <= set(found)
            assert image is not new or list(dict.fromkeys(found)) == held


def test_a_record_that_has_moved_does_not_replace_one_that_was_set_aside_from_its_place(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as patch, contextlib.closing(filled(tmp_path)) as spool:
        first = spool.read()
        assert first
        spool.set_aside(first, "invalid", "It does not fit")
        spool.remove(first)
        patch.setattr(Refusals, "add", no_space)
        refuse(spool, RECORDS[1:2])

    with contextlib.closing(Spool(tmp_path, MAX_BYTES)) as spool:
        refuse(spool, RECORDS)
        assert sorted(file.read_bytes() for file in spool.refusals.writes()) == RECORDS[:2]


@pytest.mark.parametrize(
    ("bytes_put_back", "refused", "is_reported"),
    [(232, [], False), (116, [], True), (0, [], True), (232, RECORDS[2:3], True)],
)
def test_an_earlier_runs_failures_are_dropped_only_if_a_copy_has_mended_them_all(
    tmp_path: Path, bytes_put_back: int, refused: list[bytes], is_reported: bool
) -> None:
    filled(tmp_path).close()
    file = min(tmp_path.glob("0*"))
    whole = file.read_bytes()
    file.write_bytes(damage := bytes(len(whole)))
    with contextlib.closing(Spool(tmp_path, MAX_BYTES)) as spool:
        refuse(spool, [damage, *refused])
    file.write_bytes(whole[:bytes_put_back])

    with (
        contextlib.closing(Spool(tmp_path, MAX_BYTES)) as spool,
        pytest.raises(firth.FirthError) if is_reported else contextlib.nullcontext(),
    ):
        spool.report_failures()


def test_a_failure_is_reported_once_by_whichever_run_asks_first(tmp_path: Path) -> None:
    with contextlib.closing(filled(tmp_path)) as spool:
        record = spool.read()
        assert record
        spool.set_aside(record, "too_large", "It does not fit")
        spool.remove(record)
    drain(Spool(tmp_path, MAX_BYTES))

    with contextlib.closing(Spool(tmp_path, MAX_BYTES)) as spool:
        with pytest.raises(firth.FirthError, match="does not fit") as raised:
            spool.report_failures()
        assert raised.value.code == "too_large"
    with contextlib.closing(Spool(tmp_path, MAX_BYTES)) as spool:
        spool.report_failures()


def test_the_last_record_is_missed_even_after_a_power_cut(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    index, synced = tmp_path / "index", []

    def sync(descriptor: int) -> None:
        if os.path.samestat(os.fstat(descriptor), index.stat()):
            synced.append(index.read_bytes())

    monkeypatch.setattr(os, "fsync", sync)
    with contextlib.closing(filled(tmp_path, ONE_SEGMENT)):
        at_the_cut = synced[-1]
    index.write_bytes(at_the_cut)
    (file,) = tmp_path.glob("0*")
    file.write_bytes(file.read_bytes()[:-1] + b"?")

    assert drain(Spool(tmp_path, ONE_SEGMENT)) == [*RECORDS[:5], None]

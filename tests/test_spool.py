"""The Python client's spool. test_spool_faults.py kills it, and the Java client's."""

import datetime
import decimal
import enum
import errno
import os
import random
import shutil
import socket
import subprocess
import sys
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from pyiceberg.types import LongType

import firth
from dev_cluster import DevCluster
from firth._errors import unavailable
from firth._pipeline import Pipeline
from firth._spool.spool import Spool

SCHEMA = pa.schema([("robot", pa.string()), ("seq", pa.int64())])


@pytest.fixture
def offline() -> Iterator[firth.Client]:
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        with firth.Client(f"http://127.0.0.1:{deaf.getsockname()[1]}") as client:
            yield client


@pytest.fixture
def online(cluster: DevCluster, table: str) -> Iterator[firth.Client]:
    with firth.Client(cluster.url) as client:
        client.create_table(table, SCHEMA, key="robot")
        yield client


def row(seq: int) -> dict[str, Any]:
    return {"robot": "r", "seq": seq}


def written(cluster: DevCluster, table: str) -> list[int]:
    """All that has been acknowledged, in its order."""
    with firth.Client(cluster.url) as client:
        writer = client.writer(table)
        writer.wait_visible(writer.write(row(-1)))
    return list(cluster.read(table, 1).sort_by("_offset")["seq"].to_pylist()[:-1])


def test_clones_of_a_spool_send_its_writes_once_and_each_their_own(
    cluster: DevCluster, table: str, offline: firth.Client, online: firth.Client, tmp_path: Path
) -> None:
    with offline.spooled_writer(table, tmp_path / "image") as writer:
        writer.write(row(0))
        writer.write(pd.DataFrame([row(1)]))
        with pytest.raises(firth.FirthError, match="still in the spool"):
            writer.flush(timeout_s=0)

    for seq in (2, 3, 4):
        clone = shutil.copytree(tmp_path / "image", tmp_path / str(seq))
        with online.spooled_writer(table, clone) as writer:
            writer.write(row(seq))
            writer.flush()
        left = {path.name for path in (clone / table).iterdir()}
        assert left == {"acknowledged", "cursor", "index"}

    assert written(cluster, table) == [0, 1, 2, 3, 4]


def test_a_refused_write_is_kept_blocks_nothing_and_can_be_sent_again(
    cluster: DevCluster, table: str, online: firth.Client, tmp_path: Path
) -> None:
    with online.spooled_writer(table, tmp_path) as writer:
        ids = [writer.write(row(0) | {"new": 1}), writer.write(pd.DataFrame([row(1) | {"new": 1}]))]
        writer.write(row(2))
        with pytest.raises(firth.FirthError, match=r"2 writes failed.*Set aside in"):
            writer.flush()

    with online.spooled_writer(table, tmp_path) as writer:
        refused = list(writer.refused())
        assert [(write.id, "'new'" in write.reason) for write in refused] == [
            (i, True) for i in ids
        ]
        assert refused[0].rows == [row(0) | {"new": 1}]
        cluster.catalog().load_table(table).update_schema().add_column("new", LongType()).commit()
        writer.resend_refused()
        writer.flush()
        assert not list(writer.refused())

    assert written(cluster, table) == [2, 0, 1]


def test_no_write_passes_one_that_was_given_up(
    cluster: DevCluster,
    table: str,
    online: firth.Client,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    send, given_up = Pipeline._send, set[str]()

    def give_up_now_and_then(pipeline: Pipeline) -> None:
        if due := {write.id for write in pipeline._waiting if write.id.endswith("00")} - given_up:
            given_up.update(due)
            pipeline._fail_all(unavailable("The link is down"))
        send(pipeline)

    monkeypatch.setattr(Pipeline, "_send", give_up_now_and_then)
    writer = online.spooled_writer(table, tmp_path)
    for seq in range(450):
        writer.write(row(seq))
    writer.flush()

    assert given_up
    assert written(cluster, table) == list(range(450))


def test_writes_wait_for_their_table_and_a_full_spool_refuses_more(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    with firth.Client(cluster.url) as client:
        writer = client.spooled_writer(table, tmp_path, max_bytes=4000)
        taken: list[str] = []
        with pytest.raises(firth.FirthError, match="is full"):
            taken.extend(writer.write(row(seq)) for seq in range(100))
        assert 3800 < sum(path.stat().st_size for path in (tmp_path / table).iterdir()) <= 4000
        with pytest.raises(firth.FirthError, match="at most 3654 bytes"):
            writer.write({"robot": "r" * 4000})

        client.create_table(table, SCHEMA, key="robot")
        writer.flush()
        writer.write(row(len(taken)))
        writer.flush()

    assert written(cluster, table) == list(range(len(taken) + 1))


class Mode(enum.StrEnum):
    DRIVE = "drive"


def test_values_are_stored_as_a_plain_writer_stores_them(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    values: dict[str, tuple[pa.DataType, Any]] = {
        "robot": (pa.string(), Mode.DRIVE),
        "flag": (pa.bool_(), np.True_),
        "count": (pa.int64(), np.int32(7)),
        "single": (pa.float32(), np.float32(0.1)),
        "doubles": (pa.list_(pa.float64()), np.array([np.nan, -0.0])),
        "price": (pa.decimal128(9, 2), decimal.Decimal("1.25")),
        "day": (pa.date32(), datetime.date(2027, 1, 5)),
        "time": (pa.time64("us"), datetime.time(1, 2, 3, 4)),
        "local": (pa.timestamp("us"), pd.Timestamp("2027-01-05 01:02:03.000004005")),
        "zoned": (pa.timestamp("us", "UTC"), pd.Timestamp("2027-07-05 12:00", tz="Europe/Berlin")),
        "id": (pa.uuid(), uuid.UUID(int=17)),
        "frame": (pa.binary(), bytearray(b"\0\xff")),
        "by_number": (pa.map_(pa.int32(), pa.string()), {1: "\0é"}),
        "pose": (pa.struct([("x", pa.float64())]), {"x": None}),
    }
    given = {name: value for name, (_, value) in values.items()}
    with firth.Client(cluster.url) as client:
        schema = pa.schema([(name, kind) for name, (kind, _) in values.items()])
        client.create_table(table, schema, key="robot")
        writer = client.spooled_writer(table, tmp_path, name="robot-é")
        write_id = writer.write(given)
        writer.flush()

        assert client.writer(table).write(given, id=write_id).result().duplicate_rows == 1
        for unfit in (object(), pd.NaT, np.timedelta64(1, "ns")):
            with pytest.raises(firth.FirthError, match="No column takes"):
                writer.write({"robot": "r", "count": unfit})


def test_a_folder_has_one_writer_of_a_table(offline: firth.Client, tmp_path: Path) -> None:
    with offline.spooled_writer("a.b", tmp_path), offline.spooled_writer("a.c", tmp_path):
        with pytest.raises(firth.FirthError, match="Another writer"):
            offline.spooled_writer("a.b", tmp_path)
        (tmp_path / "a.c" / "000000000001-00.jvm").touch()
    offline.spooled_writer("a.b", tmp_path)
    with pytest.raises(firth.FirthError, match="its own folder"):
        offline.spooled_writer("a.c", tmp_path)


def test_no_write_is_confirmed_into_a_folder_that_was_replaced(tmp_path: Path) -> None:
    spool = Spool(tmp_path / "live", 1 << 20)
    spool.append(b"first")
    shutil.copytree(spool.folder.rename(tmp_path / "old"), spool.folder)

    with pytest.raises(firth.FirthError, match="deleted or replaced"):
        spool.append(b"second")
    spool.close()


def test_no_write_is_confirmed_once_another_process_has_the_lock(tmp_path: Path) -> None:
    spool = Spool(tmp_path, 1 << 20)
    spool.append(b"first")
    (tmp_path / "cursor").read_bytes()  # As a backup would. It ends this process's lock.
    hold = "import os; os.lockf(os.open('cursor', os.O_RDWR), os.F_LOCK, 0); print(); os.read(0, 1)"
    pipe = subprocess.PIPE

    with subprocess.Popen(
        [sys.executable, "-uc", hold], cwd=tmp_path, stdin=pipe, stdout=pipe
    ) as other:
        assert other.stdout
        other.stdout.readline()
        with pytest.raises(firth.FirthError, match="Another writer"):
            spool.append(b"second")
    spool.append(b"third")
    spool.close()
    assert intact_records(tmp_path) == [b"first", b"third"]


def intact_records(folder: Path) -> list[bytes]:
    spool = Spool(folder, 1 << 20)
    records = [record.data for record in iter(spool.read, None) if record.intact]
    spool.close()
    return records


def test_a_record_is_confirmed_only_once_it_and_its_name_are_synced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    synced: dict[int, int] = {}
    is_full = False

    def sync(descriptor: int) -> None:
        if is_full:
            raise OSError(errno.ENOSPC, "No space left")
        synced[os.fstat(descriptor).st_ino] = os.fstat(descriptor).st_size

    monkeypatch.setattr(os, "fsync", sync)
    spool = Spool(tmp_path / "new", 1 << 20)
    spool.append(b"first")
    (file,) = spool.folder.glob("0*")
    paths = tmp_path, spool.folder, file, spool.folder / "index"
    assert synced == {path.stat().st_ino: path.stat().st_size for path in paths}

    is_full = True
    with pytest.raises(OSError, match="No space"):
        spool.append(b"not confirmed")
    is_full = False
    spool.append(b"last")
    spool.close()
    assert intact_records(spool.folder) == [b"first", b"last"]


def test_a_cut_or_a_wrong_byte_anywhere_costs_only_the_records_that_it_hits(tmp_path: Path) -> None:
    records = [random.Random(n).randbytes(24) for n in range(4)]
    spool = Spool(tmp_path, 1 << 20)
    for record in records:
        spool.append(record)
    spool.close()
    (file,) = tmp_path.glob("0*")
    whole = file.read_bytes()

    for place in range(len(whole)):
        hit = place * len(records) // len(whole)
        file.write_bytes(whole[:place])
        assert intact_records(tmp_path) == records[:hit]
        file.write_bytes(whole[:place] + bytes([whole[place] ^ 32]) + whole[place + 1 :])
        assert intact_records(tmp_path) == records[:hit] + records[hit + 1 :]


@pytest.mark.parametrize("harm", ["wrong_byte", "cut_within", "cut_between", "emptied", "torn"])
def test_a_bad_end_of_a_file_is_reported_only_if_it_was_confirmed(
    table: str, offline: firth.Client, online: firth.Client, tmp_path: Path, harm: str
) -> None:
    with offline.spooled_writer(table, tmp_path) as writer:
        ids = [writer.write(row(seq)) for seq in (1, 2)]
    (file,) = (tmp_path / table).glob("0*")
    whole = file.read_bytes()
    harmed, duplicates = {
        "wrong_byte": (whole[:-1] + bytes([whole[-1] ^ 1]), [1, 0]),
        "cut_within": (whole[:-1], [1, 0]),
        "cut_between": (whole[: whole.rindex(whole[:8])], [1, 0]),
        "emptied": (b"", [0, 0]),
        "torn": (whole + whole[:20], [1, 1]),
    }[harm]
    file.write_bytes(harmed)

    with online.spooled_writer(table, tmp_path) as writer:
        if harm != "torn":
            cause = "The disk has damaged" if harm == "wrong_byte" else "deleted, cut or replaced"
            with pytest.raises(firth.FirthError, match=cause):
                writer.flush()
        writer.flush()

    assert len(list(file.parent.glob("refused/*.damaged"))) == (harm != "torn")
    plain = online.writer(table)
    again = [plain.write(row(seq), id=i).result() for seq, i in enumerate(ids, 1)]
    assert [receipt.duplicate_rows for receipt in again] == duplicates


def test_a_deleted_file_is_named_and_its_copy_can_be_put_back(
    cluster: DevCluster, table: str, offline: firth.Client, online: firth.Client, tmp_path: Path
) -> None:
    for seq in range(2):
        with offline.spooled_writer(table, tmp_path) as writer:
            writer.write(row(seq))
    file = max((tmp_path / table).glob("0*"))
    copy = file.rename(tmp_path / "copy")

    with online.spooled_writer(table, tmp_path) as writer:
        writer.write(row(2))
        with pytest.raises(firth.FirthError, match=f"deleted.*{file.name}.*put it back"):
            writer.flush()
    copy.rename(file)
    with online.spooled_writer(table, tmp_path) as writer:
        writer.flush()

    assert written(cluster, table) == [0, 2, 1]


def test_rows_that_the_table_adds_or_rescues_keep_their_place(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    rules = {"firth.unknown-fields": "add", "firth.bad-rows": "rescue"}
    writes = [row(0), row(1) | {"new": 1.5}, row(2), row(3) | {"seq": "bad"}, row(4)]
    with firth.Client(cluster.url) as client:
        client.create_table(table, SCHEMA, key="robot", properties=rules)
        writer, plain = client.spooled_writer(table, tmp_path), client.writer(table)
        ids = [writer.write(rows) for rows in writes]
        writer.flush()
        for write_id, rows in zip(ids, writes, strict=True):
            assert plain.write(rows, id=write_id).result().duplicate_rows == 1

    assert written(cluster, table) == [0, 1, 2, None, 4]
    assert cluster.read(table, 1)["new"].drop_null().to_pylist() == [1.5]

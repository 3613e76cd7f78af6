"""Spooling programs are killed, and their files harmed, while their network comes and goes.

The long form is `SPOOL_KILLS=300 pytest -s tests/test_spool_faults.py`. It also stops the nodes.
With SPOOL_ONLY_POWER_CUTS=1, no confirmed write is destroyed, so every one must arrive.
To have hours pass while the programs are offline, for them and for the cluster, first run:

    cc -shared -fPIC -o /tmp/clock.so tests/shifted_clock.c && head -c8 /dev/zero >/tmp/shift
    export LD_PRELOAD=/tmp/clock.so CLOCK_SHIFT_FILE=/tmp/shift
"""

import contextlib
import os
import random
import socket
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
import pytest

import firth
from dev_cluster import ROOT, DevCluster, clean_environment, eventually
from spark import java_home

KILLS = int(os.environ.get("SPOOL_KILLS", "8"))
IS_LONG = "SPOOL_KILLS" in os.environ
SCHEMA = pa.schema([("robot", pa.string()), ("seq", pa.int64()), ("frame", pa.binary())])
NUMBERS_PER_RUN = 1_000_000
HEADER_BYTES = 16
OFFLINE_S = 3 * 3600


class Disk:
    """A spool's folder, what a power cut may do to it, and worse."""

    def __init__(self, folder: Path, draw: random.Random) -> None:
        self.folder = folder
        self.confirmed: dict[str, int] = {}
        # Confirmed writes that were destroyed on purpose. They may be missing, but not doubled.
        self.destroyed: set[int] = set()
        self._draw = draw
        self._copy: dict[Path, bytes] = {}

    def harms(self) -> list[Callable[[], None]]:
        power_cuts = [self.lose_unconfirmed_tail, self.tear, self.undelete, self.spoil_cursor]
        worse = [self.lose_confirmed_tail, self.restore_copy, self.lose_all]
        if "SPOOL_ONLY_POWER_CUTS" in os.environ:
            return power_cuts
        return power_cuts * (8 if IS_LONG else 1) + worse

    def take_copy(self) -> None:
        self._copy = {path: path.read_bytes() for path in self.folder.iterdir() if path.is_file()}

    def lose_unconfirmed_tail(self) -> None:
        for path in self._segments()[-1:]:
            synced = max(self._confirmed_ends(path), default=0)
            os.truncate(path, self._draw.randint(synced, path.stat().st_size))

    def tear(self) -> None:
        """Adds the start of a record, and perhaps zeros or junk where the rest would be."""
        for path in self._segments()[-1:]:
            data = path.read_bytes()
            filler = self._draw.choice([b"", bytes(4096), self._draw.randbytes(4096)])
            path.write_bytes(data + data[: self._draw.randint(1, 40)] + filler)

    def undelete(self) -> None:
        for path, data in self._copy.items():
            if path.name == "cursor" or not path.exists():
                path.write_bytes(data)

    def spoil_cursor(self) -> None:
        (self.folder / "cursor").write_bytes(self._draw.randbytes(self._draw.randint(0, 12)))

    def lose_confirmed_tail(self) -> None:
        for path in self._segments()[-1:]:
            self._cut(path, max(0, path.stat().st_size - self._draw.randint(1, 5000)))

    def restore_copy(self) -> None:
        self.lose_all()
        self.undelete()

    def lose_all(self) -> None:
        for path in self._segments():
            self._cut(path, 0)
            path.unlink()

    def _cut(self, path: Path, size: int) -> None:
        self.destroyed |= {seq for end, seq in self._confirmed_ends(path).items() if end > size}
        os.truncate(path, size)

    def _segments(self) -> list[Path]:
        return sorted(self.folder.glob("0*"))

    def _confirmed_ends(self, path: Path) -> dict[int, int]:
        data, ends, end = path.read_bytes(), dict[int, int](), 0
        while (start := end + HEADER_BYTES) < len(data):
            end = start + int.from_bytes(data[start - 8 : start - 4])
            seq = self.seq_in(data[start:end])
            if seq is None or end > len(data) or seq in ends.values():
                break
            ends[end] = seq
        return ends

    def seq_in(self, write: bytes) -> int | None:
        """Python's writes begin with their ID and a zero, and Java's with a length and the ID."""
        ids = write[:64].partition(b"\0")[0], write[1 : 1 + sum(write[:1])]
        return next(filter(None, (self.confirmed.get(i.decode("latin-1")) for i in ids)), None)


def advance_clocks(seconds: int) -> None:
    """The kernel's clock stays, so every file then looks that much older."""
    if name := os.environ.get("CLOCK_SHIFT_FILE"):
        with open(name, "r+b") as file:
            shift = int.from_bytes(file.read(), sys.byteorder) + seconds
            file.seek(0)
            file.write(shift.to_bytes(8, sys.byteorder))


def robot_command(language: str, classes: Path) -> list[str]:
    if language == "python":
        return [sys.executable, str(ROOT / "tests/spool/robot.py")]
    path = ["-cp", f"{(ROOT / '.tools/lib').resolve()}/*:{classes}"]
    source = ROOT / "tests/spool/Robot.java"
    subprocess.run([f"{java_home()}/bin/javac", *path, "-d", classes, source], check=True)
    return [
        f"{java_home()}/bin/java",
        "-XX:TieredStopAtLevel=1",
        "-XX:-UsePerfData",
        *path,
        "Robot",
    ]


@pytest.mark.parametrize("language", ["python", "java"])
@pytest.mark.slow
@pytest.mark.timed
def test_each_confirmed_row_arrives_once_and_in_order(
    cluster: DevCluster, table: str, tmp_path: Path, language: str
) -> None:
    firth.Client(cluster.url).create_table(table, SCHEMA, key="robot")
    draw = random.Random(KILLS)
    disk = Disk(tmp_path / table, draw)
    command = robot_command(language, tmp_path)
    environment = clean_environment() | {"PYTHONPATH": str(ROOT / "python")}

    def run_and_kill(run: int, url: str, writes: int, pause_ms: int, outage: bool) -> None:
        numbers = [run * NUMBERS_PER_RUN + 1, NUMBERS_PER_RUN, pause_ms]
        with subprocess.Popen(
            [*command, url, table, str(tmp_path), *map(str, numbers)],
            env=environment,
            stdout=subprocess.PIPE,
            stderr=log,
            text=True,
        ) as robot:

            def confirm(count: int) -> None:
                for _ in range(count):
                    assert robot.stdout
                    seq, write_id = robot.stdout.readline().split()
                    disk.confirmed[write_id] = int(seq)

            try:
                confirm(writes)
                if outage:
                    with contextlib.ExitStack() as stopped:
                        for node in cluster.nodes:
                            stopped.enter_context(node.paused())
                        confirm(700)
                    confirm(700)
            finally:
                robot.kill()
            for seq, write_id in map(str.split, robot.stdout or ()):
                disk.confirmed[write_id] = int(seq)

    def stay_offline(run: int) -> None:
        """In the long form, leaves the backlog of a write each second."""
        run_and_kill(run, offline, OFFLINE_S if IS_LONG else 200, 0, outage=False)
        advance_clocks(OFFLINE_S)

    with socket.socket() as deaf, (tmp_path / "robots.log").open("w") as log:
        deaf.bind(("127.0.0.1", 0))
        offline = f"http://127.0.0.1:{deaf.getsockname()[1]}"
        harms = disk.harms()
        draw.shuffle(harms)
        for run in range(KILLS):
            url = offline if run % 5 in (0, 3) else cluster.url
            if run % 100 == 50:
                stay_offline(run)
            else:
                run_and_kill(run, url, draw.randint(1, 300), 4, outage=IS_LONG and run % 20 == 1)
            harms[run % len(harms)]()
            if run % 3 == 0:
                disk.take_copy()
        stay_offline(KILLS)
        last = (KILLS + 1) * NUMBERS_PER_RUN * 97 + 1
        # Its status is 1, to tell of the writes that it sets aside.
        arguments = [cluster.url, table, str(tmp_path), str(last), "1", "0"]
        subprocess.run([*command, *arguments], env=environment, stdout=log, stderr=log, timeout=600)

    def all_rows() -> pa.Table | None:
        rows = cluster.read(table, 1)
        return rows if last in rows["seq"].to_pylist() else None

    check(eventually(all_rows, "the last write"), disk)


def check(table: pa.Table, disk: Disk) -> None:
    rows = table.sort_by("_offset").to_pylist()
    kept = set(disk.confirmed.values()) - disk.destroyed
    owed = {seq for seq in kept if seq % 97}
    for robot in ("r0", "r1", "r2"):
        arrived = [row["seq"] for row in rows if row["robot"] == robot and row["seq"] in owed]
        assert arrived == sorted(seq for seq in owed if robot == "r0" or seq % 7 == 0)
    for seq, count in Counter(row["seq"] for row in rows).items():
        assert count == (3 if seq % 7 == 0 else 1), f"Write {seq} is doubled or partial"
    assert all(row["frame"] == bytes([row["seq"] % 256]) * (row["seq"] % 1000) for row in rows)
    set_aside = {disk.seq_in(path.read_bytes()) for path in disk.folder.glob("refused/*.write")}
    assert set() < kept - owed <= set_aside
    print(
        f"{KILLS + 1} kills: {len(disk.confirmed)} writes confirmed, {len(owed)} owed and there,"
        f" {len(kept - owed)} set aside, {len(disk.destroyed)} destroyed on the disk"
    )

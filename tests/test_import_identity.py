"""All three commands know a file in one way: each row loads once, or the command stops."""

import gzip
import os
import random
import shutil
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
import pytest

import firth
from dev_cluster import DevCluster

COMMANDS = [["import"], ["import", "--new-files"], ["write"]]
CHANGES = ["copy", "link", "symlink", "move", "touch", "grow", "shorten", "gzip", "crlf", "title"]
OPTIONS = ["--allow-copies", "--again", "--skip-changed", "--append"]


def text(rows: range, title: str = "", end: str = "\n") -> bytes:
    lines = [*([title] if title else []), "robot,n", *(f"robot-{n % 7},{n}" for n in rows)]
    return "".join(line + end for line in lines).encode()


def change(how: str, old: Path, rows: range, new: Path) -> tuple[Path, range]:
    """Makes another form of a file, and gives its path and rows."""
    if how in ("grow", "title"):
        rows = range(rows.start, rows.stop + 10)
    elif how == "shorten":
        rows = rows[: len(rows) // 2 + 1]
    match how:
        case "copy":
            shutil.copy(old, new)
        case "link":
            os.link(old, new)
        case "symlink":
            new.symlink_to(old)
        case "move":
            shutil.copy2(old, new)
            old.unlink()
        case "touch":
            os.utime(old, (1e9, 1e9 + rows.start))
            return old, rows
        case "gzip":
            new.write_bytes(gzip.compress(text(rows)))
        case _:
            title = f"# exported as {new.name}" if how == "title" else ""
            new.write_bytes(text(rows, title, "\r\n" if how == "crlf" else "\n"))
    return new, rows


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_nights_of_files_in_every_form(
    cluster: DevCluster, table: str, tmp_path: Path, seed: int
) -> None:
    draw = random.Random(seed)
    cluster.firth("table", "create", table, "robot string, n long", "--key=robot")
    files: dict[Path, range] = {}
    expected: set[int] = set()

    for night, how in enumerate(draw.sample(CHANGES, len(CHANGES))):
        folder = tmp_path / f"night-{night}"
        folder.mkdir()
        start = night * 100_000
        rows = range(start, start + draw.choice([1, 5, 300, 7500, 30_000]))
        (fresh := folder / "fresh.csv").write_bytes(text(rows))
        command, *mode = draw.choice(COMMANDS)
        cluster.firth(command, table, str(fresh), *mode)
        files[fresh] = rows
        expected.update(rows)

        old = draw.choice([path for path in files if path.exists()])
        other, rows = change(how, old, files[old], folder / "other.csv")
        command, *mode = draw.choice(COMMANDS)
        given = [other, *([old] if old.exists() and draw.random() < 0.3 else [])]
        done = cluster.firth(command, table, *map(str, given), *mode, check=False)
        if done.returncode:
            assert any(option in done.stderr for option in OPTIONS), done.stderr
        else:
            expected.update(rows)

    # A write is visible no later than one that follows it.
    (last := tmp_path / "last.csv").write_bytes(text(range(-7, 0)))
    cluster.firth("write", table, str(last))
    expected.update(range(-7, 0))
    assert sorted(cluster.read(table, len(expected))["n"].to_pylist()) == sorted(expected)


def test_a_first_import_stops_at_copies_among_its_own_files(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (tmp_path / "a.csv").write_bytes(text(range(3)))
    change("gzip", tmp_path / "a.csv", range(3), tmp_path / "b.csv.gz")
    assert "--allow-copies" in cluster.firth("import", table, str(tmp_path), check=False).stderr
    cluster.firth("import", table, str(tmp_path), "--allow-copies")
    assert cluster.read(table, 6).num_rows == 6


@pytest.mark.parametrize("link", [os.link, os.symlink])
def test_a_link_under_other_folder_values_is_never_left_out_in_silence(
    cluster: DevCluster, table: str, tmp_path: Path, link: Callable[[Path, Path], None]
) -> None:
    days = [tmp_path / f"day={n}" for n in (1, 2)]
    for day in days:
        day.mkdir()
    (days[0] / "a.csv").write_bytes(text(range(3)))
    cluster.firth("import", table, str(tmp_path), "--new-files")
    link(days[0] / "a.csv", days[1] / "a.csv")
    for place in tmp_path, days[1]:
        done = cluster.firth("import", table, str(place), "--new-files", check=False)
        assert done.returncode == 1
        assert "day=2" in done.stderr


def test_new_rows_load_under_the_name_of_an_unpacked_file(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    (packed := tmp_path / "log.csv.gz").write_bytes(gzip.compress(text(range(3))))
    cluster.firth("import", table, str(tmp_path), "--new-files")
    packed.unlink()
    (tmp_path / "log.csv").write_bytes(text(range(3, 6)))
    cluster.firth("import", table, str(tmp_path), "--new-files")


def load_by_path_alone(cluster: DevCluster, table: str, path: Path) -> None:
    """This plan leaves nothing of a file's rows or its links, as earlier releases' could."""
    cluster.firth("table", "create", table, "robot string, n long, day long")
    with firth.Client(cluster.url) as client:
        bulk = client.bulk_import(table)
        bulk.plan(table, [str(path.resolve())], new_files=True)
        bulk.write(0, pa.table({"n": [1], "day": [1]}), cluster.filesystem())
        bulk.commit()


@pytest.mark.parametrize(("under", "stops"), [("run=7", False), ("day=2", True)])
def test_a_link_that_an_earlier_release_loaded_does_not_stop_the_job(
    cluster: DevCluster, table: str, tmp_path: Path, under: str, stops: bool
) -> None:
    for folder in under, "day=1":
        (tmp_path / folder).mkdir()
    (target := tmp_path / under / "a.csv").write_text("n\n1\n")
    (tmp_path / "day=1/a.csv").symlink_to(target)
    load_by_path_alone(cluster, table, target)
    done = cluster.firth("import", table, str(tmp_path / "day=1"), "--new-files", check=False)
    assert (done.returncode, "other folder values" in done.stderr) == (stops, stops), done.stderr


@pytest.mark.parametrize("stays", [True, False])
@pytest.mark.parametrize(
    ("name", "copy_name"),
    [("a.csv.gz", "b.csv"), ("a.csv.gz", "b.csv.gz"), ("run=1/a.csv", "run=2/a.csv")],
)
def test_a_copy_of_what_an_earlier_release_loaded_stops_the_job(
    cluster: DevCluster, table: str, tmp_path: Path, name: str, copy_name: str, stays: bool
) -> None:
    def save(path: str, rows: range, level: int) -> Path:
        (file := tmp_path / path).parent.mkdir(exist_ok=True)
        file.write_bytes(gzip.compress(text(rows), level) if path.endswith(".gz") else text(rows))
        return file

    load_by_path_alone(cluster, table, loaded := save(name, range(500), 9))
    job = "import", table, str(tmp_path), "--new-files", "--ignore-folder-columns"
    if not stays:
        save("next.csv", range(600, 603), 0)
        cluster.firth(*job)
        loaded.unlink()
    save(copy_name, range(500), 1)
    assert f"{copy_name} looks like a copy" in cluster.firth(*job, check=False).stderr

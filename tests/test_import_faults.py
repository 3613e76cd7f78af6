"""Whatever happens to planners and workers, a reader sees no table or the whole table."""

import contextlib
import json
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from pyiceberg.exceptions import NoSuchTableError
from pyiceberg.table.snapshots import Operation

from bulk import Bulk, parquet
from dev_cluster import FIRTH, DevCluster, clean_environment, eventually
from ten_imports import ten_imports

PARTS = 200
ROWS = 3 * PARTS

Send = Callable[[], tuple[int, Any]]
Meddler = Callable[[str, Send], tuple[int, Any]]
NO_ANSWER = (503, None)


@contextlib.contextmanager
def polling(cluster: DevCluster, table: str, rows: int) -> Iterator[list[bool]]:
    """Reads all the time, and yields whether each read found the table. It must then be whole."""
    found: list[bool] = []
    stop = threading.Event()

    def poll() -> None:
        catalog, checked = cluster.catalog(), None
        while True:
            last = stop.wait(0.02)
            try:
                loaded = catalog.load_table(table)
            except NoSuchTableError:
                assert not any(found), "The table went away again"
                found.append(False)
            else:
                # Upkeep may soon merge the parts' manifests, which changes no row and adds no file.
                first, *later = loaded.snapshots()
                assert first.sequence_number == 1
                assert first.summary["total-records"] == str(rows)
                for merge in later:
                    assert merge.summary.operation == Operation.REPLACE
                    assert merge.summary["total-records"] == str(rows)
                    assert merge.summary["total-data-files"] == first.summary["total-data-files"]
                if loaded.current_snapshot() != checked:
                    assert sorted(loaded.scan().to_arrow()["n"].to_pylist()) == [*range(rows)]
                    checked = loaded.current_snapshot()
                found.append(True)
            if last:
                return

    with ThreadPoolExecutor(1) as pool:
        reader = pool.submit(poll)
        try:
            yield found
        finally:
            stop.set()
        reader.result()


@contextlib.contextmanager
def meddled(
    cluster: DevCluster, meddler: Meddler, *arguments: str
) -> Iterator[subprocess.Popen[bytes]]:
    """Runs a command whose requests to the node pass through `meddler`. It is killed at the end."""

    class Relay(BaseHTTPRequestHandler):
        def relay(self) -> None:
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"] or 0)) or "null")
            step = "report" if self.command == "PUT" and "/parts/" in self.path else self.path
            status, answer = meddler(
                step.split("/")[-1], lambda: cluster.request(self.command, self.path, body)
            )
            if isinstance(answer, dict) and "nodes" in answer:
                # A command that knew the nodes could pass the relay by.
                answer["nodes"] = []
            with contextlib.suppress(ConnectionError):
                self.send_response_only(status)
                self.send_header("Connection", "close")
                self.end_headers()
                self.wfile.write(json.dumps(answer).encode())

        do_GET = do_PUT = do_POST = relay

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

    with Server(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        command = [FIRTH, *arguments, "--url", f"http://127.0.0.1:{server.server_port}"]
        with subprocess.Popen(command, env={**clean_environment(), **cluster.environment()}) as run:
            try:
                yield run
            finally:
                run.kill()
                server.shutdown()


@pytest.fixture
def job(table: str, tmp_path: Path) -> list[str]:
    for part in range(PARTS):
        rows = pa.table({"n": range(3 * part, 3 * part + 3)})
        (tmp_path / f"{part:03}.parquet").write_bytes(parquet(rows))
    return [table, str(tmp_path), "--parts", str(PARTS), "--id", table]


def missing(cluster: DevCluster, name: str) -> int:
    return len(cluster.request("GET", f"/api/imports/{name}")[1]["missing"])


def test_a_planner_killed_at_every_step(cluster: DevCluster, table: str, job: list[str]) -> None:
    def kill_after(reports: int, send_commit: bool = False) -> None:
        allowed, reached = threading.Semaphore(reports), threading.Event()

        def meddler(step: str, send: Send) -> tuple[int, Any]:
            if step == "commit" or (step == "report" and not allowed.acquire(blocking=False)):
                reached.set()
                if step == "commit" and send_commit:
                    send()
                return NO_ANSWER
            return send()

        with meddled(cluster, meddler, "import", *job, "--workers", "32"):
            assert reached.wait(100)

    with polling(cluster, table, ROWS) as found:
        kill_after(0)
        assert missing(cluster, table) == PARTS
        kill_after(PARTS - 1)
        eventually(lambda: missing(cluster, table) == 1 or None, "the reports under way")
        kill_after(1)
        assert missing(cluster, table) == 0
        assert found
        assert not any(found)
        kill_after(0, send_commit=True)
        assert f"committed {ROWS} row(s) as version 1" in cluster.firth("import", *job).stdout
    assert found[-1]


def test_workers_killed_doubled_and_woken_after_the_commit(
    cluster: DevCluster, table: str, job: list[str]
) -> None:
    cluster.firth("import", "plan", *job)
    asleep, committed = threading.Semaphore(0), threading.Event()
    late: list[Any] = []

    def sleeper(step: str, send: Send) -> tuple[int, Any]:
        if step != "report":
            return send()
        asleep.release()
        committed.wait(100)
        late.append(send())
        return 200, late[-1][1]

    def deaf(step: str, send: Send) -> tuple[int, Any]:
        answer = send()
        if step == "report":
            asleep.release()
        return NO_ANSWER if step == "report" else answer

    with (
        polling(cluster, table, ROWS) as found,
        meddled(cluster, sleeper, "import", "work", table, "--part", "17") as woken,
    ):
        assert asleep.acquire(timeout=100)
        with meddled(cluster, deaf, "import", "work", table, "--share", "0/2"):
            assert asleep.acquire(timeout=100)
        with ThreadPoolExecutor() as twins:
            list(twins.map(lambda _: cluster.firth("import", "work", table), range(2)))
        assert not any(found)
        assert cluster.request("POST", f"/api/imports/{table}/commit")[0] == 200
        committed.set()
        assert woken.wait(100) == 0
    assert late[0] == (200, {"accepted": False})
    assert found[-1]


def test_commit_races_abort(cluster: DevCluster, table: str) -> None:
    rows = pa.table({"n": range(5)})

    def race(round_: int) -> None:
        name = f"{table}_{round_}"
        bulk = Bulk(cluster, name, 1, rows.schema)
        bulk.work(0, parquet(rows))
        head_start_s = 0.015 * round_

        def abort() -> int:
            time.sleep(head_start_s)
            return cluster.request("POST", bulk.path + "/abort", node=1)[0]

        with polling(cluster, name, 5) as found, ThreadPoolExecutor() as pool:
            aborted = pool.submit(abort)
            committed = bulk.call("POST", "/commit")[0]
            assert sorted([committed, aborted.result()]) == [200, 409]
        assert found[-1] == (committed == 200)
        assert bulk.call("POST", "/commit")[0] == committed
        assert bulk.must("GET", "")["state"] == ("committed" if found[-1] else "aborted")

    with ThreadPoolExecutor(4) as rounds:
        list(rounds.map(race, range(8)))


@pytest.mark.timed
def test_ten_imports_at_once_into_a_streaming_table(cluster: DevCluster, table: str) -> None:
    run = ten_imports(cluster, table, waves=1)

    assert len(run.versions) == 10
    assert sorted(cluster.read(table, len(run.rows))["n"].to_pylist()) == sorted(run.rows)
    assert run.slowest_write_s < 10


def test_an_import_passes_over_a_silent_node(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    rows = tmp_path / "rows.csv"
    rows.write_text("n\n1\n2\n")
    with socket.create_server(("127.0.0.1", 0)) as silent:
        urls = f"http://127.0.0.1:{silent.getsockname()[1]},{cluster.url}"
        cluster.firth("import", table, str(rows), "--url", urls)
        assert "the one node" in cluster.firth("drain", "--url", urls, check=False).stderr
    assert cluster.read(table, 2)["n"].to_pylist() == [1, 2]


@pytest.mark.parametrize(("more", "passes"), [("", False), ("r3,3\n", False), (None, True)])
def test_only_one_of_two_racing_commands_writes_a_file(
    cluster: DevCluster, table: str, tmp_path: Path, more: str | None, passes: bool
) -> None:
    create = "table", "create", table, "robot string, n long", "--key=robot"
    cluster.firth(*create, check=False).check_returncode()
    file, copy = tmp_path / "file.csv", tmp_path / "copy.csv"
    file.write_text("robot,n\nr1,1\nr2,2\n")
    # The rival has a copy, a longer one, or another file with the same first row.
    copy.write_text("robot,n\nr1,1\nr9,9\n" if more is None else file.read_text() + more)
    rival: list[int] = []
    first = threading.Lock()

    def meddler(step: str, send: Send) -> tuple[int, Any]:
        """The rival runs just before this command first notes its file."""
        if step == "sent-files":
            with first:
                if not rival:
                    rival.append(cluster.firth("write", table, str(copy), check=False).returncode)
        return send()

    with meddled(cluster, meddler, "write", table, str(file)) as run:
        status = run.wait(120)
    if rival != [0]:
        pytest.fail(f"The rival, which came first, ended with {rival}")
    assert (status == 0) == passes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it tries each earlier night's ID")
def test_a_job_under_one_staging_name_asks_no_more_as_nights_pass(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    stage = f"{table}_stage"
    asked: list[set[str]] = []

    def meddler(step: str, send: Send) -> tuple[int, Any]:
        if step.startswith(stage):
            asked[-1].add(step)
        return send()

    for night in range(4):
        asked.append(set())
        (file := tmp_path / "labels.csv").write_text(f"n\n{night}\n")
        with meddled(cluster, meddler, "import", stage, str(file)) as run:
            if run.wait(120):
                pytest.fail(f"The import of night {night} failed")
        cluster.firth("table", "rename", stage, table, "--replace", check=False).check_returncode()

    assert len(asked[-1]) <= len(asked[1]), "the IDs that it asks about"

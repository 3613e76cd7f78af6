"""Every write of the Python client ends, and its end tells the truth."""

import gc
import os
import subprocess
import sys
import threading
import weakref
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest

import firth
from dev_cluster import ROOT, DevCluster, clean_environment, eventually
from firth._cluster import Cluster
from firth._stream import Stream

EVENTS = pa.schema([("robot", pa.string()), ("n", pa.int64())])
ROW = {"robot": "r", "n": 1}


@pytest.fixture
def client(cluster: DevCluster, table: str) -> Iterator[firth.Client]:
    with firth.Client(cluster.url) as opened:
        opened.create_table(table, EVENTS, key="robot", buckets=1)
        yield opened


class Gate:
    """Holds back the opening of streams, as a slow link would, and counts them."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.reached, self.opened = threading.Event(), threading.Event()
        self.streams = 0
        upgrade = Cluster.upgrade

        def held(*arguments: Any) -> Any:
            self.streams += 1
            self.reached.set()
            self.opened.wait()
            return upgrade(*arguments)

        monkeypatch.setattr(Cluster, "upgrade", held)


@pytest.fixture
def gate(monkeypatch: pytest.MonkeyPatch, client: firth.Client) -> Iterator[Gate]:
    made = Gate(monkeypatch)
    yield made
    made.opened.set()


def test_every_close_waits_and_reports(
    client: firth.Client, table: str, gate: Gate, monkeypatch: pytest.MonkeyPatch
) -> None:
    writer = client.writer(table)
    writer.write(pa.table({"robot": ["r"], "n": ["one"]}))
    waiting: set[int] = set()
    wait = writer._room.wait

    def counted(timeout_s: float) -> None:
        waiting.add(threading.get_ident())
        wait(timeout_s)

    monkeypatch.setattr(writer._room, "wait", counted)
    with ThreadPoolExecutor(3) as threads:
        closes = [threads.submit(c) for c in (writer.close, client.close, client.close)]
        eventually(lambda: len(waiting) + sum(c.done() for c in closes) == 3 or None, "the closes")
        gate.opened.set()

    assert all(isinstance(close.exception(), firth.FirthError) for close in closes)


def test_a_stream_does_not_open_on_a_new_table_of_the_name(
    client: firth.Client, table: str, gate: Gate
) -> None:
    writer = client.writer(table)
    writer.write(ROW)
    gate.reached.wait()
    client.drop_table(table)
    client.create_table(table, EVENTS, key="robot", buckets=1)
    gate.opened.set()

    with pytest.raises(firth.FirthError) as failure:
        writer.close()
    assert failure.value.code == "stale_table"


def test_writes_of_changing_types_share_a_stream(
    cluster: DevCluster, client: firth.Client, table: str, gate: Gate
) -> None:
    writer = client.writer(table)
    kinds = [pa.int64(), pa.float64(), pa.dictionary(pa.int32(), pa.int64())]
    for n in range(30):
        numbers = pa.array([n]).dictionary_encode() if n % 3 == 2 else pa.array([n], kinds[n % 3])
        last = writer.write(pa.table({"robot": ["r"], "n": numbers}))
    gate.opened.set()
    writer.wait_visible(last)

    assert gate.streams < 15
    assert cluster.read(table, 0).sort_by("_offset")["n"].to_pylist() == list(range(30))


def test_a_callback_that_exits_harms_no_write(client: firth.Client, table: str, gate: Gate) -> None:
    writer = client.writer(table)
    writer.write(ROW).add_done_callback(lambda _: sys.exit(1))
    second = writer.write(ROW)
    gate.opened.set()

    assert second.result(30).parts[0].offset == 1


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_child_is_refused_its_parents_writer(client: firth.Client, table: str) -> None:
    writer = client.writer(table)

    if (child := os.fork()) == 0:
        try:
            writer.write(ROW, id="child:1")
        except RuntimeError:
            writer.close()
            os._exit(0)
        finally:
            os._exit(1)

    assert os.waitpid(child, 0)[1] == 0


def test_a_refused_token_does_not_deny_a_write_whose_answer_was_lost(
    cluster: DevCluster, client: firth.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    token = ["good"]
    writer = firth.Client(cluster.url, token=lambda: token[0]).writer(table)
    read = Stream._read

    def lose_the_acknowledgement(stream: Stream, *arguments: Any) -> None:
        def deliver(source: Stream, answer: Any, onward: Any = stream._deliver) -> None:
            if isinstance(answer, dict) and "parts" in answer:
                token[0] = "no good"
                raise ConnectionResetError
            onward(source, answer)

        stream._deliver = deliver
        read(stream, *arguments)

    monkeypatch.setattr(Stream, "_read", lose_the_acknowledgement)
    writer.write(ROW)

    with pytest.raises(firth.FirthError, match="may have been written") as failure:
        writer.close()
    assert failure.value.retry
    assert cluster.read(table, 1).num_rows == 1


def test_a_client_frees_closed_writers_and_closes_those_that_were_dropped_open(
    cluster: DevCluster, client: firth.Client, table: str, tmp_path: Path
) -> None:
    closed = []
    for make in (client.writer, lambda name: client.spooled_writer(name, tmp_path)):
        with make(table) as writer:
            closed.append(weakref.ref(writer))
    del writer
    outcome = client.writer(table).write(ROW)

    def are_freed() -> bool | None:
        gc.collect()
        return not any(reference() for reference in closed) or None

    eventually(are_freed, "the closed writers to be freed", 20)
    client.close()
    assert outcome.done()


def test_a_create_and_a_drop_whose_answers_were_lost_succeed(
    client: firth.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    exchange, changes = Cluster._exchange, Counter[str]()

    def lose_the_first_answer(self: Cluster, method: str, path: str, *rest: Any) -> Any:
        answer = exchange(self, method, path, *rest)
        if method != "GET" and "/tables" in path:
            changes[path] += 1
            if changes[path] == 1:
                raise firth.FirthError("unavailable", "The answer was lost", retry=True)
        return answer

    monkeypatch.setattr(Cluster, "_exchange", lose_the_first_answer)
    client.create_table(f"{table}_new", pa.schema([("robot", pa.string())]), key="robot")
    client.drop_table(f"{table}_new")

    assert [count for path, count in changes.items() if "commitId=" in path] == [2, 2]


def test_a_write_that_fails_at_exit_fails_the_program(
    cluster: DevCluster, client: firth.Client, table: str, tmp_path: Path
) -> None:
    program = f"""
import atexit
atexit.register(print, "an earlier handler ran")
import firth, pyarrow as pa
left_open = open("log", "w")
left_open.write("kept")
firth.Client("{cluster.url}").writer("{table}").write(pa.table({{"robot": ["r"], "n": ["one"]}}))
"""
    done = subprocess.run(
        [sys.executable, "-c", program],
        env={**clean_environment(), "PYTHONPATH": str(ROOT / "python")},
        cwd=tmp_path,
        capture_output=True,
        text=True,
        check=False,
    )

    assert (done.returncode, done.stdout) == (1, "an earlier handler ran\n")
    assert "A write failed" in done.stderr
    assert (tmp_path / "log").read_text() == "kept"


def test_a_learned_address_is_used_only_if_its_node_knows_the_clusters_tag(
    cluster: DevCluster, client: firth.Client, table: str
) -> None:
    client.writer(table)
    inner = client._cluster
    learned = next(node.http for node in cluster.nodes if node.http != cluster.url)
    assert inner.nodes.answers(learned, 30)
    assert inner.nodes._cluster_tag

    # The first is what another cluster would give, and the second is in the form of release 0.5.0.
    for tag in "0" * 16, f"elsewhere/{inner.nodes._cluster_tag}":
        inner.nodes._cluster_tag = tag
        url, connection, _ = inner.upgrade(learned, "firth-arrow/1")
        connection.close()
        assert url == cluster.url


CHILD = """
import atexit, multiprocessing, sys, threading
import firth, pyarrow as pa

def work(url, table, last):
    atexit.register(lambda: writer.write({"robot": "r"}, id="child:100"))
    writer = firth.Client(url).writer(table)
    for thread in threading.enumerate():
        assert thread.daemon or thread is threading.current_thread(), "A join of all would hang"
    def write():
        threading.main_thread().join()
        for n in range(100):
            writer.write({"robot": "r", "n": n}, id=f"child:{n}")
        writer.write(pa.table({"robot": ["r"], "n": [last]}))
    threading.Thread(target=write).start()

if __name__ == "__main__":
    method, url, table, last = sys.argv[1:]
    arguments = url, table, int(last) if last.isdigit() else last
    child = multiprocessing.get_context(method).Process(target=work, args=arguments)
    child.start()
    child.join()
    sys.exit(child.exitcode)
"""


@pytest.mark.parametrize("method", ["fork", "forkserver", "spawn"])
@pytest.mark.parametrize(("last", "status"), [("1", 0), ("one", 1)])
def test_a_child_of_multiprocessing_ends_as_a_program_does(
    cluster: DevCluster,
    client: firth.Client,
    table: str,
    tmp_path: Path,
    method: str,
    last: str,
    status: int,
) -> None:
    (tmp_path / "child.py").write_text(CHILD)

    done = subprocess.run(
        [sys.executable, tmp_path / "child.py", method, cluster.url, table, last],
        env={**clean_environment(), "PYTHONPATH": str(ROOT / "python")},
        check=False,
        timeout=120,
    )

    assert done.returncode == status
    assert all(client.writer(table)._used("r", [f"child:{n}" for n in range(101)]))


IMPORTING_CHILD = """
import multiprocessing, sys

def work(url, table):
    import firth, pyarrow as pa
    firth.Client(url).writer(table).write(pa.table({"robot": ["r"], "n": ["one"]}))

child = multiprocessing.get_context("fork").Process(target=work, args=sys.argv[1:])
child.start()
child.join()
print(child.exitcode)
"""

# Its handler would then wait for the program's children only after the writers are closed.
NO_EARLY_HANDLER = "import sys, firth; print(int('multiprocessing.util' not in sys.modules))"


@pytest.mark.parametrize("program", [IMPORTING_CHILD, NO_EARLY_HANDLER], ids=["child", "parent"])
def test_the_exit_does_not_depend_on_when_the_package_is_imported(
    cluster: DevCluster, client: firth.Client, table: str, program: str
) -> None:
    done = subprocess.run(
        [sys.executable, "-c", program, cluster.url, table],
        env={**clean_environment(), "PYTHONPATH": str(ROOT / "python")},
        stdout=subprocess.PIPE,
        check=True,
        timeout=120,
    )

    assert done.stdout == b"1\n"


WRITE = """
import sys

def connect():
    import firth
    return firth.Client(sys.argv[1]).writer(sys.argv[2])

def write(writer):
    import pyarrow as pa
    writer.write({"robot": "r"}, id="late:1")
    writer.write(pa.table({"robot": ["r"], "n": ["one"]}))
"""

IN_A_LATER_HANDLER = """
import atexit
atexit.register(lambda: write(connect()))
import firth
"""

IN_THE_SHUTDOWN_OF_LOGGING = """
import logging.handlers, firth

class ToFirth(logging.Handler):
    def emit(self, record):
        write(connect())

logging.root.addHandler(logging.handlers.MemoryHandler(10, target=ToFirth()))
logging.warning("kept for the exit")
"""

AT_THE_TOP_OF_A_CHILD = """
import multiprocessing
writer = connect()

def work():
    write(writer)

if __name__ == "__main__":
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([{preloaded!r}])
    child = context.Process(target=work)
    child.start()
    child.join()
    sys.exit(child.exitcode)
"""

LATE_AND_EARLY = {
    "handler": IN_A_LATER_HANDLER,
    "logging": IN_THE_SHUTDOWN_OF_LOGGING,
    "preloaded": AT_THE_TOP_OF_A_CHILD.format(preloaded="firth"),
    "imported": AT_THE_TOP_OF_A_CHILD.format(preloaded="pyarrow"),
}


@pytest.mark.parametrize("case", LATE_AND_EARLY)
def test_nor_on_when_the_writer_is_made(
    cluster: DevCluster, client: firth.Client, table: str, tmp_path: Path, case: str
) -> None:
    (tmp_path / "program.py").write_text(WRITE + LATE_AND_EARLY[case])

    done = subprocess.run(
        [sys.executable, tmp_path / "program.py", cluster.url, table],
        env={**clean_environment(), "PYTHONPATH": str(ROOT / "python")},
        capture_output=True,
        text=True,
        check=False,
        timeout=120,
    )

    assert (done.returncode, "A write failed" in done.stderr) == (1, True), done.stderr
    assert client.writer(table)._used("r", ["late:1"]) == [True]

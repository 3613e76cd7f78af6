"""A signal handler may close a writer, wherever it has interrupted `write`."""

import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pytest

import firth
from dev_cluster import DevCluster

PROGRAM = """
import signal, sys, firth
from firth._pipeline import Pipeline

url, table, moment = sys.argv[1:]
writer = firth.Client(url).writer(table)
signal.signal(signal.SIGTERM, lambda *_: writer.close())
earlier = writer.write(dict(robot="r"))
if moment == "after":
    # Waiting for this one must not give the next its time by chance.
    earlier.result()
submit = Pipeline.submit

def interrupted(*write):
    if moment == "after":
        submit(*write)
    signal.raise_signal(signal.SIGTERM)
    print("closed", earlier.result(0).id is not None)
    if moment == "before":
        submit(*write)

Pipeline.submit = interrupted
try:
    print("written", writer.write(dict(robot="r")).result(0).parts[0].rows)
except RuntimeError as error:
    print(error)
writer.flush()
writer.close()
"""

IN_A_FUTURE = """
import signal, sys, firth

url, table = sys.argv[1:]
writer = firth.Client(url).writer(table)
signal.signal(signal.SIGTERM, lambda *_: writer.close())

# Holding the writer's lock keeps the write from ending before the future's is taken.
with writer._room:
    write = writer.write(dict(robot="r"))
    write.add_done_callback(lambda done: print("written", done.result().parts[0].rows))
    with write._condition:
        signal.raise_signal(signal.SIGTERM)
        print("closed")
"""

IN_A_CLOSE = """
import signal, sys, threading, firth
from firth._pipeline import Pipeline

url, table, close, name = sys.argv[1:]
may_send = threading.Event()
may_send.set()
writer = firth.Client(url, token=lambda: may_send.wait() and "").writer(table)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
signal.signal(signal.SIGINT, signal.default_int_handler)
may_send.clear()
write = writer.write(dict(robot="r"))
write.add_done_callback(lambda done: print("lost" if done.exception() else "written"))
finish, stop = Pipeline.finish, Pipeline.stop

def interrupted(pipeline):
    Pipeline.finish = lambda again: (finish(again), may_send.set())
    signal.raise_signal(signal.Signals[name])

Pipeline.finish = interrupted
Pipeline.stop = lambda pipeline: (stop(pipeline), may_send.set())
if close == "by the program":
    try:
        writer.close()
    except KeyboardInterrupt:
        pass
"""


@pytest.mark.parametrize("close", ["by the program", "at exit"])
@pytest.mark.parametrize(
    ("name", "outcome", "status"), [("SIGTERM", "written", 0), ("SIGINT", "lost", 1)]
)
def test_a_close_that_is_interrupted_hides_no_write(
    cluster: DevCluster, table: str, close: str, name: str, outcome: str, status: int
) -> None:
    assert run(IN_A_CLOSE, cluster, table, close, name, status=status) == [outcome]


@pytest.mark.parametrize(
    ("moment", "outcome"), [("before", "The writer is closed"), ("after", "written 1")]
)
def test_a_signal_handler_closes_a_writer_as_a_write_is_handed_over(
    cluster: DevCluster, table: str, moment: str, outcome: str
) -> None:
    assert run(PROGRAM, cluster, table, moment) == ["closed True", outcome]


def test_a_signal_handler_closes_a_writer_within_a_method_of_a_future(
    cluster: DevCluster, table: str
) -> None:
    assert run(IN_A_FUTURE, cluster, table) == ["closed", "written 1"]


def run(
    source: str, cluster: DevCluster, table: str, *arguments: str, status: int = 0
) -> list[str]:
    with firth.Client(cluster.url) as client:
        client.create_table(table, pa.schema([("robot", pa.string())]), key="robot", buckets=1)

    program = subprocess.run(
        [sys.executable, "-c", source, cluster.url, table, *arguments],
        env={"PYTHONPATH": str(Path(firth.__file__).parents[1])},
        capture_output=True,
        text=True,
        timeout=30,
        check=False,
    )

    assert program.returncode == status, program.stderr
    return program.stdout.splitlines()

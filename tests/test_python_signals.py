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
    print("ended", writer.write(dict(robot="r")).done())
except RuntimeError as error:
    print(error)
"""


@pytest.mark.parametrize(
    ("moment", "outcome"), [("before", "The writer is closed"), ("after", "ended True")]
)
def test_a_signal_handler_closes_a_writer_as_a_write_is_handed_over(
    cluster: DevCluster, table: str, moment: str, outcome: str
) -> None:
    with firth.Client(cluster.url) as client:
        client.create_table(table, pa.schema([("robot", pa.string())]), key="robot", buckets=1)

    program = subprocess.run(
        [sys.executable, "-c", PROGRAM, cluster.url, table, moment],
        env={"PYTHONPATH": str(Path(firth.__file__).parents[1])},
        capture_output=True,
        text=True,
        timeout=30,
        check=True,
    )

    assert program.stdout.splitlines() == ["closed True", outcome]

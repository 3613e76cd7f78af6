"""The status page in a browser, while things go wrong."""

import contextlib
import itertools
import os
import re
import shutil
import signal
import threading
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pytest

from browser import Browser, browser
from dev_cluster import DevCluster, await_exit, dev_cluster, eventually

pytestmark = pytest.mark.skipif(not shutil.which("chromedriver"), reason="needs chromedriver")

SCHEMA = pa.schema([pa.field("robot", pa.string(), nullable=False)])
FLEET = [{"robot": f"r{n}"} for n in range(200)]
IDS = itertools.count()


@pytest.fixture(scope="module")
def page() -> Iterator[Browser]:
    with browser() as opened:
        yield opened


def create(cluster: DevCluster, table: str, buckets: int = 4) -> None:
    catalog = cluster.catalog()
    catalog.create_namespace_if_not_exists("test")
    catalog.create_table(
        table, SCHEMA, properties={"firth.bucket-key": "robot", "firth.buckets": str(buckets)}
    )


def write(cluster: DevCluster, table: str, rows: object, node: int = 0) -> int:
    headers = {"Idempotency-Key": f"w:{next(IDS)}"}
    return cluster.request("POST", f"/api/tables/{table}/writes", rows, headers, node)[0]


@contextlib.contextmanager
def streaming(cluster: DevCluster, table: str, rows: object, node: int = 0) -> Iterator[None]:
    stopping = threading.Event()

    def stream() -> None:
        while not stopping.wait(0.05):
            write(cluster, table, rows, node)

    writer = threading.Thread(target=stream)
    writer.start()
    try:
        yield
    finally:
        stopping.set()
        writer.join()


@contextlib.contextmanager
def store_paused(cluster: DevCluster) -> Iterator[None]:
    (pid,) = cluster.store["pids"]
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def shows(page: Browser, selector: str, pattern: str) -> None:
    """Waits until the text of the selector's matches, one to a line, has the pattern."""
    try:
        eventually(lambda: re.search(pattern, "\n".join(page.texts(selector)), re.DOTALL), pattern)
    except AssertionError as error:
        error.add_note(page.texts("body")[0])
        raise


def busy_points(page: Browser) -> int:
    """How many points of the charts of rates are above zero."""
    return int(
        page.run("""return [...document.querySelectorAll(".spark.rate polyline")]
            .flatMap((line) => [...line.points]).filter((point) => point.y < 25).length""")
    )


def await_refresh(page: Browser) -> None:
    before = page.texts("#source")
    eventually(lambda: page.texts("#source") != before or None, "a refresh")


def test_refused_writes_and_a_hot_key_show(cluster: DevCluster, table: str, page: Browser) -> None:
    create(cluster, table)
    for n in range(60):
        assert write(cluster, table, {"robot": "r", "<b>colour</b>": "red"}, node=n % 3) == 400

    page.open(cluster.url)
    shows(page, "#refusals tr", rf"{table}\s+60\s[^\n]*<b>colour</b>[^\n]*\ninvalid, final")
    page.enter("#filter", table)
    shows(page, "#tables .name", f"^{table}\n60 refused: invalid$")
    with streaming(cluster, table, {"robot": "r"}):
        eventually(lambda: len(page.texts("#tables .hot")) == 1 or None, "one hot bucket")
    assert re.search(rf"60 +{table} +invalid .*colour", cluster.firth("status").stdout)


def test_the_filter_finds_idle_tables_and_they_fit_a_phone(
    cluster: DevCluster, page: Browser
) -> None:
    names = [f"test.idle_{'telemetry_' * 9}{end}" for end in ("north", "south")]
    for name in names:
        cluster.catalog().create_table(name, SCHEMA)
    page.open(cluster.url)
    shows(page, "#nodes", "ready")

    page.enter("#filter", "IDLE_TELEMETRY ")
    shows(page, "#tables .label", "^" + "\n".join(names) + "$")

    page.run('getSelection().selectAllChildren(document.querySelector("#tables .label"))')
    await_refresh(page)
    assert page.run("return getSelection().toString()") == names[0]

    cut = """return [...document.querySelectorAll("#tables td, #nodes td")].filter((cell) =>
        cell.getBoundingClientRect().right > innerWidth || cell.scrollWidth > cell.clientWidth)"""
    for width in (390, 1340):
        page.resize(width, 1200)
        assert page.run(cut) == []
        assert len(page.texts("#tables .number")) == 4


def test_a_slow_answer_does_not_replace_a_later_one(cluster: DevCluster, page: Browser) -> None:
    page.open(cluster.url)
    shows(page, "#nodes", "ready")
    page.run("""const usual = fetch;
        window.fetch = async (url, options) => {
          const response = await usual(url, options);
          if (!url.endsWith("filter=%21")) return response;
          const body = await response.json();
          await new Promise((resolve) => { window.release = resolve; });
          return { ok: true, json: () => body };
        };""")
    page.enter("#filter", "!!")
    shows(page, "#tables", 'No table matches "!!"')
    eventually(lambda: page.run("return Boolean(window.release)") or None, "the slow answer")

    page.run("release()")

    assert page.texts("#tables") == ['No table matches "!!"']


def test_failures_are_plain_to_see_and_erase_nothing(tmp_path: Path, page: Browser) -> None:
    with dev_cluster(tmp_path, nodes=4) as cluster:
        cluster.nodes.pop().stop()  # A drained node is no failure.
        create(cluster, "test.events")
        page.open(cluster.url)
        with streaming(cluster, "test.events", FLEET):
            eventually(lambda: busy_points(page) >= 3 or None, "a chart")
        name = cluster.request("GET", "/api/tables/test.events/buckets")[1]["buckets"][0]["node"]
        owner, spare, last = sorted(cluster.nodes, key=lambda node: node.name != name)
        page.open(last.http)
        shows(page, "#headline", "3 of 3")

        # While the store is paused nobody is taken over, so the page has time to show this state.
        with contextlib.ExitStack() as faults:
            with store_paused(cluster):
                os.kill(owner.pid, signal.SIGKILL)
                faults.enter_context(spare.paused())
                shows(page, "#outage", f"The store s3://firth/ has not served {last.name}")
                shows(page, "#tables tr", r"test.events\s+unknown\s+unknown")
                shows(page, "#nodes", "unreachable.*unreachable")
                assert page.texts("#headline strong")[0] == "unknown"
                assert page.texts("#headline .good, td.number.good") == []

            shows(page, "#headline .warn", "^1 of 3$")
            eventually(lambda: len(page.texts("#tables .moved")) == 4 or None, "moved buckets")
            page.open(last.http)
            for node in (owner, spare):
                shows(page, "#nodes tr", rf"{node.name}\s+failed")
            assert busy_points(page) >= 2

            with last.paused():
                shows(page, "#problem", "Out of date since")
                assert page.texts("main.stale")
            eventually(lambda: not page.texts("main.stale") or None, "the page to recover")
            os.kill(last.pid, signal.SIGKILL)
            shows(page, "#problem", "Out of date since")


def test_each_handoff_counts_once_when_heirs_race(tmp_path: Path, page: Browser) -> None:
    def epochs() -> int:
        table = cluster.request("GET", "/api/tables/test.events/buckets")[1]
        return sum(bucket["epoch"] for bucket in table.get("buckets", []))

    with dev_cluster(tmp_path, nodes=1) as cluster:
        create(cluster, "test.events", buckets=16)
        assert write(cluster, "test.events", FLEET) == 200
        before = epochs()
        os.kill(cluster.nodes[0].pid, signal.SIGKILL)
        await_exit(cluster.nodes[0].pid)

    def adds_up() -> bool | None:
        return 16 <= sum(map(int, page.texts("#handoffs .count"))) == epochs() - before or None

    with dev_cluster(tmp_path, nodes=3) as cluster:
        page.open(cluster.url)
        eventually(adds_up, "a handoff for each new epoch")
        await_refresh(page)
        eventually(adds_up, "the handoffs to stay so")

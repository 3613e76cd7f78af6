"""The status page in a browser, while things go wrong."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import threading
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from browser import Browser, browser
from bulk import Bulk, parquet
from dev_cluster import DevCluster, Node, await_exit, dev_cluster, eventually

pytestmark = pytest.mark.skipif(not shutil.which("chromedriver"), reason="needs chromedriver")

SCHEMA = pa.schema([pa.field("robot", pa.string(), nullable=False)])
FLEET = [{"robot": f"r{n}"} for n in range(200)]
IDS = itertools.count()
LINES = 'return document.querySelectorAll(".spark.rate polyline").length'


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


def cut_from_store(cluster: DevCluster, node: Node) -> None:
    url = cluster.store["endpoint"] + "/_firth/faults"
    body = json.dumps(
        {"faults": [{"kind": "CUT", "access_key": node.name, "fraction": 1}]}
    ).encode()
    call = AWSRequest("POST", url, {"Content-Type": "application/json"}, body)
    keys = Credentials("admin", cluster.store["secret_key"])
    S3SigV4Auth(keys, "s3", cluster.store["region"]).add_auth(call)
    urllib.request.urlopen(urllib.request.Request(url, body, dict(call.headers))).close()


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


def owner_first(cluster: DevCluster) -> list[Node]:
    """The owner, and then the nodes that follow it by name. The next two keep its charts."""
    name = cluster.request("GET", "/api/tables/test.events/buckets")[1]["buckets"][0]["node"]
    return sorted(cluster.nodes, key=lambda node: (node.name < name, node.name))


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
    shows(page, "#tables .name", f"^{table}\n60 refused: invalid")
    with streaming(cluster, table, {"robot": "r"}):
        eventually(lambda: len(page.texts("#tables .hot")) == 1 or None, "one hot bucket")
    assert re.search(rf"60 +{table} +invalid .*colour", cluster.firth("status").stdout)
    shows(page, "#refused tr", r"writer w\s+\d+")
    shows(page, "#refusal-count", f'Only of tables that match "{table}"')


def test_a_phone_shows_owners_and_keeps_the_filter_in_place(
    cluster: DevCluster, table: str, page: Browser
) -> None:
    create(cluster, table)
    write(cluster, table, FLEET)
    write(cluster, table, {"colour": "red"})
    owner = cluster.request("GET", f"/api/tables/{table}/buckets")[1]["buckets"][0]["node"]
    top = 'return document.querySelector("#filter").getBoundingClientRect().top'
    page.open(cluster.url)
    page.resize(360, 800)
    shows(page, "#refusals", table)
    before = page.run(top)

    page.enter("#filter", "!")
    shows(page, "#tables", "No table matches")
    assert page.run(top) == before
    page.enter("#filter", table)
    shows(page, "#tables .place", f"On cell 1: {owner}")
    page.resize(1340, 1200)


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


def test_an_import_shows_how_far_it_got_and_why_it_stopped(
    cluster: DevCluster, table: str, page: Browser
) -> None:
    rows = parquet(pa.table({"robot": ["r"]}, schema=SCHEMA))
    aborted = Bulk(cluster, f"{table}_a", 4, SCHEMA)
    aborted.work(0, rows)
    aborted.must("POST", "/abort")
    short = Bulk(cluster, f"{table}_b", 1, SCHEMA, expected_rows=777)
    short.work(0, rows)
    assert short.call("POST", "/commit")[0] == 409

    page.open(cluster.url)

    shows(page, "#imports tr", rf"{table}_a\s+aborted\s+1 of 4")
    shows(page, "#imports tr", rf"{table}_b\s+open\s+failed\s+1 of 1\s+Commit: [^\n]*777")
    short.must("POST", "/abort")


def row_of(page: Browser, card: str, text: str) -> str:
    shows(page, f"{card} tr", re.escape(text))
    return next(row for row in page.texts(f"{card} tr") if text in row)


def test_a_missing_part_does_not_read_as_a_count(
    cluster: DevCluster, table: str, page: Browser
) -> None:
    bulk = Bulk(cluster, table, 1, SCHEMA)
    page.open(cluster.url)
    shown = row_of(page, "#imports", table)
    bulk.must("POST", "/abort")

    assert "Part 0 is missing" in shown


def test_an_import_shows_the_rows_that_it_set_aside(
    cluster: DevCluster, table: str, tmp_path: Path, page: Browser
) -> None:
    (tmp_path / "a.csv").write_text("n\n1\n" + "x\n" * 777)
    cluster.firth("import", table, str(tmp_path), "--schema=n long", "--max-bad-rows=777")
    page.open(cluster.url)

    assert "777" in row_of(page, "#imports", table).split()


def test_the_filter_finds_refusals_behind_those_of_many_other_tables(
    tmp_path: Path, page: Browser
) -> None:
    with dev_cluster(tmp_path, nodes=1) as cluster:
        create(cluster, "test.first")
        for name in ["test.first", *["test.worst"] * 3, *(f"test.missing{n}" for n in range(25))]:
            write(cluster, name, {"colour": "red"})
        page.open(cluster.url)
        shows(page, "#refusals .name", "^test.worst\n")
        shows(page, "#refusal-count", "of at least")
        page.enter("#filter", "first")
        shows(page, "#refusals .name", r"^(test.first\s*)+$")

        assert "refused" in row_of(page, "#tables", "test.first")


def test_lists_say_that_they_are_cut(cluster: DevCluster, page: Browser) -> None:
    page.open(cluster.url)
    page.run("""const usual = fetch;
        window.fetch = async (url, options) => {
          const body = await (await usual(url, options)).json();
          const many = { more: true, table_count: 50, lagging_count: 42, handoff_count: 77 };
          return { ok: true, json: () => ({ ...body, ...many }) };
        };
        document.onvisibilitychange();""")

    shows(page, "#table-count", "of 42 that lag")
    shows(page, "#more-imports", "open ones first")
    shows(page, "#handoff-count", "of at least 77")


@pytest.mark.timed
def test_a_node_that_has_not_heard_of_its_takeover_is_listed_once_without_buckets(
    tmp_path: Path, page: Browser
) -> None:
    with dev_cluster(tmp_path, nodes=3) as cluster:
        create(cluster, "test.events")
        write(cluster, "test.events", FLEET)
        owner, heir, _ = owner_first(cluster)
        cut_from_store(cluster, owner)
        page.open(heir.http)
        shows(page, "#nodes tr", rf"{owner.name}\s+failed")

        page.open(owner.http)

        shows(page, "#headline", "2 of 3")
        shows(page, "#headline strong", "^unknown")
        assert page.run(f"""return document.querySelector('[title*="{owner.name},"]')""") is None


@pytest.mark.timed
def test_failures_are_plain_to_see_and_erase_nothing(tmp_path: Path, page: Browser) -> None:
    with dev_cluster(tmp_path, nodes=4) as cluster:
        create(cluster, "test.events")
        write(cluster, "test.events", FLEET)
        drained = owner_first(cluster)[-1]
        os.kill(drained.pid, signal.SIGTERM)
        cluster.nodes.remove(drained)
        page.open(cluster.nodes[0].http)
        with streaming(cluster, "test.events", FLEET):
            eventually(lambda: busy_points(page) >= 3 or None, "a chart")
        await_exit(drained.pid)
        owner, last, spare = owner_first(cluster)
        page.open(last.http)
        shows(page, "#headline", "3 of 3")  # A drained node is no failure.
        eventually(
            lambda: len(page.texts("#tables .bucket:not(.unowned)")) == 4 or None, "the owners"
        )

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
            with streaming(cluster, "test.events", FLEET, cluster.nodes.index(last)):
                eventually(lambda: len(page.texts("#tables .moved")) == 4 or None, "moved buckets")
            page.open(last.http)
            for node in (owner, spare):
                shows(page, "#nodes tr", rf"{node.name}\s+failed")
            # The outage is a gap, with the dead owner's line before it.
            eventually(lambda: page.run(LINES) >= 2 or None, "both parts of the chart")
            assert busy_points(page) >= 2
            shows(page, "#handoffs", rf"{owner.name}\n[^\n]*\s+4\s")

            with last.paused():
                shows(page, "#problem", "Out of date since")
                assert page.texts("main.stale")
            eventually(lambda: not page.texts("main.stale") or None, "the page to recover")
            os.kill(last.pid, signal.SIGKILL)
            shows(page, "#problem", "Out of date since")

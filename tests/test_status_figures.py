"""The status gives whole figures, and says so when a list is cut."""

import re
import shutil
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import Consumer, TopicPartition

from browser import Browser, browser
from dev_cluster import DevCluster, dev_cluster, eventually
from test_damage import put
from test_status_page import shows

pytestmark = [
    pytest.mark.skipif(not shutil.which("chromedriver"), reason="needs chromedriver"),
    pytest.mark.xdist_group("status-figures"),
]


@pytest.fixture(scope="module")
def own(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    """Its second node has no Kafka port."""
    with (
        dev_cluster(tmp_path_factory.mktemp("figures"), nodes=2) as cluster,
        cluster.restarted(cluster.nodes[1]),
    ):
        yield cluster


@pytest.fixture
def page(own: DevCluster) -> Iterator[Browser]:
    with browser() as opened:
        opened.open(own.url)
        yield opened


def create(cluster: DevCluster, table: str, buckets: int) -> None:
    cluster.firth("table", "create", table, "robot string", "--key=robot", f"--buckets={buckets}")


def write(cluster: DevCluster, table: str, write_id: str, rows: object) -> Any:
    path = f"/api/tables/{table}/writes"
    return cluster.request("POST", path, rows, {"Idempotency-Key": write_id})


def commit(cluster: DevCluster, group: str, offset: TopicPartition) -> None:
    consumer = Consumer({"bootstrap.servers": cluster.nodes[0].kafka, "group.id": group})
    consumer.commit(offsets=[offset], asynchronous=False)
    consumer.close()


def await_lag(cluster: DevCluster, group: str, rows: int, node: int) -> None:
    def shown() -> bool | None:
        groups = cluster.request("GET", "/api/cluster", node=node)[1]["groups"]
        return [each["rows"] for each in groups if each["group"] == group] == [rows] or None

    eventually(shown, f"a lag of {rows} on node {node}")


def test_partitions_without_an_offset_count_in_a_lag(own: DevCluster, page: Browser) -> None:
    create(own, "lag.partial", 4)
    assert write(own, "lag.partial", "a", [{"robot": f"r{n}"} for n in range(400)])[0] == 200
    first = own.read("lag.partial", 400)["_bucket"].to_pylist().count(0)

    commit(own, "partial", TopicPartition("lag.partial", 0, 10))

    await_lag(own, "partial", 390, node=0)
    shows(page, "#groups tr", rf"partial\s+lag.partial\s+{first - 10} to 390")
    assert f"{first - 10} to 390" in own.firth("status").stdout
    metrics = urllib.request.urlopen(f"{own.url}/metrics").read().decode()
    assert 'lag_rows{group="partial",table="lag.partial"} 390.0' in metrics


def test_any_node_gives_a_lag_beside_a_damaged_group(own: DevCluster) -> None:
    create(own, "lag.beside", 1)
    assert write(own, "lag.beside", "a", [{"robot": "r"}] * 30)[0] == 200
    for group in "sound", "damaged":
        commit(own, group, TopicPartition("lag.beside", 0, 10))
    await_lag(own, "sound", 20, node=1)
    key = next(key for key in own.list_keys() if key.startswith("groups/damaged"))
    record = own.get(key)

    put(own, key, b"no record")
    assert write(own, "lag.beside", "b", [{"robot": "r"}] * 5)[0] == 200

    try:
        await_lag(own, "sound", 25, node=0)
        await_lag(own, "sound", 25, node=1)
    finally:
        put(own, key, record)


def test_a_list_of_senders_says_that_it_is_cut(own: DevCluster, page: Browser) -> None:
    create(own, "bad.rows", 1)

    def refuse_all() -> None:
        """Senders are named for only a minute."""
        for robot in range(15):
            assert write(own, "bad.rows", f"robot-{robot}:1", {"robot": {}})[0] == 400

    refuse_all()
    assert re.search(r"MOST REFUSED SENDER.*\(10 of 15\)", own.firth("status").stdout, re.DOTALL)
    refuse_all()
    shows(page, "#refused-sender-count", "10 of at least 15")


def test_an_old_open_import_is_listed_before_later_ones(
    own: DevCluster, page: Browser, tmp_path: Path
) -> None:
    (tmp_path / "a.csv").write_text("a\n1\n")
    for name in "old", "later":
        own.firth("import", "plan", f"left.{name}", str(tmp_path / "a.csv"), "--id", name)
    own.firth("import", "abort", "later")

    listed = own.request("GET", "/api/imports?limit=1")[1]

    assert ([each["id"] for each in listed["imports"]], listed["more"]) == (["old"], True)
    page.open(own.url)
    shows(page, "#imports .name", "^old.*later")

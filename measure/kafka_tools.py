"""Runs Kafka's own tools, standalone Connect and Flink's Kafka source against `firth dev`.

python -m measure.kafka_tools [verifiable] [admin] [connect] [flink]
"""

import contextlib
import functools
import json
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

from dev_cluster import ROOT, DevCluster, clean_environment, dev_cluster, eventually
from spark import java_home

TOOLS = "org.apache.kafka.tools."
CLIENT_SETTINGS = {
    "request.timeout.ms": 5000,
    # VerifiableProducer sets no retries, which turns idempotence off.
    "retries": 1_000_000,
    "enable.metrics.push": "false",
}


@functools.cache
def libraries(project: str) -> str:
    goal = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath"
    with tempfile.NamedTemporaryFile() as file:
        maven = ["./mvnw", "-q", "-B", "-f", f"measure/{project}", goal]
        subprocess.run([*maven, f"-Dmdep.outputFile={file.name}"], cwd=ROOT, check=True)
        return Path(file.name).read_text()


def until(done: Callable[[], bool], what: str) -> None:
    eventually(lambda: done() or None, what, 180)


class Tools:
    def __init__(self, cluster: DevCluster) -> None:
        self.cluster = cluster
        self.brokers = ",".join(node.kafka for node in cluster.nodes)
        settings = self.properties("client", CLIENT_SETTINGS)
        self.connection = f"--bootstrap-server {self.brokers} --command-config {settings}"

    def properties(self, name: str, settings: dict[str, Any]) -> Path:
        path = self.cluster.directory / f"{name}.properties"
        path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
        return path

    @contextlib.contextmanager
    def running(self, name: str, arguments: str, project: str = "kafka-tools") -> Iterator[Path]:
        """Runs a Java program during the block, and gives the file of its output."""
        output = self.cluster.directory / f"{name}.out"
        command = self.java(arguments, project)
        with (
            output.open("a") as out,
            subprocess.Popen(command, env=clean_environment(), stdout=out, stderr=out) as process,
        ):
            try:
                yield output
            finally:
                process.terminate()

    def java(self, arguments: str, project: str = "kafka-tools") -> list[str]:
        return [f"{java_home()}/bin/java", "-Xmx1g", "-cp", libraries(project), *arguments.split()]

    def consumer_groups(self, arguments: str) -> str:
        tool = f"{TOOLS}consumer.group.ConsumerGroupCommand {self.connection} {arguments}"
        return subprocess.check_output(self.java(tool), stderr=subprocess.STDOUT, text=True)

    def committed(self, group: str) -> int:
        """The sum of a group's offsets, as `kafka-consumer-groups` shows them."""
        shown = self.consumer_groups(f"--describe --group {group}")
        return sum(map(int, re.findall(rf"^{group} +\S+ +\d+ +(\d+)", shown, re.M)))

    def create(self, table: str) -> None:
        self.cluster.firth(
            "table", "create", table, "n long not null", "--key", "n", "--buckets", "4"
        )

    def write(self, table: str, numbers: range) -> None:
        rows, headers = [{"n": n} for n in numbers], {"Idempotency-Key": f"from:{numbers.start}"}
        assert self.cluster.request("POST", f"/api/tables/{table}/writes", rows, headers)[0] == 200

    def verifiable(self) -> None:
        for protocol in "classic", "consumer":
            self.verify_group(protocol, count=60_000)

    def verify_group(self, protocol: str, count: int) -> None:
        """A second member joins, and then the coordinator is paused until all has been read."""
        table = f"tools.{protocol}"
        self.cluster.firth("table", "create", table, "--kafka", "raw")
        where = f"{self.connection} --topic {table}"
        producer = f"{TOOLS}VerifiableProducer {where} --max-messages {count} --throughput 1000"
        consumer = f"{TOOLS}VerifiableConsumer {where} --group-id {protocol} --verbose"
        consumer += f" --group-protocol {protocol} --reset-policy earliest"
        with (
            self.running(f"{protocol}-producer", producer) as sent,
            self.running(f"{protocol}-first", consumer) as first,
        ):
            until(lambda: bool(events("offsets_committed", first)), "the first member's commit")
            with self.running(f"{protocol}-second", consumer) as second:
                until(lambda: bool(events("offsets_committed", second)), "the second's commit")
                state = self.consumer_groups(f"--describe --state --group {protocol}")
                before = len(events("partitions_assigned", first, second))
                with next(node for node in self.cluster.nodes if node.kafka in state).paused():
                    until(lambda: len(events("record_data", first, second)) >= count, "all records")
                rebalances = len(events("partitions_assigned", first, second)) - before
                until(lambda: self.committed(protocol) == count, "the last commits")
        rows = self.cluster.read(table, count).to_pylist()
        stored = sorted((int(row["_value"]), row["_bucket"], row["_offset"]) for row in rows)
        assert [value for value, _, _ in stored] == list(range(count))
        for records in events("producer_send_success", sent), events("record_data", first, second):
            assert sorted((int(x["value"]), x["partition"], x["offset"]) for x in records) == stored
        commits = [
            [x for x in events("offsets_committed", f) if x["success"]] for f in (first, second)
        ]
        gap = max(b["timestamp"] - a["timestamp"] for own in commits for a, b in pairwise(own))
        print(f"  {protocol}: commits stopped for {gap} ms, with {rebalances} new assignments")

    def admin(self) -> None:
        self.create("tools.admin")
        self.write("tools.admin", range(1000))
        group = "--group by-hand --topic tools.admin"
        self.consumer_groups(f"--reset-offsets {group} --to-latest --execute")
        self.consumer_groups(f"--reset-offsets {group} --shift-by -10 --execute")
        assert self.committed("by-hand") == 960
        console = f"{TOOLS}consumer.ConsoleConsumer {self.connection} {group} --max-messages 40"
        subprocess.run(self.java(console), check=True, capture_output=True, timeout=120)
        assert self.committed("by-hand") == 1000
        self.consumer_groups(f"--delete-offsets {group}:0")
        assert 0 < self.committed("by-hand") < 1000
        assert re.search("by-hand +Classic +Empty", self.consumer_groups("--list --state --type"))
        self.consumer_groups("--delete --group by-hand")
        assert "by-hand" not in self.consumer_groups("--list")

    def connect(self) -> None:
        """A source copies a file to a table and a sink copies that to a file, across a restart."""
        self.cluster.firth("table", "create", "tools.lines", "--kafka", "raw")
        source, sink = self.cluster.directory / "source.txt", self.cluster.directory / "sink.txt"
        strings = "org.apache.kafka.connect.storage.StringConverter"
        worker = {
            "bootstrap.servers": self.brokers,
            "listeners": "http://127.0.0.1:0",
            "key.converter": strings,
            "value.converter": strings,
            "offset.storage.file.filename": self.cluster.directory / "connect.offsets",
            "plugin.discovery": "service_load",
            "producer.enable.idempotence": "true",
            **{f"{x}.enable.metrics.push": "false" for x in ("producer", "consumer", "admin")},
        }
        reads = {"name": "source", "connector.class": "FileStreamSource", "topic": "tools.lines"}
        writes = {"name": "sink", "connector.class": "FileStreamSink", "topics": "tools.lines"}
        files = {"worker": worker, "in": {**reads, "file": source}, "out": {**writes, "file": sink}}
        paths = " ".join(str(self.properties(name, each)) for name, each in files.items())
        sink.touch()
        for numbers in range(50_000), range(50_000, 100_000):
            with source.open("a") as file:
                file.writelines(f"line {n}\n" for n in numbers)
            with self.running("connect", f"org.apache.kafka.connect.cli.ConnectStandalone {paths}"):
                until(lambda: sink.stat().st_size >= source.stat().st_size, "the sink's lines")
        assert sorted(sink.read_text().splitlines()) == sorted(source.read_text().splitlines())

    def flink(self) -> None:
        """A job that starts without a savepoint goes on from the offsets of its group."""
        self.create("tools.flink")
        job = f"{ROOT}/measure/flink/ReadTopic.java {self.brokers} tools.flink flink"

        def run_up_to(end: int) -> list[int]:
            self.write("tools.flink", range(end - 10_000, end))
            with self.running("flink", job, "flink") as output:
                until(lambda: "flink" in self.consumer_groups("--list"), "Flink's first commit")
                until(lambda: self.committed("flink") == end, "Flink's last commit")
            return sorted(map(int, re.findall(r'\{"n":(\d+)\}', output.read_text())))

        for end in 10_000, 20_000:
            assert run_up_to(end) == list(range(end))


def events(name: str, *outputs: Path) -> list[Any]:
    """What the verifiable clients have printed, less a line that is not whole yet."""
    lines = (line for output in outputs for line in output.read_text().split("\n")[:-1])
    return [json.loads(line) for line in lines if f'"name":"{name}"' in line]


def main() -> None:
    directory = Path(tempfile.mkdtemp(prefix="firth-kafka-tools-"))
    print(f"The programs' output goes to {directory}")
    with dev_cluster(directory, nodes=3) as cluster:
        tools = Tools(cluster)
        for part in sys.argv[1:] or ["verifiable", "admin", "connect", "flink"]:
            began = time.monotonic()
            getattr(tools, part)()
            print(f"{part}: passed in {time.monotonic() - began:.0f} s", flush=True)


if __name__ == "__main__":
    main()

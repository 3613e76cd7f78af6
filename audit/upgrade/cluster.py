"""One store, on which nodes of any release can be started."""

import itertools
import json
import secrets
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import RESTError
from pyiceberg.table import Table

from audit.clients.http import PAST_ANY_PAUSE, Http, Reply
from audit.cluster.local import Process, environment, free_ports
from audit.cluster.target import Store, Target
from audit.upgrade.releases import Release

BUCKET, PREFIX = "firth", "upgrade/"

T = TypeVar("T")


def tries(what: str, limit_s: float = 240) -> Iterator[int]:
    """Counts tries, with a pause between them, and fails once the time is up."""
    deadline = time.monotonic() + limit_s
    for count in itertools.count():
        yield count
        assert time.monotonic() < deadline, f"Waited {limit_s} s for {what}"
        time.sleep(0.1)


def wait_for(what: str, condition: Callable[[], object]) -> None:
    next(count for count in tries(what) if condition())


def head_key(table: str) -> str:
    return "catalog/tables/" + table.replace(".", "/")


@dataclass(frozen=True)
class Node:
    process: Process
    url: str
    kafka: str


class Cluster(ExitStack):
    """Calls go to `nodes`, the ones that were started last. Leaving it kills every process."""

    def __init__(self, folder: Path, ports: range, latency: str, grace_s: int) -> None:
        super().__init__()
        self.folder, self._began = folder, time.monotonic()
        self._ports, self._latency, self._grace_s = ports, latency, grace_s
        self._logs = folder / "logs"
        self._logs.mkdir(parents=True)
        (self._store_port,) = free_ports(ports, 1)
        endpoint = f"http://127.0.0.1:{self._store_port}"
        self.store = Store(endpoint, "us-east-1", "upgrade", secrets.token_hex(16))
        self.http = Http(Target([], self.store, None, None))
        self.nodes: list[Node] = []
        self._s3 = self.store.client()
        self._store_process: Process | None = None

    def say(self, step: str) -> None:
        print(f"{time.monotonic() - self._began:5.0f} s  {step}", flush=True)

    def settings(self) -> dict[str, str]:
        return {
            "AWS_ACCESS_KEY_ID": self.store.access_key,
            "AWS_SECRET_ACCESS_KEY": self.store.secret_key,
            "FIRTH_STORE_SECRET": self.store.secret_key,
            "FIRTH_ENDPOINT": self.store.endpoint,
            "FIRTH_REGION": self.store.region,
            # These JVMs end before optimised code would pay for its compiling.
            "FIRTH_JAVA_OPTS": "-XX:TieredStopAtLevel=1",
        }

    def start_store(self, release: Release) -> None:
        """The stand-in of this release takes over the folder of the one that was running."""
        if self._store_process:
            self._store_process.kill()
        command = [release.command(), "store", f"--dir={self.folder / 'store'}"]
        command += [f"--port={self._store_port}", f"--latency={self._latency}"]
        self._store_process = self._launch("store", command, self.store.endpoint + "/_firth/ready")
        self._await_ready(self._store_process)

    def start_nodes(self, release: Release, count: int) -> None:
        self.nodes = [self.launch_node(release, f"{release.version}-{n}") for n in range(count)]
        for node in self.nodes:
            self._await_ready(node.process)

    def launch_node(self, release: Release, name: str) -> Node:
        http, flight, kafka = free_ports(self._ports, 3)
        command = [release.command(), "serve", f"--store=s3://{BUCKET}/{PREFIX}", f"--name={name}"]
        command += [f"--port={http}", f"--flight-port={flight}"]
        command += ["--memory=1g", f"--grace={self._grace_s}s"]
        command += [f"--kafka-port={kafka}"] if release.speaks_kafka else []
        url = f"http://127.0.0.1:{http}"
        return Node(self._launch(name, command, url + "/ready"), url, f"127.0.0.1:{kafka}")

    def firth(self, release: Release, *arguments: str, refusal: str = "") -> None:
        """Runs a release's own command, which must succeed, or fail with the words of `refusal`."""
        settings = environment(self.settings() | {"FIRTH_URL": self.nodes[0].url})
        command = [release.command(), *arguments]
        done = subprocess.run(command, env=settings, capture_output=True, text=True, timeout=300)
        assert bool(done.returncode) == bool(refusal), f"{command}: {done.stderr}"
        assert refusal in done.stderr, f"{command}: {done.stderr}"

    def is_ready(self, process: Process) -> bool:
        assert process.running(), f"{process.name} has exited; see its log in {self._logs}"
        return self.http.call("GET", process.ready_url).status == 200

    def send(self, node: Node, method: str, path: str, body: object, write_id: str = "") -> Reply:
        data = None if body is None else json.dumps(body).encode()
        headers = {"Idempotency-Key": write_id}
        return self.http.call(method, node.url + path, data, headers, PAST_ANY_PAUSE)

    def answer(self, method: str, path: str, body: object = None, write_id: str = "") -> Reply:
        """Asks the nodes in turn, until an answer is final."""
        nodes = (self.nodes[count % len(self.nodes)] for count in tries(f"{method} {path}"))
        replies = (self.send(node, method, path, body, write_id) for node in nodes)
        return next(reply for reply in replies if reply.final and reply.status != 202)

    def call(self, method: str, path: str, body: object = None, write_id: str = "") -> Any:
        reply = self.answer(method, path, body, write_id)
        assert reply.status < 300, f"{method} {path} {write_id}: {reply.status} {reply.body!r}"
        return reply.json()

    def read_table(self, name: str, read: Callable[[Table], T]) -> T:
        """Reads with PyIceberg, and again if the files' grace period has ended meanwhile."""
        uri, properties = self.nodes[0].url + "/iceberg", self.store.iceberg_properties()
        for count in itertools.count():
            try:
                return read(RestCatalog("firth", uri=uri, **properties).load_table(name))
            except (OSError, RESTError):
                if count == 20:
                    raise
                time.sleep(1)
        raise AssertionError

    def keys(self, folder: str = "") -> list[str]:
        listing = self._s3.get_paginator("list_objects_v2")
        pages = listing.paginate(Bucket=BUCKET, Prefix=PREFIX + folder)
        return [x["Key"].removeprefix(PREFIX) for page in pages for x in page.get("Contents", [])]

    def get(self, key: str) -> bytes:
        return bytes(self._s3.get_object(Bucket=BUCKET, Key=PREFIX + key)["Body"].read())

    def record(self, key: str) -> Any:
        return json.loads(self.get(key))

    def put(self, key: str, data: bytes) -> None:
        self._s3.put_object(Bucket=BUCKET, Key=PREFIX + key, Body=data)

    def _launch(self, name: str, command: list[str], ready_url: str) -> Process:
        process = Process(name, command, self.settings(), ready_url, self._logs)
        self.callback(process.kill)
        process.start()
        return process

    def _await_ready(self, process: Process) -> None:
        wait_for(f"{process.name} to be ready", lambda: self.is_ready(process))

"""Stock HTTP and Flight clients that never retry, behind the simplest load balancer."""

import contextlib
import json
import random
import threading
import time
import urllib.request
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from pyarrow import flight

from dev_cluster import DevCluster, Node

SCHEMA = pa.schema([("robot", pa.string())])
ROWS = [{"robot": f"robot-{n}"} for n in range(100)]
PROBE_EVERY_S = 2
CLIENTS_OF_EACH_KIND = 3


class PlainClients:
    """Each write has rows for every bucket, and so waits for any that is moving."""

    def __init__(self, cluster: DevCluster, table: str) -> None:
        properties = {"firth.bucket-key": "robot", "firth.buckets": "16"}
        cluster.catalog().create_table(table, SCHEMA, properties=properties)
        self.waits_s: list[float] = []
        self.errors: Counter[str] = Counter()
        self._cluster = cluster
        self._table = table
        self._ready = list(cluster.nodes)
        self._stop = threading.Event()
        self._by_http(cluster.nodes[0])

    @contextlib.contextmanager
    def writing(self) -> Iterator[None]:
        ways = [self._by_http, self._by_flight] * CLIENTS_OF_EACH_KIND
        with ThreadPoolExecutor(len(ways) + 1) as threads:
            running = [threads.submit(self._probe), *(threads.submit(self._run, w) for w in ways)]
            try:
                yield
            finally:
                self._stop.set()
        for thread in running:
            thread.result()

    def _probe(self) -> None:
        while not self._stop.is_set():
            self._ready = [node for node in self._cluster.nodes if node.is_ready()] or self._ready
            self._stop.wait(PROBE_EVERY_S)

    def _run(self, write: Callable[[Node], None]) -> None:
        while not self._stop.is_set():
            start = time.monotonic()
            try:
                write(random.choice(self._ready))
                self.waits_s.append(time.monotonic() - start)
            except (OSError, flight.FlightError) as error:
                self.errors[f"{write.__name__}: {str(error)[:100]}"] += 1
                self._stop.wait(0.2)

    def _by_http(self, node: Node) -> None:
        url = f"{node.http}/api/tables/{self._table}/writes"
        headers = {"Idempotency-Key": uuid.uuid4().hex, "Content-Type": "application/json"}
        request = urllib.request.Request(url, json.dumps(ROWS).encode(), headers)
        urllib.request.urlopen(request, timeout=60).close()

    def _by_flight(self, node: Node) -> None:
        path = flight.FlightDescriptor.for_path(*self._table.split("."))
        with flight.connect(node.flight) as client:
            writer, results = client.do_put(path, SCHEMA)
            with writer:
                batch = pa.RecordBatch.from_pylist(ROWS, SCHEMA)
                writer.write_with_metadata(batch, pa.py_buffer(uuid.uuid4().hex.encode()))
                answer = results.read()
        result = json.loads(answer.to_pybytes()) if answer else {"error": "no result"}
        if "error" in result:
            raise OSError(result["error"])

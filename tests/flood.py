"""Sends a small node many large requests at once, and checks that it keeps what it acknowledged."""

import base64
import contextlib
import functools
import hmac
import http.client
import itertools
import json
import logging
import random
import re
import socket
import struct
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future, wait
from functools import partial
from pathlib import Path
from typing import Any

import confluent_kafka as kafka
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyarrow import flight

import firth
import large_inputs as inputs
from dev_cluster import DevCluster, dev_cluster, eventually
from large_inputs import COMPRESSIONS, FORMATS, SHAPES, Rows, sized, varint

TABLE, TOPIC, ERASED = "flood.rows", "flood.records", "flood.erased"
BUCKETS = 16
SECRET = "a secret that is used only by this test cluster"
TIMEOUT_S = 120
LARGEST_PAGE = f"max_bytes={8 << 20}&wait_ms=500"
OK = "ok"
# The node closes a connection that holds memory and does not keep up, or whose body it refuses.
CLOSED = "closed"
# A commit gets 500 in place of 429, since it may be the repeat of one that was made.
COMMIT_SHED = "500, for want of memory"


class RefusedError(Exception):
    """Its text is the status of an HTTP answer, or `COMMIT_SHED`."""


def token(tables: Sequence[str] = ("*",)) -> str:
    def encode(part: bytes) -> str:
        return base64.urlsafe_b64encode(part).decode().rstrip("=")

    claims = {"aud": "firth", "exp": int(time.time()) + 7200, "scope": "admin", "tables": tables}
    signed = ".".join(encode(json.dumps(part).encode()) for part in ({"alg": "HS256"}, claims))
    return f"{signed}.{encode(hmac.digest(SECRET.encode(), signed.encode(), 'sha256'))}"


@functools.cache
def _bomb(compression: str) -> bytes:
    """Expands to 1 GiB."""
    return COMPRESSIONS[compression](b" " * (16 << 20)) * 64


@functools.cache
def _json_list(item: str, size: int) -> str:
    return "[" + ",".join([item] * (size // (len(item) + 1))) + "]"


class Flood:
    """Each of `calls` makes one request, and gives `OK`, `CLOSED` or the code of its refusal."""

    def __init__(self, cluster: DevCluster) -> None:
        self.cluster = cluster
        self.node = cluster.nodes[0]
        self.write_bytes = inputs.MAX_BYTES
        self.outcomes: dict[str, Counter[str]] = defaultdict(Counter)
        # The table, bucket and offset of each record that a fetch was told is too large.
        self.oversized: set[tuple[str, int, int]] = set()
        self._token = token()
        self._ends = {TABLE: [0] * BUCKETS, TOPIC: [0] * BUCKETS}
        self._ends_read = threading.Lock()
        self._numbers = itertools.count(1)
        self._sent: dict[int, int] = {}
        self._acknowledged: Counter[int] = Counter()
        self._create_tables()
        self._table = self.catalog().load_table(TABLE)
        self.calls: dict[str, Callable[[], str]] = {
            **self._writes(),
            "follow/json": partial(self._follow, "application/x-ndjson"),
            "follow/arrow": partial(self._follow, "application/vnd.apache.arrow.stream"),
            "follow/table": self._follow_table,
            "follow/kafka": lambda: self.fetch(*self._offsets()),
            "call/group": self._group,
            "call/properties": self._properties,
            "call/wide-table": self._wide_table,
            "call/commit": self._commit,
            "call/namespace": self._namespace,
            "call/plan": self._plan,
            "call/input-page": self._input_page,
            "call/report": self._report,
            "call/bad/rows": partial(self._post_bad, "jsonl", "p", 10_000),
            "call/bad/value": partial(self._post_bad, "json", "p", 1),
            "call/bad/typed": partial(self._post_bad, "typed", "list", 1),
            "call/written": self._written,
            "call/erase": self._erase,
            "call/token": self._long_token,
        }

    def catalog(self) -> Any:
        return self.cluster.catalog(token=self._token)

    def named(self, *words: str) -> list[str]:
        """The calls that have all these words among the parts of their names."""
        return [name for name in self.calls if set(words) <= set(name.split("/"))]

    def call(self, name: str) -> str:
        try:
            outcome = self.calls[name]()
        except RefusedError as refusal:
            outcome = str(refusal)
        except (ConnectionError, http.client.IncompleteRead):
            outcome = CLOSED
        self.outcomes[name][outcome] += 1
        return outcome

    def run(self, clients: Sequence[Sequence[str]], seconds: float) -> None:
        """Each client makes calls from its list, at least one, until the time is up."""
        end = time.monotonic() + seconds
        results: list[Future[None]] = [Future() for _ in clients]

        def client(names: Sequence[str], result: Future[None]) -> None:
            try:
                outcome = self.call(random.choice(names))
                while time.monotonic() < end:
                    time.sleep(0 if outcome == OK else random.random())
                    outcome = self.call(random.choice(names))
                result.set_result(None)
            except Exception as error:
                result.set_exception(error)

        # Kafka's clients may wait for ever for a node that has died, so nothing joins the threads.
        for each in zip(clients, results, strict=True):
            threading.Thread(target=client, args=each, daemon=True).start()
        while wait(results, timeout=1).not_done:
            self._require_memory()
            assert time.monotonic() < end + 2 * TIMEOUT_S, "A call has no answer"
        self._require_memory()
        for result in results:
            result.result()

    def _require_memory(self) -> None:
        for node in self.cluster.nodes:
            log = (self.cluster.directory / "logs" / f"{node.name}.log").read_text()
            assert not [line for line in log.splitlines() if "MemoryError" in line], node.name

    def check(self) -> int:
        """Checks that the node is well and has every acknowledged row, and gives their number."""
        self._require_memory()
        eventually(lambda: self.node.is_ready() or None, "the node to be ready")

        def stored() -> Counter[int] | None:
            found: Counter[int] = Counter()
            for table in (TABLE, TOPIC):
                rows = self.catalog().load_table(table).scan(selected_fields=("w",)).to_arrow()
                found.update({n["values"]: n["counts"] for n in rows["w"].value_counts().tolist()})
            return found if found >= self._acknowledged else None

        assert eventually(stored, "the acknowledged rows", TIMEOUT_S) <= Counter(self._sent)
        return self._acknowledged.total()

    def _create_tables(self) -> None:
        protobuf = {
            "firth.protobuf.message": "Row",
            "firth.protobuf.descriptor": inputs.protobuf_descriptor(),
        }
        produced = {"firth.bucketing": "producer", "firth.kafka.value": "json"}
        with firth.Client(self.node.http, token=self._token) as client:
            create = partial(client.create_table, schema=inputs.SCHEMA, key="k", buckets=BUCKETS)
            create(TABLE, properties=protobuf)
            create(TOPIC, properties=produced)
            create(ERASED)
        self.catalog().load_table(TABLE).update_spec().add_identity("p").commit()

    def _writes(self) -> dict[str, Callable[[], str]]:
        ways: dict[str, Callable[[int, Rows], str]] = {}
        for compression in COMPRESSIONS:
            ways[f"stream/{compression}"] = partial(self._stream, compression)
            for name in FORMATS:
                ways[f"http/{name}/{compression}"] = partial(self._post_rows, name, compression)
        for codec in ("identity", "gzip", "lz4", "zstd"):
            ways[f"flight/{codec}"] = partial(self._flight, codec)
        ways["python/zstd"] = self._python
        for codec in ("none", "gzip", "snappy", "lz4", "zstd"):
            ways[f"kafka/{codec}"] = partial(self._produce, codec)
        writes: dict[str, Callable[[], str]] = {
            f"write/{name}/{shape}": partial(self._write, way, shape)
            for name, way in ways.items()
            for shape in SHAPES
        }
        return writes | {f"bomb/{c}": partial(self._post_bomb, c) for c in ("gzip", "zstd")}

    def _write(self, way: Callable[[int, Rows], str], shape: str) -> str:
        number = next(self._numbers)
        rows = SHAPES[shape](number, self.write_bytes)
        self._sent[number] = len(rows)
        outcome = way(number, rows)
        if outcome == OK:
            self._acknowledged[number] = len(rows)
        return outcome

    def request(
        self, method: str, path: str, body: str | bytes = "", headers: Mapping[str, str] = {}
    ) -> str:
        self._send(method, path, body, headers)
        return OK

    def _send(
        self, method: str, path: str, body: str | bytes = "", headers: Mapping[str, str] = {}
    ) -> bytes:
        usual = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        address = self.node.http.removeprefix("http://")
        with contextlib.closing(http.client.HTTPConnection(address, timeout=TIMEOUT_S)) as link:
            # A refusal may come before the whole body has been sent.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                link.request(method, path, body, {**usual, **headers})
            answer = link.getresponse()
            content = answer.read()
        if answer.status < 300:
            return content
        error = json.loads(content)["error"]
        logging.info("%s %s: %.300s", method, path, error["message"])
        shed = re.fullmatch("The node (has no|is short of) memory.*; try again", error["message"])
        unknown = answer.status == 500 and error.get("type") == "CommitStateUnknownException"
        raise RefusedError(COMMIT_SHED if shed and unknown else answer.status)

    def _post_rows(self, form: str, compression: str, number: int, rows: Rows) -> str:
        content_type, encode = FORMATS[form]
        body = COMPRESSIONS[compression](encode(rows))
        headers = {"Content-Type": content_type, "Content-Encoding": compression}
        return self.request("POST", f"/api/tables/{TABLE}/writes?id=w{number}", body, headers)

    def _post_bomb(self, compression: str) -> str:
        path, headers = f"/api/tables/{TABLE}/writes?id=bomb", {"Content-Encoding": compression}
        return self.request("POST", path, _bomb(compression), headers)

    def _flight(self, codec: str, number: int, rows: Rows) -> str:
        options = flight.FlightCallOptions(
            TIMEOUT_S,
            pa.ipc.IpcWriteOptions(compression=codec if codec in ("lz4", "zstd") else None),
            [(b"authorization", f"Bearer {self._token}".encode())],
        )
        path, batch = flight.FlightDescriptor.for_path(*TABLE.split(".")), inputs.arrow_batch(rows)
        channel = [("grpc.default_compression_algorithm", 2 if codec == "gzip" else 0)]
        try:
            with flight.connect(self.node.flight, generic_options=channel) as client:
                writer, results = client.do_put(path, inputs.SCHEMA, options)
                with writer:
                    writer.write_with_metadata(batch, f"w{number}".encode())
                    result = results.read()
        except flight.FlightUnavailableError:
            return CLOSED
        return str(json.loads(result.to_pybytes()).get("error", {"code": OK})["code"])

    def _python(self, number: int, rows: Rows) -> str:
        client = firth.Client(self.node.http, token=self._token, give_up_after_s=10, compress=True)
        try:
            with client:
                client.writer(TABLE).write(pa.table(inputs.arrow_batch(rows)), id=f"w{number}")
        except firth.FirthError as refusal:
            return refusal.code
        return OK

    def _stream(self, compression: str, number: int, rows: Rows) -> str:
        """Sends a spread share. See docs/stream-protocol.md."""
        frame = struct.pack(">Biqq", 12, 1, number, 0) + self._table.metadata.table_uuid.bytes
        frame += sized(TABLE.encode()) + varint(0) + sized(f"w{number}".encode()) + sized(b"")
        frame += varint(self._table.schema().schema_id) + varint(len(rows))
        frame += inputs.row_format(rows)
        if codec := list(COMPRESSIONS).index(compression):
            frame = struct.pack(">BiB", 15, 1, codec) + COMPRESSIONS[compression](frame)
        host, port = self.node.http.removeprefix("http://").split(":")
        with (
            socket.create_connection((host, int(port)), TIMEOUT_S) as link,
            link.makefile("rb") as answers,
        ):
            link.sendall(
                f"GET /api/stream HTTP/1.1\r\nHost: {host}\r\nConnection: Upgrade\r\n"
                f"Upgrade: firth/3\r\nAuthorization: Bearer {self._token}\r\n\r\n".encode()
            )
            while answers.readline().strip():
                pass
            link.sendall(struct.pack(">i", len(frame)) + frame)
            while answer := answers.read(int.from_bytes(answers.read(4))):
                refusal, pong = 3, 10
                if answer[0] != pong:
                    return answer[6 : 6 + answer[5]].decode() if answer[0] == refusal else OK
        return CLOSED

    def _kafka_settings(self) -> dict[str, Any]:
        return {
            "bootstrap.servers": self.node.kafka,
            "security.protocol": "SASL_PLAINTEXT",
            "sasl.mechanism": "PLAIN",
            "sasl.username": "flood",
            "sasl.password": self._token,
            "enable.metrics.push": False,
            "log_level": 0,
        }

    def _produce(self, codec: str, number: int, rows: Rows) -> str:
        """A record for each row, in batches as large as the write."""
        batches = {
            "enable.idempotence": True,
            "compression.type": codec,
            "message.max.bytes": self.write_bytes + 1000,
            "batch.size": self.write_bytes,
            "batch.num.messages": 1_000_000,
            "queue.buffering.max.messages": 0,
            "linger.ms": 2_000,
            "message.timeout.ms": 10_000,
        }
        producer = kafka.Producer(self._kafka_settings() | batches)
        errors = []

        def delivered(error: Any, _: Any) -> None:
            if error:
                errors.append(error.name())
            else:
                self._acknowledged[number] += 1

        for line in inputs.json_lines(rows).splitlines():
            producer.produce(TOPIC, line, partition=number % BUCKETS, on_delivery=delivered)
        producer.flush()
        return errors[0] if errors else OK

    def _offsets(self) -> tuple[str, dict[int, int]]:
        """A table, and somewhere in each of its buckets."""
        table = random.choice([TABLE, TOPIC])
        if self._ends_read.acquire(blocking=False):
            try:
                answer = json.loads(self._send("GET", f"/api/tables/{table}/offsets"))
                self._ends[table] = [bucket["offset"] for bucket in answer["buckets"]]
            finally:
                self._ends_read.release()
        return table, {n: random.randrange(end or 1) for n, end in enumerate(self._ends[table])}

    def _follow(self, accept: str) -> str:
        table, offsets = self._offsets()
        bucket = random.randrange(BUCKETS)
        path = f"/api/tables/{table}/buckets/{bucket}/rows?offset={offsets[bucket]}&{LARGEST_PAGE}"
        return self.request("GET", path, headers={"Accept": accept})

    def _follow_table(self) -> str:
        table, offsets = self._offsets()
        path = f"/api/tables/{table}/rows?{LARGEST_PAGE}"
        return self.request("POST", path, json.dumps({"offsets": offsets}))

    def _consumer(self) -> contextlib.closing[kafka.Consumer]:
        settings = {
            "group.id": f"group-{next(self._numbers)}",
            "enable.auto.commit": False,
            "auto.offset.reset": "earliest",
            "max.partition.fetch.bytes": 50 << 20,
        }
        return contextlib.closing(kafka.Consumer(self._kafka_settings() | settings))

    def fetch(self, table: str, offsets: Mapping[int, int]) -> str:
        """Reads from these offsets with a Kafka consumer, and adds to `oversized`."""
        outcome = OK
        with self._consumer() as consumer:
            consumer.assign([kafka.TopicPartition(table, *place) for place in offsets.items()])
            for record in consumer.consume(20_000, 3):
                error, bucket, offset = record.error(), record.partition(), record.offset()
                if error and error.code() == kafka.KafkaError.MSG_SIZE_TOO_LARGE:
                    assert bucket is not None
                    assert offset is not None
                    self.oversized.add((table, bucket, offset))
                elif error:
                    outcome = error.name()
        return outcome

    def rows_over(self, size: int) -> set[tuple[str, int, int]]:
        """The table, bucket and offset of each stored row whose text has more bytes."""
        return {
            (table, row["_bucket"], row["_offset"])
            for table in (TABLE, TOPIC)
            for row in self.catalog()
            .load_table(table)
            .scan(selected_fields=("_bucket", "_offset", "text"))
            .to_arrow()
            .filter(pc.binary_length(pc.field("text")) > size)
            .drop_columns("text")
            .to_pylist()
        }

    def _group(self) -> str:
        """Makes a group with a long note beside each offset, and joins it for 1,000 topics."""
        offsets = [
            kafka.TopicPartition(table, bucket, 0, "x" * 4000)
            for table in (TABLE, TOPIC, ERASED)
            for bucket in range(BUCKETS)
        ]
        with self._consumer() as consumer:
            try:
                consumer.commit(offsets=offsets, asynchronous=False)
            except kafka.KafkaException as refusal:
                return str(refusal.args[0].name())
            consumer.subscribe([TOPIC, *(f"flood.{n:x>200}" for n in range(999))])
            consumer.consume(2_000, 3)
        return OK

    def _create(self, columns: int, properties: Mapping[str, str]) -> str:
        fields = [
            {"id": n, "name": f"column_{n}", "type": "long", "required": False}
            for n in range(1, columns + 1)
        ]
        schema = {"type": "struct", "fields": fields}
        table = {"name": f"t{next(self._numbers)}", "schema": schema, "properties": properties}
        self._send("POST", "/iceberg/v1/namespaces/flood/tables", json.dumps(table))
        return self.request("GET", f"/iceberg/v1/namespaces/flood/tables/{table['name']}")

    def _properties(self) -> str:
        return self._create(1, {"note": "x" * 5_000_000})

    def _wide_table(self) -> str:
        return self._create(20_000, {})

    def _commit(self) -> str:
        """Of all JSON, empty objects take the most memory for their size."""
        body = f'{{"requirements": [], "updates": [], "more": {_json_list("{}", 300_000)}}}'
        return self.request("POST", "/iceberg/v1/namespaces/flood/tables/erased", body)

    def _namespace(self) -> str:
        body = {"namespace": [f"n{next(self._numbers)}"], "properties": {"note": "x" * 1_000_000}}
        return self.request("POST", "/iceberg/v1/namespaces", json.dumps(body))

    def _plan(self) -> str:
        files = _json_list('{"uri": "s3://inputs/' + "x" * 40 + '"}', 12_000_000)
        body = f'{{"table": "{ERASED}", "parts": 1, "inputs": [{files}]}}'
        return self.request("PUT", f"/api/imports/i{next(self._numbers)}", body)

    def _input_page(self) -> str:
        """The plan is small, and makes the node read the page."""
        files = _json_list('"s3://inputs/' + "x" * 200 + '"', self.write_bytes)
        stored = self._send(
            "POST", f"/api/imports/{ERASED}/input-pages", f'{{"inputs": [{files}]}}'
        )
        plan = {"table": ERASED, "parts": 1, "input_pages": [json.loads(stored)["page"]]}
        return self.request("PUT", f"/api/imports/i{next(self._numbers)}", json.dumps(plan))

    def _report(self) -> str:
        """Reports a small file with a page that is large once it is unpacked."""
        path = f"/api/imports/i{next(self._numbers)}"
        self._send("PUT", path, json.dumps({"table": TABLE, "parts": 1}))
        attempt = json.loads(self._send("POST", f"{path}/parts/0/attempts"))
        file = f"{attempt['location']}/0.parquet"
        rows = pa.table(inputs.arrow_batch(SHAPES["one-value"](0, 28_000_000)))
        store = self.cluster.filesystem()
        pq.write_table(rows, file.removeprefix("s3://"), filesystem=store, compression="zstd")
        report = {"attempt": attempt["attempt"], "files": [file], "uncounted": True}
        return self.request("PUT", f"{path}/parts/0", json.dumps(report))

    def _post_bad(self, form: str, column: str, count: int) -> str:
        """Text that the column cannot take. One wide character doubles its size in Java."""
        rows = Rows([{"k": "k", column: "x" * (self.write_bytes // count - 40) + "€"}], count)
        return self._post_rows(form, "zstd", 0, rows)

    def _written(self) -> str:
        question = {"bucket": 0, "ids": [f"{n:x>256}" for n in range(10_000)]}
        return self.request("POST", f"/api/tables/{TABLE}/written", json.dumps(question))

    def _erase(self) -> str:
        """Writes rows, and erases some of them by the longest condition."""
        number = next(self._numbers)
        rows = inputs.json_array(SHAPES["spread"](number, 1_000_000))
        self.request("POST", f"/api/tables/{ERASED}/writes?id=w{number}", rows)
        body = json.dumps({"where": ["k = 'key-1'", f"text != '{'y' * 16_000}'"]})
        return self.request("PUT", f"/api/tables/{ERASED}/erasures/e{number}", body)

    def _long_token(self) -> str:
        number = next(self._numbers)
        long = token(["*", *(f"n{number}.t{n}" for n in range(1_300))])
        return self.request("GET", f"/api/tables/{TABLE}", "", {"Authorization": f"Bearer {long}"})


@contextlib.contextmanager
def flooded_node(directory: Path, memory: str = "1200m", nodes: int = 1) -> Iterator[Flood]:
    """All requests go to the first node."""
    environment = {"FIRTH_TOKEN_SECRET": SECRET}
    with dev_cluster(directory, nodes, environment, latency="50-200", memory=memory) as cluster:
        yield Flood(cluster)

"""After any failed record, librdkafka renumbers the unanswered batches of all its partitions."""

import contextlib
import socket
import socketserver
import struct
import threading
from collections.abc import Iterator

from confluent_kafka import KafkaError, Producer

from dev_cluster import DevCluster, eventually

PRODUCE, METADATA = 0, 3


class Relay(socketserver.ThreadingTCPServer):
    """Stands for every node. It holds back the answers for partitions 0 and 1, once each."""

    daemon_threads = True

    def __init__(self, cluster: DevCluster, topic: str) -> None:
        super().__init__(("127.0.0.1", 0), Link)
        self.node_ports = [int(node.kafka.rpartition(":")[2]) for node in cluster.nodes]
        self.topic = topic.encode()
        self.held: dict[int, tuple[socket.socket, bytes]] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def producer(self, settings: dict[str, int]) -> Producer:
        brokers = f"127.0.0.1:{self.server_address[1]}"
        return Producer({"bootstrap.servers": brokers, "enable.idempotence": True, **settings})

    def answer(self, client: socket.socket, api: int, frame: bytes) -> None:
        if api == METADATA:
            for port in self.node_ports:
                frame = frame.replace(address(port), address(self.server_address[1]))
        elif api == PRODUCE:
            rest = frame.partition(self.topic)[2]
            # Later versions count the partitions in one byte, and earlier ones in four.
            partition, error = struct.unpack_from(">ih", rest, 1 if rest[0] else 4)
            if (
                error in (KafkaError.NO_ERROR, KafkaError.INVALID_RECORD)
                and partition not in self.held
            ):
                self.held[partition] = client, frame
                return
        client.sendall(frame)


class Link(socketserver.BaseRequestHandler):
    server: Relay

    def handle(self) -> None:
        apis: dict[bytes, int] = {}
        with socket.create_connection(("127.0.0.1", self.server.node_ports[0])) as node:

            def pass_answers() -> None:
                with contextlib.suppress(OSError):
                    for frame in frames(node):
                        self.server.answer(self.request, apis[frame[4:8]], frame)

            threading.Thread(target=pass_answers, daemon=True).start()
            with contextlib.suppress(OSError):
                for frame in frames(self.request):
                    apis[frame[8:12]] = int.from_bytes(frame[4:6])
                    node.sendall(frame)
                node.shutdown(socket.SHUT_RDWR)


def address(port: int) -> bytes:
    return b"127.0.0.1" + port.to_bytes(4)


def frames(connection: socket.socket) -> Iterator[bytes]:
    with connection.makefile("rb") as stream:
        while length := stream.read(4):
            yield length + stream.read(int.from_bytes(length))


def rows_in_first_bucket(cluster: DevCluster, table: str) -> int:
    return int(cluster.request("GET", f"/api/tables/{table}/offsets")[1]["buckets"][0]["offset"])


def test_a_bad_record_does_not_double_one_whose_answer_is_lost(
    cluster: DevCluster, table: str
) -> None:
    cluster.firth("table", "create", table, "n int", "--kafka=json", "--buckets=2")
    reports: list[KafkaError | None] = []
    with Relay(cluster, table) as relay:
        producer = relay.producer({})
        producer.produce(table, "{}", partition=0, on_delivery=lambda e, _: reports.append(e))
        producer.produce(table, "no JSON", partition=1)
        eventually(lambda: len(relay.held) == 2 or None, "both answers")
        relay.held[1][0].sendall(relay.held[1][1])
        eventually(lambda: producer.flush(0.1) <= 1 or None, "the refusal")
        relay.held[0][0].shutdown(socket.SHUT_RDWR)
        assert producer.flush(60) == 0
        producer.produce(table, '{"n": 2}', partition=0, on_delivery=lambda e, _: reports.append(e))
        assert producer.flush(60) == 0
        relay.shutdown()

    assert [report and report.code() for report in reports] == [KafkaError.UNKNOWN, None]
    assert rows_in_first_bucket(cluster, table) == 2


def test_a_producer_that_keeps_its_connection_after_a_timeout_doubles_nothing(
    cluster: DevCluster, table: str
) -> None:
    cluster.firth("table", "create", table, "n int", "--kafka=json", "--buckets=2")
    with Relay(cluster, table) as relay:
        producer = relay.producer(
            {"socket.max.fails": 0, "linger.ms": 5000, "message.timeout.ms": 7000}
        )
        # Both records share a batch, whose request times out with the first of them.
        producer.produce(table, '{"n": 1}', partition=0)
        producer.poll(4.5)
        producer.produce(table, '{"n": 2}', partition=0)
        assert producer.flush(60) == 0
        relay.shutdown()

    assert rows_in_first_bucket(cluster, table) <= 2


def test_a_producer_goes_on_after_a_bad_record(cluster: DevCluster, table: str) -> None:
    cluster.firth("table", "create", table, "n int", "--kafka=json", "--buckets=2")
    producer = Producer({"bootstrap.servers": cluster.nodes[0].kafka, "enable.idempotence": True})
    for timestamp, value in enumerate(["{}", "no JSON"] * 3, 1):
        producer.produce(table, value, partition=0, timestamp=timestamp)
        assert producer.flush(60) == 0

    assert rows_in_first_bucket(cluster, table) == 3

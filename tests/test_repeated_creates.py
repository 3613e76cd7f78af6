"""A create whose answer is lost is sent again, and is not told that its own table exists."""

import http.client
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow as pa
import pytest

import firth
from dev_cluster import DevCluster


@pytest.fixture
def lossy_url(cluster: DevCluster) -> Iterator[str]:
    """Passes requests on to the cluster, and gives 503 for the first table that is created."""
    lost: list[str] = []

    class Relay(BaseHTTPRequestHandler):
        def relay(self) -> None:
            node = http.client.HTTPConnection(cluster.url.removeprefix("http://"), timeout=60)
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            node.request(self.command, self.path, body, {"Content-Type": "application/json"})
            answer = node.getresponse()
            status, text = answer.status, answer.read()
            node.close()
            if self.command == "POST" and "/tables" in self.path and not lost:
                lost.append(self.path)
                status, text = 503, b""
            self.send_response(status)
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        do_GET = do_POST = relay

    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()
    assert lost


def test_the_python_client(lossy_url: str, table: str) -> None:
    schema = pa.schema([("robot", pa.string())])
    with firth.Client(lossy_url) as client:
        client.create_table(table, schema, key="robot")
        with pytest.raises(firth.FirthError, match="already exists"):
            client.create_table(table, schema, key="robot")


def test_the_command(cluster: DevCluster, lossy_url: str, table: str) -> None:
    cluster.firth("table", "create", table, "robot string", "--key=robot", "--url", lossy_url)
    assert cluster.catalog().table_exists(table)

"""Plain HTTP calls, with no retries of their own."""

import json
import socket
import ssl
import sys
import threading
import time
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import Any
from urllib.parse import urlsplit

from audit.cluster.target import Target

PATIENCE = 2.5
"""How long a client waits for one node before it tries another."""

PAST_ANY_PAUSE = 90.0

if sys.platform == "darwin":
    _KEEP_IDLE = socket.TCP_KEEPALIVE
else:
    _KEEP_IDLE = socket.TCP_KEEPIDLE

KEEP_ALIVE = [
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, _KEEP_IDLE, 2),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2),
    (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, int(PAST_ANY_PAUSE / 2)),
]
"""A machine that loses power closes no connection. Probes tell it from a paused node."""


@dataclass(frozen=True)
class Reply:
    """`status` is 0 if no answer came."""

    node: str
    sent: float
    answered: float
    status: int
    body: bytes
    headers: dict[str, str]
    """By their names in lower case."""

    @property
    def etag(self) -> str:
        return self.headers.get("etag", "")

    @property
    def final(self) -> bool:
        return self.status not in (0, 429, 503)

    def json(self) -> Any:
        return json.loads(self.body) if self.status and self.body else {}


def _connect(connection: HTTPConnection) -> None:
    connection.connect()
    for option in KEEP_ALIVE:
        connection.sock.setsockopt(*option)


class Http:
    """Keeps a connection for each thread and node."""

    def __init__(self, target: Target) -> None:
        self._tls = ssl.create_default_context(cafile=target.tls_ca)
        self._token = target.token()
        self._connections = threading.local()

    def call(
        self,
        method: str,
        url: str,
        body: bytes | dict[str, Any] | None = None,
        headers: dict[str, str] | None = None,
        timeout: float = PATIENCE,
    ) -> Reply:
        """A header that is given as empty is left out."""
        address = urlsplit(url)
        node = f"{address.scheme}://{address.netloc}"
        usual = {"Content-Type": "application/json"}
        if self._token:
            usual["Authorization"] = f"Bearer {self._token}"
        fields = {
            name: value.encode() for name, value in (usual | (headers or {})).items() if value
        }
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        connection = self._connection(address.scheme, address.netloc, timeout)
        sent = time.monotonic()
        try:
            if connection.sock is None:
                _connect(connection)
            connection.request(method, url.removeprefix(node), data, fields)
            response = connection.getresponse()
            status, answer = response.status, response.read()
            received = {name.lower(): value for name, value in response.getheaders()}
        except (OSError, HTTPException) as error:
            connection.close()
            status, answer, received = 0, repr(error).encode(), {}
        return Reply(node, sent, time.monotonic(), status, answer, received)

    def _connection(self, scheme: str, host: str, timeout: float) -> HTTPConnection:
        kept: dict[str, HTTPConnection] = vars(self._connections)
        key = f"{host}/{timeout}"
        if key not in kept:
            kept[key] = (
                HTTPSConnection(host, timeout=timeout, context=self._tls)
                if scheme == "https"
                else HTTPConnection(host, timeout=timeout)
            )
        return kept[key]

import contextlib
import http.client
import json
import random
import socket
import ssl
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlsplit

from firth._errors import FirthError, from_json, unavailable
from firth._timeouts import HANDOFF_S, SILENT_S, backoff_s

_SHUN_S = 4 * SILENT_S
_CODES = {401: "unauthenticated", 403: "forbidden", 404: "not_found", 409: "conflict"}


def segment(name: str) -> str:
    return quote(name, safe="")


class Cluster:
    """The nodes that a client knows, its credentials, and their HTTP API. Safe for any thread.

    A client behind a load balancer can reach only its seeds, the URLs that it was given. So it
    relies on the members that the cluster names only once one has answered a probe on the side.
    """

    def __init__(
        self,
        urls: Sequence[str],
        token: Callable[[], str | None],
        tls_ca: Path | None,
        give_up_after_s: float,
    ) -> None:
        for url in urls:
            if urlsplit(url).scheme not in ("http", "https") or not urlsplit(url).hostname:
                raise ValueError(f"A node's URL is like http://host:8471, not {url!r}")
        self.tls = any(url.startswith("https:") for url in urls)
        self.give_up_after_s = give_up_after_s
        self._seeds = [url.rstrip("/") for url in urls]
        self._members: list[str] = []
        self._token = token
        self._context = ssl.create_default_context(cafile=tls_ca) if self.tls else None
        self._shunned_until: dict[str, float] = {}
        self._reached = False
        self._reaches_members = False
        self._probed_in_vain = False
        self._probe_at = 0.0

    def authorization(self) -> dict[str, str]:
        token = self._token()
        if token and not all("!" <= c <= "~" for c in token.strip()):
            raise FirthError("unauthenticated", "The token holds characters that no token has")
        return {"authorization": f"Bearer {token.strip()}"} if token else {}

    def learn(self, members: Sequence[str]) -> None:
        self._members = [url for url in members if url.startswith("https:") == self.tls]
        self._probe_members()

    def _probe_members(self) -> None:
        others = [url for url in self._members if not self.is_within_reach(url)]
        if others and time.monotonic() >= self._probe_at:
            self._probe_at = time.monotonic() + HANDOFF_S
            for url in random.sample(others, min(2, len(others))):
                threading.Thread(target=self._probe, args=(url,), daemon=True).start()

    def is_within_reach(self, url: str) -> bool:
        return url in self._seeds or (self._reaches_members and url in self._members)

    def shun(self, url: str) -> None:
        self._shunned_until[url] = time.monotonic() + _SHUN_S

    def is_shunned(self, url: str) -> bool:
        return time.monotonic() < self._shunned_until.get(url, 0)

    def pick(self) -> str:
        """Any node, and if possible one that is within reach and not shunned."""
        self._probe_members()
        urls = self._seeds + self._members
        within = [url for url in urls if self.is_within_reach(url)]
        well = [url for url in within if not self.is_shunned(url)]
        # If members are out of reach, a shunned seed is a balancer whose next node may be well.
        untried = [url for url in urls if not self.is_shunned(url) and not self._probed_in_vain]
        return random.choice(well or untried or within)

    def upgrade(self, url: str, protocol: str) -> socket.socket:
        """A connection that has left HTTP for a protocol in which the client speaks first."""
        connection = self._connect(url, HANDOFF_S)
        with contextlib.closing(connection):
            headers = {"connection": "Upgrade", "upgrade": protocol, **self.authorization()}
            connection.request("GET", urlsplit(url).path + "/api/stream", headers=headers)
            response = connection.getresponse()
            if response.status != http.HTTPStatus.SWITCHING_PROTOCOLS:
                raise _failure(response.status, response.read())
            upgraded: socket.socket = connection.sock
            connection.sock = None
            return upgraded

    def call(
        self, method: str, path: str, body: object = None, timeout_s: float = 2 * SILENT_S
    ) -> Any:
        """Makes a request that is safe to repeat, on one node after another until one answers."""
        deadline = time.monotonic() + self.give_up_after_s
        failures = 0
        while True:
            try:
                return self.call_once(method, path, body, timeout_s)
            except FirthError as error:
                # An address that has never answered is most likely wrong.
                hopeless = not self._reached and all(map(self.is_shunned, self._seeds))
                if not error.retry or hopeless or time.monotonic() >= deadline:
                    raise
                if isinstance(error.__cause__, TimeoutError):
                    timeout_s *= 2
            failures += 1
            time.sleep(backoff_s(failures, SILENT_S))

    def call_once(self, method: str, path: str, body: object, timeout_s: float) -> Any:
        url = self.pick()
        try:
            status, answer = self._exchange(url, method, path, body, timeout_s)
        except (OSError, http.client.HTTPException) as error:
            self.shun(url)
            raise unavailable(f"Cannot reach {url}: {error}") from error
        self._reached = True
        if status // 100 != 2:
            raise _failure(status, answer)
        return json.loads(answer) if answer else None

    def _probe(self, url: str) -> None:
        """It carries no token, since a private address may be someone else's on this network."""
        try:
            with contextlib.closing(self._connect(url, SILENT_S)) as connection:
                connection.request("GET", urlsplit(url).path + "/health")
                self._reaches_members |= b'"alive"' in connection.getresponse().read(1024)
        except (OSError, http.client.HTTPException):
            self.shun(url)
        self._probed_in_vain = not self._reaches_members

    def _connect(self, url: str, timeout_s: float) -> http.client.HTTPConnection:
        node = urlsplit(url)
        if node.scheme == "https":
            return http.client.HTTPSConnection(
                node.netloc, timeout=timeout_s, context=self._context
            )
        return http.client.HTTPConnection(node.netloc, timeout=timeout_s)

    def _exchange(
        self, url: str, method: str, path: str, body: object, timeout_s: float
    ) -> tuple[int, bytes]:
        node = urlsplit(url)
        connection = self._connect(url, timeout_s)
        try:
            headers = {"content-type": "application/json", **self.authorization()}
            connection.request(
                method, node.path + path, None if body is None else json.dumps(body), headers
            )
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()


def _failure(status: int, answer: bytes) -> FirthError:
    """The failure in an answer from Firth's API, its Iceberg catalog, or a proxy before them."""
    try:
        error: Mapping[str, Any] = dict(json.loads(answer)["error"])
    except (ValueError, KeyError, TypeError):
        error = {}
    if "retry" in error:
        return from_json(error)
    message = error.get("message", f"The node answered with HTTP status {status}")
    if status >= 500 or status == 429:
        return unavailable(message)
    return FirthError(_CODES.get(status, "invalid"), message)

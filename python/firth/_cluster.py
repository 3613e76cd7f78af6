import contextlib
import gzip
import http.client
import json
import selectors
import socket
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import quote, urlsplit

from firth._errors import FirthError, from_json, unavailable
from firth._json import MEDIA_TYPE
from firth._nodes import NETWORK_ERRORS, Dial, Nodes, head_start_s
from firth._timeouts import HANDOFF_S, OVERDUE_S, SILENT_S, backoff_s, patience_s

_CODES = {401: "unauthenticated", 403: "forbidden", 404: "not_found", 409: "conflict"}


def segment(name: str) -> str:
    return quote(name, safe="")


class Answer(NamedTuple):
    headers: http.client.HTTPMessage
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body) if self.body else None


class KeptConnection:
    """Holds a connection between one caller's requests."""

    def __init__(self) -> None:
        self._dial: Dial | None = None
        self._used_at = 0.0

    def take(self) -> Dial | None:
        """A node, or a NAT on the way, may have dropped one that has been idle."""
        if time.monotonic() - self._used_at > HANDOFF_S:
            self.close()
        dial, self._dial = self._dial, None
        return dial

    def keep(self, dial: Dial) -> None:
        self._dial, self._used_at = dial, time.monotonic()

    def close(self) -> None:
        if self._dial:
            self._dial.connection.close()
        self._dial = None

    __del__ = close


class Cluster:
    """A cluster's HTTP API, and the client's credentials for it. Safe for any thread."""

    def __init__(
        self,
        urls: Sequence[str],
        token: Callable[[], str | None],
        tls_ca: Path | None,
        give_up_after_s: float,
        compress: bool = False,
    ) -> None:
        self.nodes = Nodes(urls, tls_ca)
        self.give_up_after_s = give_up_after_s
        self.compress = compress
        self._token = token

    def authorization(self) -> dict[str, str]:
        token = self._token()
        if token and not all("!" <= c <= "~" for c in token.strip()):
            raise FirthError("unauthenticated", "The token holds characters that no token has")
        return {"authorization": f"Bearer {token.strip()}"} if token else {}

    def upgrade(self, wanted: str | None, protocol: str) -> tuple[str, socket.socket, float]:
        """A connection that has left HTTP for a protocol in which the client speaks first.

        It comes after the URL of the node that took it, and before the round trip in seconds.
        A balancer may give each request to another node, so an answered dial promises nothing of
        the next. While no upgrade is answered, more are sent, and the first answer wins.
        """
        headers = {"connection": "Upgrade", "upgrade": protocol, **self.authorization()}
        deadline = time.monotonic() + HANDOFF_S
        with contextlib.ExitStack() as dials, selectors.DefaultSelector() as selector:
            answered: list[tuple[selectors.SelectorKey, int]] = []
            while not answered:
                if time.monotonic() >= deadline:
                    raise unavailable(f"No node took a stream in {HANDOFF_S:g} s")
                dial = self._find(None if selector.get_map() else wanted)
                dials.callback(dial.connection.close)
                with self._reaching(dial):
                    path = urlsplit(dial.url).path + "/api/stream"
                    proof = self.nodes.proof(dial.url)
                    dial.connection.request("GET", path, None, {**headers, **proof})
                sent = dial, time.monotonic()
                selector.register(dial.connection.sock, selectors.EVENT_READ, sent)
                answered = selector.select(head_start_s(dial))
            dial, sent_at = answered[0][0].data
            with self._reaching(dial):
                response = dial.connection.getresponse()
                if response.status != http.HTTPStatus.SWITCHING_PROTOCOLS:
                    self.nodes.shun(dial.url)
                    raise _failure(response.status, response.read())
            self.nodes.run = response.getheader("Firth-Run", "")
            upgraded: socket.socket = dial.connection.sock
            dial.connection.sock = None
            return dial.url, upgraded, time.monotonic() - sent_at

    def call(
        self, method: str, path: str, body: object = None, timeout_s: float = 2 * SILENT_S
    ) -> Any:
        """Makes a request that is safe to repeat, until a node answers it."""
        return self.request(method, path, body, timeout_s).json()

    def request(
        self,
        method: str,
        path: str,
        body: object,
        timeout_s: float,
        headers: Mapping[str, str] | None = None,
        kept: KeptConnection | None = None,
    ) -> Answer:
        """As `call`, for an answer that need not be JSON."""
        deadline = time.monotonic() + self.give_up_after_s
        silences: Counter[str] = Counter()
        failures = 0
        while True:
            try:
                return self._exchange(method, path, body, timeout_s, silences, headers, kept)
            except FirthError as error:
                # An address that has never answered is most likely wrong.
                if not error.retry or self.nodes.were_never_reached():
                    raise
                if time.monotonic() >= deadline:
                    raise
                if isinstance(error.__cause__, _SlowRequestError):
                    timeout_s *= 2
            failures += 1
            time.sleep(backoff_s(failures, SILENT_S))

    def get_once(self, path: str) -> Any:
        return self._exchange("GET", path, None, SILENT_S, Counter()).json()

    def post_lines_once(self, path: str, lines: bytes) -> Any:
        headers = {"content-type": MEDIA_TYPE, "content-encoding": "gzip"}
        packed = gzip.compress(lines, compresslevel=1)
        return self._exchange("POST", path, packed, self.give_up_after_s, Counter(), headers).json()

    def _exchange(
        self,
        method: str,
        path: str,
        body: object,
        timeout_s: float,
        silences: Counter[str],
        more_headers: Mapping[str, Any] | None = None,
        kept: KeptConnection | None = None,
    ) -> Answer:
        headers = {
            "content-type": "application/json",
            **self.authorization(),
            **(more_headers or {}),
        }
        text = body if body is None or isinstance(body, bytes) else json.dumps(body)
        dial = (kept.take() if kept else None) or self._find(None)
        with contextlib.ExitStack() as closing, self._reaching(dial):
            closing.callback(dial.connection.close)
            headers |= self.nodes.proof(dial.url)
            dial.connection.request(method, urlsplit(dial.url).path + path, text, headers)
            if kept:
                # A node may be paused in the middle of a long answer.
                dial.connection.sock.settimeout(HANDOFF_S / 2)
            response = self._response(dial, timeout_s, silences)
            answer = response.read()
            if kept and response.status == http.HTTPStatus.OK and not response.will_close:
                closing.pop_all()
                kept.keep(dial)
        if response.status // 100 != 2:
            raise _failure(response.status, answer)
        self.nodes.heard(response)
        return Answer(response.headers, answer)

    def _find(self, wanted: str | None) -> Dial:
        return self.nodes.find(wanted, min(HANDOFF_S, max(SILENT_S, self.give_up_after_s)))

    @contextlib.contextmanager
    def _reaching(self, dial: Dial) -> Iterator[None]:
        try:
            yield
        except NETWORK_ERRORS as error:
            self.nodes.shun(dial.url)
            raise unavailable(f"Cannot reach {dial.url}: {error}") from error

    def _response(
        self, dial: Dial, timeout_s: float, silences: Counter[str]
    ) -> http.client.HTTPResponse:
        """A lost machine sends no reset, so only a second request tells it from a busy one."""
        silent_s = patience_s(dial.took_s, silences[dial.url])
        deadline = time.monotonic() + max(timeout_s, silent_s)
        with selectors.DefaultSelector() as selector:
            selector.register(dial.connection.sock, selectors.EVENT_READ)
            while not selector.select(min(OVERDUE_S, deadline - time.monotonic())):
                left_s = deadline - time.monotonic()
                if left_s <= 0:
                    raise _SlowRequestError("timed out")
                if left_s > silent_s and not (
                    self.nodes.answers(dial.url, silent_s) or selector.select(0)
                ):
                    silences[dial.url] += 1
                    raise TimeoutError("it has fallen silent")
        return dial.connection.getresponse()


class _SlowRequestError(TimeoutError):
    """A request has used up its time on a node that was not found silent."""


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

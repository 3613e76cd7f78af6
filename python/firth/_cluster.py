import http.client
import json
import random
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlsplit

from firth._errors import FirthError, from_json, unavailable

_SHUN_S = 10.0
_CODES = {401: "unauthenticated", 403: "forbidden", 404: "not_found", 409: "conflict"}


def segment(name: str) -> str:
    return quote(name, safe="")


def backoff_s(failures: int, longest_s: float) -> float:
    """A pause that grows, and is random so that clients that failed together return apart."""
    bound = min(longest_s, 0.1 * 2.0 ** min(failures - 1, 16))
    return random.uniform(bound / 4, bound)


class Cluster:
    """The nodes that a client knows, its credentials, and their HTTP API. Safe for any thread."""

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
        self.trusted = tls_ca.read_bytes() if tls_ca else None
        self.give_up_after_s = give_up_after_s
        self._seeds = [url.rstrip("/") for url in urls]
        self._members: list[str] = []
        self._token = token
        self._context = ssl.create_default_context(cafile=tls_ca) if self.tls else None
        self._shunned_until: dict[str, float] = {}
        self._reached = False

    def authorization(self) -> dict[str, str]:
        token = self._token()
        if token and not all("!" <= c <= "~" for c in token.strip()):
            raise FirthError("unauthenticated", "The token holds characters that no token has")
        return {"authorization": f"Bearer {token.strip()}"} if token else {}

    def learn(self, members: Sequence[str]) -> None:
        self._members = [url for url in members if url.startswith("https:") == self.tls]

    def shun(self, url: str) -> None:
        self._shunned_until[url] = time.monotonic() + _SHUN_S

    def is_shunned(self, url: str) -> bool:
        return time.monotonic() < self._shunned_until.get(url, 0)

    def pick(self, urls: Sequence[str]) -> str:
        return random.choice([url for url in urls if not self.is_shunned(url)] or urls)

    def call(self, method: str, path: str, body: object = None, timeout_s: float = 4) -> Any:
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
            time.sleep(backoff_s(failures, 2))

    def call_once(self, method: str, path: str, body: object, timeout_s: float) -> Any:
        url = self.pick(self._seeds + self._members)
        try:
            status, answer = self._exchange(url, method, path, body, timeout_s)
        except (OSError, http.client.HTTPException) as error:
            self.shun(url)
            raise unavailable(f"Cannot reach {url}: {error}") from error
        self._reached = True
        if status // 100 != 2:
            raise _failure(status, answer)
        return json.loads(answer) if answer else None

    def _exchange(
        self, url: str, method: str, path: str, body: object, timeout_s: float
    ) -> tuple[int, bytes]:
        node = urlsplit(url)
        connection = (
            http.client.HTTPSConnection(node.netloc, timeout=timeout_s, context=self._context)
            if node.scheme == "https"
            else http.client.HTTPConnection(node.netloc, timeout=timeout_s)
        )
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

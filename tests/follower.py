"""Follows a bucket with nothing but HTTP, as docs/follow.md describes it."""

import json
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Sequence
from dataclasses import dataclass
from email.message import Message
from http.client import HTTPException
from typing import Any

ARROW = "application/vnd.apache.arrow.stream"


@dataclass(frozen=True)
class Page:
    status: int
    headers: Message
    body: bytes

    @property
    def next(self) -> int:
        return int(self.headers["Firth-Next-Offset"])

    def rows(self) -> list[dict[str, Any]]:
        assert self.status == 200, self.body
        return [json.loads(line) for line in self.body.splitlines()]

    def error(self) -> dict[str, Any]:
        found: dict[str, Any] = json.loads(self.body)["error"]
        return found


def read(
    url: str, table: str, bucket: int, accept: str = "*/*", timeout_s: float = 60, **query: object
) -> Page:
    path = f"{url}/api/tables/{table}/buckets/{bucket}/rows?{urllib.parse.urlencode(query)}"
    try:
        request = urllib.request.Request(path, headers={"Accept": accept})
        answer = urllib.request.urlopen(request, timeout=timeout_s)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    with answer:
        return Page(answer.status, answer.headers, answer.read())


def read_from_any(urls: Sequence[str], table: str, bucket: int, offset: int) -> Page:
    """Asks the nodes in turn until one answers."""
    for attempt in range(300):
        url = urls[attempt % len(urls)]
        try:
            page = read(url, table, bucket, timeout_s=3, offset=offset, wait_ms=500)
        except (OSError, HTTPException):
            continue
        if page.status == 200:
            return page
        assert page.error()["retry"], page.body
        time.sleep(0.2)
    raise TimeoutError(f"No node gave offset {offset} of bucket {bucket}")

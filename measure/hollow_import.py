"""An import of hollow files beside a stream, on a stand-in with S3's rates and copy speed.

python -m measure.hollow_import DIR PORT WORKERS FILES_EACH MB_EACH WRITE_SECONDS

Each worker spreads its files over WRITE_SECONDS and hands them in as it goes. With 0, all write as
fast as the store allows and report only at the end. See docs/performance.md.
"""

import contextlib
import http.client
import io
import json
import os
import random
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

import firth
from dev_cluster import FIRTH, clean_environment, eventually

SECRET = "measure"
S3_LIMITS = ["--bucket-writes=3500", "--bucket-reads=5500", "--copy-mb-per-s=80"]
NODES = 3
HAND_IN_S = 10
PUTS_AT_ONCE = 400
SCHEMA = pa.schema([("n", pa.int64())])


def is_ready(url: str) -> bool | None:
    with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=10):
        return True
    return None


@contextlib.contextmanager
def cluster(directory: Path, port: int) -> Iterator[list[str]]:
    """The store listens on `port`. Gives the nodes' URLs."""
    environment = clean_environment() | {
        "FIRTH_STORE_SECRET": SECRET,
        "AWS_ACCESS_KEY_ID": "node",
        "AWS_SECRET_ACCESS_KEY": SECRET,
    }
    with contextlib.ExitStack() as stack:

        def start(own_port: int, ready: str, *arguments: str) -> str:
            log = stack.enter_context((directory / f"{own_port}.log").open("w"))
            command = [FIRTH, *arguments, f"--port={own_port}"]
            process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
            stack.callback(process.wait)
            stack.callback(process.kill)
            url = f"http://127.0.0.1:{own_port}"
            eventually(lambda: is_ready(url + ready), url, limit_s=300)
            return url

        store = start(port, "/_firth/ready", "store", f"--dir={directory / 'store'}", *S3_LIMITS)
        serve = ["serve", "--store=s3://firth", f"--endpoint={store}", "--memory=2g"]
        yield [start(port + 2 + 2 * node, "/ready", *serve) for node in range(NODES)]


class HollowFiles:
    """Puts files that are zeros up to a Parquet file of one row."""

    def __init__(self, port: int, size: int) -> None:
        pq.write_table(pa.table({"n": [1]}, SCHEMA), sink := io.BytesIO())
        self._tail = sink.getvalue()
        self._headers = {"x-firth-hollow-bytes": str(max(0, size - len(self._tail)))}
        self._signer = S3SigV4Auth(Credentials("worker", SECRET), "s3", "us-east-1")
        self._host = f"127.0.0.1:{port}"
        self._idle: list[http.client.HTTPConnection] = []
        self._slots = threading.Semaphore(PUTS_AT_ONCE)

    def put(self, uri: str) -> None:
        path = uri.removeprefix("s3:/")
        request = AWSRequest("PUT", f"http://{self._host}{path}", self._headers, self._tail)
        with self._slots:
            self._signer.add_auth(request)
            try:
                link = self._idle.pop()
            except IndexError:
                link = http.client.HTTPConnection(self._host, timeout=60)
            while (status := self._send(link, path, dict(request.headers))) != 200:
                assert status in (0, 503), f"{uri} got {status}"
                time.sleep(random.random())
            self._idle.append(link)

    def _send(self, link: http.client.HTTPConnection, path: str, headers: Any) -> int:
        try:
            link.request("PUT", path, self._tail, headers)
            with link.getresponse() as answer:
                answer.read()
                return answer.status
        except (OSError, http.client.HTTPException):
            link.close()
            return 0


def work(
    night: firth.BulkImport, part: int, hollow: HollowFiles, count: int, span_s: float
) -> float:
    """Returns when its last file was written."""
    attempt = night.attempt(part)
    files = [f"{attempt.location}/{n:05d}.parquet" for n in range(count)]
    began, handed_in, due = time.monotonic(), 0, time.monotonic() + HAND_IN_S * random.random()
    with ThreadPoolExecutor(1) as side:
        pending = None
        for n, file in enumerate(files):
            time.sleep(max(0, began + span_s * n / count - time.monotonic()))
            hollow.put(file)
            if span_s and time.monotonic() > due and (pending is None or pending.done()):
                pending = side.submit(
                    night.hand_in, attempt, files[handed_in : n + 1], check_pages=False
                )
                handed_in, due = n + 1, time.monotonic() + HAND_IN_S
        written = time.monotonic()
    assert night.report(attempt, files, check_pages=False)
    return written


def stream(url: str, stop: threading.Event, waits: list[float]) -> None:
    while not stop.wait(0.1):
        began = time.monotonic()
        headers = {"Content-Type": "application/json", "Idempotency-Key": os.urandom(8).hex()}
        row = json.dumps({"n": random.randrange(1000)}).encode()
        request = urllib.request.Request(f"{url}/api/tables/m.live/writes", row, headers)
        while True:
            with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=30):
                break
        waits.append(time.monotonic() - began)


def count_copies(port: int, location: str) -> int:
    keys = {"aws_access_key_id": "worker", "aws_secret_access_key": SECRET}
    s3 = boto3.client("s3", endpoint_url=f"http://127.0.0.1:{port}", region_name="r", **keys)
    folder = location.removeprefix("s3://firth/").partition("/_imports/")[0] + "/_imported/"
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket="firth", Prefix=folder)
    return sum(item["Key"].endswith(".parquet") for page in pages for item in page["Contents"])


def main(directory: Path, port: int, workers: int, count: int, mb: float, span_s: float) -> None:
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    directory.mkdir(parents=True)
    with cluster(directory, port) as urls, firth.Client(urls) as client:
        client.create_table("m.live", SCHEMA, key="n", buckets=16)
        night = client.bulk_import("night")
        night.plan("m.history", workers, SCHEMA)
        location = night.attempt(0).location
        hollow, stop = HollowFiles(port, int(mb * 1e6)), threading.Event()
        waits: list[float] = []
        with ThreadPoolExecutor(workers + NODES) as pool:
            for url in urls:
                pool.submit(stream, url, stop, waits)
            try:
                time.sleep(15)
                calm = waits[len(waits) // 2 :]
                waits.clear()
                began = time.monotonic()
                parts = range(workers)
                written = max(pool.map(lambda n: work(night, n, hollow, count, span_s), parts))
                reported = time.monotonic()
                rows = night.commit().rows
                committed = time.monotonic()
            finally:
                stop.set()
        copies = count_copies(port, location)
    files = workers * count
    print(f"{files} files, {files * mb / 1e6:.2f} TB: {rows} rows, {copies} copies")
    print(f"written in {written - began:.0f} s; then {reported - written:.0f} s to the last report")
    print(f"committed {committed - written:.0f} s after the last file")
    for name, some in ("before", calm), ("beside", waits):
        p99 = statistics.quantiles(some, n=100, method="inclusive")[98]
        print(f"acks {name}: p50 {statistics.median(some):.2f} s, p99 {p99:.2f} s, of {len(some)}")


if __name__ == "__main__":
    place, port, workers, count, mb, span_s = sys.argv[1:]
    main(Path(place), int(port), int(workers), int(count), float(mb), float(span_s))

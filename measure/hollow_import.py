"""An import of hollow files beside a stream, on a stand-in with S3's rates and copy speed.

python -m measure.hollow_import DIR PORT WORKERS FILES_EACH MB_EACH WRITE_SECONDS [--at-end]

The plan names one input file for each file that is written. Each worker spreads its files over
WRITE_SECONDS and hands them in as it goes, or with --at-end reports them only when all are written.
See docs/performance.md.
"""

import contextlib
import http.client
import io
import json
import multiprocessing
import os
import random
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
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
# Its index grows all the time, and S3 does not pause to collect garbage.
STORE_JVM = "-Xmx4g -XX:MaxGCPauseMillis=30"
NODES = 3
HAND_IN_S = 10
WARM_UP_S = 10
CALM_S = 10
# Workers run apart from the stream, whose times would otherwise include waits for Python's lock.
WORKER_PROCESSES = 8
PUTS_AT_ONCE = 100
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

        def start(own_port: int, ready: str, *arguments: str, jvm: str = "") -> str:
            log = stack.enter_context((directory / f"{own_port}.log").open("w"))
            command = [FIRTH, *arguments, f"--port={own_port}"]
            flags = {"FIRTH_JAVA_OPTS": f"-Xlog:gc:stdout:time {jvm}"}
            process = subprocess.Popen(
                command, env={**environment, **flags}, stdout=log, stderr=log
            )
            stack.callback(process.wait)
            stack.callback(process.kill)
            url = f"http://127.0.0.1:{own_port}"
            eventually(lambda: is_ready(url + ready), url, limit_s=300)
            return url

        place = f"--dir={directory / 'store'}"
        store = start(port, "/_firth/ready", "store", place, *S3_LIMITS, jvm=STORE_JVM)
        serve = ["serve", "--store=s3://firth", f"--endpoint={store}", "--memory=2g"]
        yield [start(port + 2 + 2 * node, "/ready", *serve) for node in range(NODES)]


class HollowFiles:
    """Puts files that are zeros up to a Parquet file of one row."""

    def __init__(self, port: int, size: int) -> None:
        with pq.ParquetWriter(sink := io.BytesIO(), SCHEMA, store_schema=False) as file:
            file.add_key_value_metadata({"firth.statistics": "pages"})
            file.write_table(pa.table({"n": [1]}, SCHEMA))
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


@dataclass(frozen=True)
class Job:
    port: int
    workers: int
    count: int
    mb: float
    span_s: float
    hands_in: bool

    def inputs(self, part: int) -> list[dict[str, str]]:
        folder = f"s3://lake/landing/robot-{part:05d}/2024-01-15"
        return [
            {"uri": f"{folder}/log-{n:05d}.csv", "etag": os.urandom(16).hex()}
            for n in range(self.count)
        ]


def plan(job: Job, urls: list[str]) -> str:
    """Returns an attempt's folder."""
    with firth.Client(urls) as client:
        night = client.bulk_import("night")
        night.plan("m.history", [job.inputs(part) for part in range(job.workers)], SCHEMA)
        return night.attempt(0).location


def work_share(job: Job, urls: list[str], share: int) -> float:
    """Runs one process's workers. Returns when their last file was written."""
    parts = range(share, job.workers, WORKER_PROCESSES)
    hollow = HollowFiles(job.port, int(job.mb * 1e6))
    with firth.Client(urls) as client, ThreadPoolExecutor(len(parts) + 1) as pool:
        night = client.bulk_import("night")
        return max(pool.map(lambda part: work(job, night, part, hollow), parts), default=0)


def work(job: Job, night: firth.BulkImport, part: int, hollow: HollowFiles) -> float:
    attempt = night.attempt(part)
    files = [f"{attempt.location}/{n:05d}.parquet" for n in range(len(attempt.input))]
    began = time.monotonic() + random.random() * job.span_s / job.count
    handed_in, due = 0, began + HAND_IN_S * random.random()
    with ThreadPoolExecutor(1) as side:
        pending = None
        for n, file in enumerate(files):
            time.sleep(max(0, began + job.span_s * n / job.count - time.monotonic()))
            hollow.put(file)
            if job.hands_in and time.monotonic() > due and (pending is None or pending.done()):
                pending = side.submit(
                    night.hand_in, attempt, files[handed_in : n + 1], check_pages=False
                )
                handed_in, due = n + 1, time.monotonic() + HAND_IN_S
        written = time.monotonic()
    assert night.report(attempt, files, uncounted=True, check_pages=False)
    return written


def stream(url: str, stop: threading.Event, waits: list[tuple[float, float]]) -> None:
    while not stop.wait(0.1):
        began = time.monotonic()
        headers = {"Content-Type": "application/json", "Idempotency-Key": os.urandom(8).hex()}
        row = json.dumps({"n": random.randrange(1000)}).encode()
        request = urllib.request.Request(f"{url}/api/tables/m.live/writes", row, headers)
        while True:
            with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=30):
                break
        waits.append((began, time.monotonic() - began))


def count_copies(job: Job, location: str, share: int) -> int:
    keys = {"aws_access_key_id": "worker", "aws_secret_access_key": SECRET}
    s3 = boto3.client("s3", endpoint_url=f"http://127.0.0.1:{job.port}", region_name="r", **keys)
    folder = location.removeprefix("s3://firth/").rsplit("/", 2)[0].replace("_imports", "_imported")

    def of_part(part: int) -> int:
        pages = s3.get_paginator("list_objects_v2").paginate(
            Bucket="firth", Prefix=f"{folder}/{part}/"
        )
        return sum(item["Key"].endswith(".parquet") for page in pages for item in page["Contents"])

    with ThreadPoolExecutor(8) as pool:
        return sum(pool.map(of_part, range(share, job.workers, WORKER_PROCESSES)))


def main(directory: Path, job: Job) -> None:
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    directory.mkdir(parents=True)
    spawn = multiprocessing.get_context("spawn")
    with cluster(directory, job.port) as urls, firth.Client(urls) as client:
        client.create_table("m.live", SCHEMA, key="n", buckets=16)
        night, stop = client.bulk_import("night"), threading.Event()
        waits: list[tuple[float, float]] = []
        with (
            ThreadPoolExecutor(NODES) as streams,
            ProcessPoolExecutor(WORKER_PROCESSES, spawn) as pool,
        ):
            for url in urls:
                streams.submit(stream, url, stop, waits)
            try:
                time.sleep(WARM_UP_S + CALM_S)
                began = time.monotonic()
                location = pool.submit(plan, job, urls).result()
                planned = time.monotonic()
                shares = [pool.submit(work_share, job, urls, n) for n in range(WORKER_PROCESSES)]
                written = max(share.result() for share in shares)
                reported = time.monotonic()
                rows = night.commit().rows
                committed = time.monotonic()
            finally:
                stop.set()
            counts = [pool.submit(count_copies, job, location, n) for n in range(WORKER_PROCESSES)]
            copies = sum(count.result() for count in counts)
    files = job.workers * job.count
    print(f"{files} files, {files * job.mb / 1e6:.2f} TB: {rows} rows, {copies} copies")
    for name, start, end in [
        ("before", began - CALM_S, began),
        ("plan", began, planned),
        ("writing", planned, written),
        ("reports", written, reported),
        ("commit", reported, committed),
        ("whole import", began, committed),
    ]:
        acks = sorted(wait for sent, wait in waits if sent < end and sent + wait > start)
        p50, p99 = acks[len(acks) // 2], acks[len(acks) * 99 // 100]
        print(f"{name}: {end - start:.0f} s; {len(acks)} acks, p50 {p50:.2f} s, p99 {p99:.2f} s")


if __name__ == "__main__":
    place, port, workers, count, mb, span_s = [word for word in sys.argv[1:] if word != "--at-end"]
    sizes = int(port), int(workers), int(count), float(mb), float(span_s)
    main(Path(place), Job(*sizes, hands_in="--at-end" not in sys.argv))

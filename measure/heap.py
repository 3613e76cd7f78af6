"""Floods one node with large requests, and checks that it lives and keeps every acknowledged row.

    python -m measure.heap followers --mb 8   24 writers, and 76 followers that catch up
    python -m measure.heap all                every kind of request together
    python -m measure.heap all --full         the same on a node whose caches and seats are full
    python -m measure.heap flight/zstd        24 clients of the kinds that have these words
    python -m measure.heap write --alone      each of those kinds once, with nothing beside it

It prints the answers, and the most of the heap that was in use after any collection.
"""

import argparse
import contextlib
import logging
import os
import re
import resource
import socket
import tempfile
import uuid
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path

import pyarrow as pa

from flood import Flood, flooded_node
from large_inputs import MAX_BYTES, SCHEMA


def clients_of(flood: Flood, load: str) -> list[list[str]]:
    if load == "followers":
        writers = [flood.named("kafka", "spread"), flood.named("jsonl", "spread")]
        return writers * 12 + [flood.named("follow")] * 76
    if load == "all":
        writers = [
            flood.named("write", way) for way in ("http", "flight", "stream", "python", "kafka")
        ]
        calls = [[name] for name in flood.named("call") + flood.named("bomb")]
        return writers * 5 + calls * 2 + [flood.named("follow")] * 40
    return [flood.named(*load.split("/"))] * 24


def fill_state(flood: Flood) -> list[socket.socket]:
    """Fills the node's room for schemas, its cache of tables and its seats for connections."""
    catalog = flood.catalog()
    columns = pa.schema({"k": pa.string()} | {f"c{i}": pa.int32() for i in range(10_000)})
    for n in range(16):
        catalog.create_table(f"flood.wide{n}", columns, properties={"firth.bucket-key": "k"})
        path = f"/api/tables/flood.wide{n}/writes?id="
        flood.calls[f"wide/{n}"] = partial(write_one, flood, path)
    for n in range(100):
        catalog.create_table(f"flood.noted{n}", SCHEMA, properties={"note": "n" * 900_000})
        path = f"/iceberg/v1/namespaces/flood/tables/noted{n}"
        flood.calls[f"load/{n}"] = partial(flood.request, "GET", path)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    host, port = flood.node.http.removeprefix("http://").split(":")
    links = []
    for _ in range(min(40_000, most_files - 5_000)):
        with contextlib.suppress(OSError):
            links.append(socket.create_connection((host, int(port))))
            links[-1].sendall(b"GET /ready HTTP/1.1\r\nHost: h\r\nNote: " + b"n" * 6_000)
    return links


def write_one(flood: Flood, path: str) -> str:
    return flood.request("POST", path + uuid.uuid4().hex, '{"k": "a"}')


def report(flood: Flood, collections: Path) -> None:
    kinds: dict[str, Counter[str]] = defaultdict(Counter)
    for name, outcomes in flood.outcomes.items():
        kinds[re.sub(r"/\d+", "", "/".join(name.split("/")[:2]))] += outcomes
    for kind, outcomes in sorted(kinds.items()):
        print(f"{kind:18}", dict(outcomes.most_common()))
    log = collections.read_text()
    most = max(map(int, re.findall(r"Pause (?:Young|Full).*->(\d+)M", log)), default=0)
    full = [int(mib) for mib in re.findall(r"Pause Full.*->(\d+)M", log)]
    print(f"At most {most} MiB after a collection.", end=" ")
    print(f"{len(full)} full ones left at most {max(full, default=0)} MiB.", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loads", nargs="+", help="run one after another, on the same node")
    parser.add_argument("--mb", type=float, default=MAX_BYTES / 1e6, help="the size of a write")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--alone", action="store_true")
    parser.add_argument("--full", action="store_true")
    parser.add_argument("--memory", default="1200m")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--cores", type=int, default=16, help="sizes the node's thread pools")
    parser.add_argument("--dir", type=Path, help="keeps the logs, the store and any heap dump")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        directory = arguments.dir or Path(scratch)
        directory.mkdir(exist_ok=True)
        logging.basicConfig(filename=directory / "refusals.log", level=logging.INFO)
        os.environ["FIRTH_JAVA_OPTS"] = os.environ.get("FIRTH_JAVA_OPTS", "") + (
            f" -XX:ActiveProcessorCount={arguments.cores} -Xlog:gc:file={directory}/gc-%p.log"
            f" -XX:+HeapDumpOnOutOfMemoryError -XX:HeapDumpPath={directory}"
        )
        with flooded_node(directory, arguments.memory, arguments.nodes) as flood:
            flood.write_bytes = int(arguments.mb * 1e6)
            links = fill_state(flood) if arguments.full else []
            keepers = [[name] for name in flood.named("wide")] + [flood.named("load")] * 8
            # Otherwise the clients starve the node's threads that take writes in.
            os.nice(10)
            try:
                for load in arguments.loads:
                    if arguments.alone:
                        for name in flood.named(*load.split("/")):
                            flood.run([[name]], 0)
                    else:
                        clients = clients_of(flood, load) + (keepers if links else [])
                        flood.run(clients, arguments.seconds)
            finally:
                for link in links:
                    link.close()
                report(flood, directory / f"gc-{flood.node.pid}.log")
            print(f"The node is up, and has all {flood.check()} acknowledged rows.")


if __name__ == "__main__":
    main()

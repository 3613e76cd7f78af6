"""What one release is given to do: streams, and changes of the tables under them."""

import itertools
import random
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from audit.upgrade import imports
from audit.upgrade.cluster import Cluster, wait_for
from audit.upgrade.ledger import Ledger, Write
from audit.upgrade.releases import Release
from audit.upgrade.tables import (
    COLUMNS,
    EVENTS,
    FOREVER_MS,
    TABLES,
    Streaming,
    make_row,
    scan,
)

FILE_ROWS = 100_000


def catalog_path(table: str) -> str:
    return "/iceberg/v1/namespaces/" + table.replace(".", "/tables/")


def property_change(properties: dict[str, object]) -> dict[str, object]:
    update = {"action": "set-properties", "updates": {k: str(v) for k, v in properties.items()}}
    return {"requirements": [], "updates": [update]}


def create_tables(cluster: Cluster, release: Release) -> None:
    for table in TABLES:
        settings = [
            f"history.expire.max-snapshot-age-ms={FOREVER_MS}",
            "firth.compaction.files=4",
            "firth.recent-snapshots=4" if table.early_upkeep else "firth.compaction.enabled=false",
        ]
        options = ["--key=robot", f"--buckets={table.buckets}", *(f"--set={x}" for x in settings)]
        options += ["--partition-by=day(ts)"] if table.partitioned else []
        columns = f"robot {table.key_type}, {COLUMNS}"
        cluster.firth(release, "table", "create", table.name, columns, *options)


class Load:
    """Each table has four writers: of one key or many, and with numbered or free-form IDs.

    They use the nodes that run at the start. A write is tried until it is acknowledged or the
    load stops.
    """

    def __init__(self, cluster: Cluster, release: Release, ledger: Ledger, pause_s: float) -> None:
        self._cluster, self._release, self._ledger = cluster, release, ledger
        self._nodes, self._pause_s = cluster.nodes, pause_s
        self._label = release.version.replace(".", "_")
        self._added: dict[str, list[str]] = {table.name: [] for table in TABLES}
        self._acknowledged: dict[str, int] = {}
        self._stopping = threading.Event()
        kinds = list(itertools.product(TABLES, [1, 12], [True, False]))
        pool = ThreadPoolExecutor(len(kinds))
        self._writers = [pool.submit(self._stream, *kind) for kind in kinds]
        pool.shutdown(wait=False)
        cluster.callback(self.stop)

    def change_tables(self, first: bool, commands: bool) -> None:
        """Renames, widens and drops a column only the `first` time. `commands` read local files."""
        with ThreadPoolExecutor() as pool:
            self.await_writes()
            list(pool.map(self._tag, TABLES))
            jobs = [pool.submit(self._import, commands)]
            jobs += [pool.submit(self._write_file)] if commands else []
            list(pool.map(partial(self._alter, first=first), TABLES))
            self.await_writes()
            if self._release.doubles_buckets:
                list(pool.map(self._double, TABLES))
            for job in jobs:
                job.result()
            self.await_writes()

    def await_writes(self) -> None:
        """Returns once every writer has had five more acknowledged."""
        before = dict(self._acknowledged)

        def advanced() -> bool:
            for failed in (writer for writer in self._writers if writer.done()):
                failed.result()
            gains = [n - before.get(name, 0) for name, n in dict(self._acknowledged).items()]
            return sum(gain >= 5 for gain in gains) == len(self._writers)

        wait_for("every writer to be answered", advanced)

    def stop(self) -> None:
        """Requests that have been sent still wait for their answers."""
        self._stopping.set()

    def join(self) -> None:
        self.stop()
        for writer in self._writers:
            writer.result()

    def _stream(self, table: Streaming, width: int, numbered: bool) -> None:
        name = f"{table.keys[1]}/{self._label}-{width}{'n' if numbered else 'f'}"
        draw, path = random.Random(name), f"/api/tables/{table.name}/writes"
        for number in itertools.count(1):
            if self._stopping.wait(draw.uniform(0, 2 * self._pause_s)):
                return
            keys = (
                [table.keys[1]] * 2 if numbered and width == 1 else draw.sample(table.keys, width)
            )
            added = list(self._added[table.name])
            rows = [make_row(key, f"{name}/{number}/{n}", added) for n, key in enumerate(keys)]
            write_id = f"{name}:{number}" if numbered else str(uuid.UUID(int=draw.getrandbits(128)))
            write = Write(table.name, write_id, name, rows, self._release.atomic_writes)
            self._ledger.writes.append(write)
            while write.parts is None:
                reply = self._cluster.send(draw.choice(self._nodes), "POST", path, rows, write_id)
                if reply.final:
                    assert reply.status == 200, f"{write_id}: {reply}"
                    write.parts = reply.json()["parts"]
                elif self._stopping.wait(0.1):
                    return
            self._acknowledged[name] = number

    def _tag(self, table: Streaming) -> None:
        path, name = catalog_path(table.name), f"tag_{self._label}"

        def version() -> object:
            refs = self._cluster.call("GET", path)["metadata"].get("refs", {})
            return refs.get("main", {}).get("snapshot-id")

        wait_for("the first version", version)
        tag = {"action": "set-snapshot-ref", "ref-name": name, "type": "tag"}
        updates = [tag | {"snapshot-id": version()}]
        self._cluster.call("POST", path, {"requirements": [], "updates": updates})
        rows = self._cluster.read_table(table.name, partial(scan, tag=name))
        self._ledger.tags.append((table.name, name, sorted(row["uid"] for row in rows)))

    def _alter(self, table: Streaming, first: bool) -> None:
        column = f"added_{self._label}"
        changes = [f"--add={column} long"]
        changes += ["--rename=label=note", "--widen=reading long", "--drop=unused"] if first else []
        self._cluster.firth(self._release, "table", "alter", table.name, *changes)
        self._added[table.name].append(column)

    def _double(self, table: Streaming) -> None:
        path = catalog_path(table.name)
        buckets = int(self._cluster.call("GET", path)["metadata"]["properties"]["firth.buckets"])
        self._cluster.call("POST", path, property_change({"firth.buckets": 2 * buckets}))

    def _write_file(self) -> None:
        table, file = f"fleet.file_{self._label}", self._cluster.folder / f"{self._label}.csv"
        lines = (f"r{n % 40},{n:0100}\n" for n in range(FILE_ROWS))
        file.write_text("robot,uid\n" + "".join(lines))
        firth = partial(self._cluster.firth, self._release)
        firth("table", "create", table, "robot string, uid string", "--key=robot")
        firth("write", table, str(file), "--writer=night")
        self._ledger.written_files.append((table, str(file)))

    def _import(self, commands: bool) -> None:
        ways = ["http", "command"] if commands else ["http"]

        def run(way: str, target: str, state: str) -> None:
            name = f"{way}_{target}_{state}_{self._label}"
            table = EVENTS.name if target == "events" else f"fleet.{name}"
            job = imports.begin(self._cluster, self._release, table, name, way == "command")
            self._ledger.imports.append(job)
            if state == "done":
                imports.finish(self._cluster, self._release, job)

        kinds = itertools.product(ways, ["events", "new"], ["done", "open"])
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda kind: run(*kind), kinds))

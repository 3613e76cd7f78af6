"""Rolls a cluster of the previous release forward, back and forward, and finishes the upgrade."""

import json
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from audit.clients.http import Http
from audit.cluster.local import FIRTH, LocalCluster, Process, environment
from audit.cluster.previous import build_previous
from audit.record import Crash, Fault, Note, Recorder

_REST_SECONDS = 1
_PATIENCE_SECONDS = 60


class Roll:
    def __init__(self, cluster: LocalCluster, recorder: Recorder, folder: Path) -> None:
        """Call it before the cluster starts. It builds the previous release in `folder`."""
        self._cluster, self._recorder, self._previous = cluster, recorder, build_previous(folder)
        for node in cluster.nodes:
            node.use(self._previous)
            # No node runs for long enough that optimised code would pay for its compiling.
            node.set("FIRTH_JAVA_OPTS", "-XX:TieredStopAtLevel=1")

    def run(self) -> None:
        first, *middle, last = nodes = self._cluster.nodes
        time.sleep(_REST_SECONDS)
        before = self._level()
        for node in nodes:
            self._restart(node, FIRTH)

        for node in nodes:
            self._restart(node, self._previous, kill=node is middle[0])

        for node in [first, *middle]:
            self._restart(node, FIRTH)
        early = self._upgrade("finish")
        self._expect(early.returncode == 1 and last.name in early.stderr, "early finishes refused")
        self._expect(self._level() == before, "levels kept until the finish")
        with self._fault("pause", last):
            last.signal(signal.SIGSTOP)
            self._await_retired(last)
            finished = self._upgrade("finish")
        self._expect(finished.returncode == 0 and self._level() == before + 1, "finishes")

        with self._fault("wake", last):
            last.signal(signal.SIGCONT)
            refused = last.wait() == 1 and "Run a later release" in last.log.read_text()
        self._expect(refused, "old nodes turned away")
        last.use(FIRTH)
        self._cluster.start([last])
        self._restart(first, FIRTH)
        self._expect(before + 1 in self._bucket_formats(), "records at the new level")

    def by_rounds(self) -> None:
        """Upgrades as the manual says, but without its rests, and one round is killed."""
        before, rounds = self._level(), self._status()["rounds"]
        for index, names in enumerate(rounds):
            nodes = [node for node in self._cluster.nodes if node.name in names]
            kill = index == len(rounds) // 2
            with ThreadPoolExecutor(len(nodes)) as pool:
                list(pool.map(partial(self._restart, program=FIRTH, kill=kill), nodes))
            if len(nodes) > 1:
                self._recorder.add(Note("rounds of several nodes"))
        finished = self._upgrade("finish")
        self._expect(finished.returncode == 0 and self._level() == before + 1, "finishes")

    def _restart(self, node: Process, program: str, kill: bool = False) -> None:
        with self._fault("kill" if kill else "restart", node):
            node.signal(signal.SIGKILL if kill else signal.SIGTERM)
            if (status := node.wait()) and not kill:
                self._recorder.add(Crash(node.name, f"exited with {status} after SIGTERM"))
            node.use(program)
            self._cluster.start([node])
            time.sleep(_REST_SECONDS)

    @contextmanager
    def _fault(self, kind: str, node: Process) -> Iterator[None]:
        print(f"{time.strftime('%X')} {kind} {node.name}", flush=True)
        began = time.monotonic()
        yield
        self._recorder.add(Fault(kind, [node.name], began, time.monotonic()))

    def _expect(self, happened: bool, what: str) -> None:
        self._recorder.add(
            Note(what) if happened else Crash("the upgrade", f"There were no {what}")
        )

    def _upgrade(self, step: str) -> subprocess.CompletedProcess[str]:
        target = self._cluster.target
        settings = {"FIRTH_URL": target.nodes[0].url, "FIRTH_TLS_CA": target.tls_ca or ""}
        settings["FIRTH_TOKEN"] = target.token() or ""
        command = [FIRTH, "upgrade", step]
        return subprocess.run(command, env=environment(settings), capture_output=True, text=True)

    def _status(self) -> Any:
        """A new connection each time, since the node may have restarted."""
        target = self._cluster.target
        reply = Http(target).call("GET", target.nodes[0].url + "/api/upgrade", timeout=30)
        if reply.status != 200:
            raise RuntimeError(f"The upgrade has no status: {reply}")
        return reply.json()

    def _level(self) -> int:
        return int(self._status()["level"])

    def _await_retired(self, node: Process) -> None:
        deadline = time.monotonic() + _PATIENCE_SECONDS
        while any(each["name"] == node.name for each in self._status()["nodes"]):
            if time.monotonic() > deadline:
                raise TimeoutError(f"{node.name} is still a member")
            time.sleep(0.2)

    def _bucket_formats(self) -> set[int]:
        s3 = self._cluster.target.store.client()
        listed = s3.list_objects_v2(Bucket="firth", Prefix="audit/buckets/")["Contents"]
        records = (s3.get_object(Bucket="firth", Key=each["Key"])["Body"] for each in listed)
        return {json.load(record)["format"] for record in records}

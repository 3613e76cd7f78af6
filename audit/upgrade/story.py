"""A store's life: earlier releases fill it in turn, and then this code opens it."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from enum import Enum

from audit.upgrade.checks import Checks
from audit.upgrade.cluster import PREFIX, Cluster, Node, head_key, wait_for
from audit.upgrade.ledger import Ledger
from audit.upgrade.load import Load, catalog_path, create_tables, property_change
from audit.upgrade.releases import CURRENT, Release
from audit.upgrade.tables import EVENTS, TRIPS, make_row

NODES = 3


class Ending(Enum):
    """How a release's nodes stop, always under load."""

    DRAIN = "drain"
    KILL = "kill"
    PAUSE = "pause"
    """They wake after the upgrade."""
    OPEN_ROUND = "open-round"
    """0.3.0 is killed with writes of several keys in its logs, and their round undecided."""
    DECIDED_ROUND = "decided-round"
    """The same, but the round is committed, and no owner has heard so."""
    TAKEOVER = "takeover"
    """One is killed, and the others as they take over. Up to 0.2.0, that leaves writes in part."""
    DOUBLING = "doubling"
    """A kill while a table's buckets are being doubled."""


@dataclass(frozen=True)
class Stage:
    release: Release
    ending: Ending


class Story:
    def __init__(self, cluster: Cluster, small: bool) -> None:
        """A `small` one is for a sample, which can take no local input files along."""
        self._cluster, self._small = cluster, small
        self._pause_s = 1 if small else 0.1
        self._paused: list[Node] = []
        self._loads: list[Load] = []
        self.ledger = Ledger()

    def fill(self, stages: list[Stage]) -> None:
        cluster = self._cluster
        for stage in stages:
            first = not self._loads
            # Paused nodes keep their connections only if the store is not restarted.
            self._start_store(CURRENT if stage.ending is Ending.PAUSE else stage.release)
            cluster.say(f"filling with {stage.release.version}")
            cluster.start_nodes(stage.release, NODES)
            if first:
                create_tables(cluster, stage.release)
            load = self._start_load(stage.release)
            load.change_tables(first, commands=not self._small)
            cluster.say(f"ending: {stage.ending.value}")
            self._end(stage.ending)
            load.stop()

    def upgrade(self, interrupted: bool) -> Checks:
        cluster = self._cluster
        self._start_store(CURRENT)
        checks = Checks(cluster, self.ledger)
        if interrupted:
            self._interrupt_upgrades()
        cluster.say("upgrading")
        cluster.start_nodes(CURRENT, NODES)
        load = self._start_load(CURRENT)
        load.await_writes()
        self._wake_old_nodes()
        load.change_tables(first=False, commands=False)
        for each in self._loads:
            each.join()
        return checks

    def _start_store(self, release: Release) -> None:
        if not self._paused:
            self._cluster.start_store(release)

    def _start_load(self, release: Release) -> Load:
        self._loads.append(Load(self._cluster, release, self.ledger, self._pause_s))
        return self._loads[-1]

    def _end(self, ending: Ending) -> None:
        cluster = self._cluster
        if ending in (Ending.OPEN_ROUND, Ending.DECIDED_ROUND):
            self._refuse("rounds/" if ending is Ending.OPEN_ROUND else "at-least/rounds/")
            time.sleep(2.5)
        elif ending is Ending.DOUBLING:
            self._begin_doubling()
        elif ending is Ending.TAKEOVER:
            self._begin_takeover()
        signals = {Ending.DRAIN: signal.SIGTERM, Ending.PAUSE: signal.SIGSTOP}
        for node in cluster.nodes:
            node.process.signal(signals.get(ending, signal.SIGKILL))
        if ending is Ending.PAUSE:
            self._paused += cluster.nodes
        else:
            for node in cluster.nodes:
                node.process.wait()
        cluster.store.set_faults([])

    def _begin_takeover(self) -> None:
        cluster, victim = self._cluster, self._cluster.nodes[0]
        members = cluster.record("roster")["members"]
        key = next(f"nodes/{each['id']}" for each in members if each["url"] == victim.url)
        victim.process.kill()
        wait_for("a takeover", lambda: cluster.record(key)["state"] != "LIVE")

    def _begin_doubling(self) -> None:
        cluster, head = self._cluster, head_key(EVENTS.name)
        buckets = len(cluster.record(head)["table"]["progress"]["offsets"])
        change = property_change({"firth.buckets": 2 * buckets})
        pool = ThreadPoolExecutor(1)
        pool.submit(cluster.send, cluster.nodes[0], "POST", catalog_path(EVENTS.name), change)
        pool.shutdown(wait=False)
        folder = f"buckets/{cluster.record(head)['table']['uuid']}/"
        self._refuse(f"{folder}{2 * buckets - 1}")
        wait_for("a new bucket", lambda: len(cluster.keys(folder)) > buckets)

    def _interrupt_upgrades(self) -> None:
        """Kills a new node with only some heads converted, and another while it recovers logs."""
        cluster = self._cluster
        cluster.say("killing new nodes in the middle of the upgrade")
        old = cluster.record(head_key(EVENTS.name))["format"]
        self._refuse(head_key(TRIPS.name), kind="CONFLICT")
        node = cluster.launch_node(CURRENT, "converting")
        wait_for("a converted head", lambda: cluster.record(head_key(EVENTS.name))["format"] > old)
        node.process.kill()
        assert cluster.record("roster")["upgrading"]
        assert cluster.record(head_key(TRIPS.name))["format"] == old
        cluster.store.set_faults([])
        cluster.start_nodes(CURRENT, 1)
        cluster.call("GET", f"/api/tables/{TRIPS.name}/offsets?at=latest")
        cluster.nodes[0].process.kill()

    def _wake_old_nodes(self) -> None:
        """They stay running through the checks. Whatever they are asked to change must fail."""
        job = next(job for job in self.ledger.imports if not job.committed)
        row = make_row(EVENTS.keys[1], "through an old node", [])
        calls = [
            ("POST", f"/api/tables/{EVENTS.name}/writes", [row], "woken:1"),
            ("POST", catalog_path(EVENTS.name), property_change({"woken": "true"}), ""),
            ("DELETE", catalog_path(TRIPS.name) + "?purgeRequested=true", None, ""),
            ("POST", f"/api/imports/{job.id}/abort", None, ""),
        ]
        with ThreadPoolExecutor(64) as pool:
            replies = [pool.submit(self._cluster.send, n, *c) for n in self._paused for c in calls]
            for node in self._paused:
                node.process.signal(signal.SIGCONT)
            for reply in (each.result() for each in replies):
                assert not 200 <= reply.status < 300, f"An old node answered {reply}"

    def _refuse(self, keys: str, kind: str = "SLOW_DOWN") -> None:
        self._cluster.store.set_faults([{"kind": kind, "fraction": 1, "key_part": PREFIX + keys}])

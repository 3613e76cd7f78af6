"""Harms a local cluster. Faults overlap only in a storm, and in a chain of failures."""

import itertools
import random
import re
import signal
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from audit.clients.http import Http
from audit.cluster.local import LocalCluster, Process
from audit.cluster.target import Node
from audit.record import Crash, Fault, Note, Recorder

KINDS = (
    "kill", "pause", "long-pause", "cut-store", "cut-peers", "drain", "store-errors",
    "kill-two", "kill-all", "kill-store", "storm",
    "stutter", "odd-stutter", "fail-data-puts", "second-failure", "third-failure", "twin",
)  # fmt: skip
_OF_A_CELL = "drain-cell", "kill-cell"
CELL_KINDS = (
    "kill", "long-pause", "cut-peers", "drain", "second-failure",
    "pause", "cut-store", "kill-two", "store-errors", "stutter", *_OF_A_CELL,
)  # fmt: skip
NEED_THE_STAND_IN = "cut-store", "store-errors", "fail-data-puts"
_RHYTHMS = (0.45, 0.05), (0.9, 0.1), (0.9, 0.9), (1.8, 0.05), (1.9, 0.6), (3.0, 0.3)
"""Seconds stopped, and then running."""
_PAST_BOTH_LIMITS = 20
_AILMENTS = "stutter", "odd-stutter", "fail-data-puts"
_LOSSES_COUNT_FOR, _MOST_LOSSES = 30, 2
"""By docs/guarantees.md, an ailing node is kept while more than these were lost so recently."""


def has_rebalanced(http: Http, node: Node) -> bool:
    """A node that is still ready is not draining, so the buckets that it moved were rebalanced."""
    metrics = http.call("GET", node.url + "/metrics").body.decode()
    moved = re.search(r"^firth_buckets_moved_total\S* [1-9]", metrics, re.MULTILINE)
    return moved is not None and http.call("GET", node.url + "/ready").status == 200


def inspect(cluster: LocalCluster, recorder: Recorder) -> None:
    http = Http(cluster.target)
    for process, node in zip(cluster.nodes, cluster.target.nodes, strict=True):
        if not process.running():
            raise RuntimeError(f"{process.name} ended unasked; see its log")
        if has_rebalanced(http, node):
            recorder.add(Note("rebalancing"))
    if len(busy_cells(cluster)) > 1:
        recorder.add(Note("looks that found several busy cells"))


def busy_cells(cluster: LocalCluster) -> list[list[Process]]:
    """The nodes of each cell that is taking writes."""
    reply = Http(cluster.target).call("GET", cluster.target.nodes[0].url + "/api/cluster")
    nodes = reply.json().get("nodes", [])
    cells = {node["name"]: node.get("cell") for node in nodes}
    busy = {cells[node["name"]] for node in nodes if node.get("bytes_per_second")} - {None}
    return [[x for x in cluster.nodes if cells.get(x.name) == cell] for cell in sorted(busy)]


class Faults:
    def __init__(
        self, cluster: LocalCluster, recorder: Recorder, seed: int, prelude: Callable[[], None]
    ) -> None:
        self._prelude = prelude
        self._cluster = cluster
        self._recorder = recorder
        self._random = random.Random(f"{seed}/faults")
        self._losses: list[float] = []

    def run(self, kinds: Sequence[str], until: float) -> None:
        """Goes through `kinds` in a shuffled order, each at least once, and ends healed."""
        order = self._random.sample(kinds, len(kinds))
        for done, kind in enumerate(itertools.cycle(order)):
            time.sleep(self._random.uniform(4, 9))
            inspect(self._cluster, self._recorder)
            if done >= len(order) and time.monotonic() > until:
                return
            self._inflict(kind)
        time.sleep(max(0, until - time.monotonic()))

    def around(self, upgrade: Callable[[], None], kinds: Sequence[str], until: float) -> None:
        """In half of the seeds a cell's faults come last, as the cluster then stays one cell."""
        last = _OF_A_CELL if self._random.random() < 0.5 else ()
        small = [kind for kind in kinds if kind not in last]
        self._random.shuffle(small)
        self.run(small[: len(small) // 3], 0)
        upgrade()
        self.run(small[len(small) // 3 :], until)
        self.run([kind for kind in kinds if kind in last], 0)

    def _inflict(self, kind: str) -> None:
        cluster, draw = self._cluster, self._random
        one = draw.sample(cluster.nodes, 1)
        cell = (
            draw.choice(busy_cells(cluster))[: len(cluster.nodes) // 2]
            if kind in _OF_A_CELL
            else []
        )
        plans: dict[str, tuple[Callable[[list[Process], float], None], list[Process], float]] = {
            "kill": (self._kill, one, draw.uniform(0, 6)),
            "pause": (self._pause, one, draw.uniform(1.5, 6)),
            "long-pause": (self._pause, one, 30),
            "cut-store": (self._cut_store, one, draw.uniform(3, 18)),
            "cut-peers": (self._cut_peers, one, draw.uniform(3, 18)),
            "drain": (self._drain, one, 0),
            "store-errors": (self._store_errors, cluster.nodes, 10),
            "kill-two": (self._kill, draw.sample(cluster.nodes, 2), draw.uniform(0, 6)),
            "kill-all": (self._kill, cluster.nodes, 0),
            "kill-store": (self._kill, cluster.stores, draw.uniform(0, 4)),
            "storm": (self._storm, cluster.nodes, 25),
            "stutter": (partial(self._stutter, 1.3, 0.2), one, _PAST_BOTH_LIMITS),
            "odd-stutter": (partial(self._stutter, *draw.choice(_RHYTHMS)), one, _PAST_BOTH_LIMITS),
            "fail-data-puts": (self._fail_data_puts, one, _PAST_BOTH_LIMITS),
            "second-failure": (self._chain, draw.sample(cluster.nodes, 2), _PAST_BOTH_LIMITS),
            "third-failure": (self._chain, draw.sample(cluster.nodes, 3), _PAST_BOTH_LIMITS),
            "twin": (self._twin, one, 2 * _PAST_BOTH_LIMITS),
            "drain-cell": (partial(self._lose, signal.SIGTERM), cell, _PAST_BOTH_LIMITS),
            "kill-cell": (partial(self._lose, signal.SIGKILL), cell, _PAST_BOTH_LIMITS),
        }
        harm, victims, seconds = plans[kind]
        if kind in _AILMENTS and len(self._losses) > _MOST_LOSSES:
            calm = self._losses[-_MOST_LOSSES - 1] + _LOSSES_COUNT_FOR
            time.sleep(max(0, calm - time.monotonic()))
        self._prelude()
        names, began = [victim.name for victim in victims], time.monotonic()
        print(f"{time.strftime('%X')} {kind} {' '.join(names)}, {seconds:.1f} s", flush=True)
        harm(victims, seconds)
        self._losses += [time.monotonic()] * (
            len(cluster.nodes) if kind == "kill-store" else len(victims)
        )
        outage = kind in ("kill-all", "kill-store", "storm")
        self._recorder.add(Fault(kind, names, began, time.monotonic(), outage))
        cluster.await_ready(cluster.nodes)

    def _kill(self, victims: list[Process], seconds: float) -> None:
        for victim in victims:
            victim.kill()
        time.sleep(seconds)
        self._cluster.start(victims)

    def _lose(self, how: signal.Signals, victims: list[Process], seconds: float) -> None:
        """They go together, and return in pairs so that their starts do not fill the machine."""
        for victim in victims:
            victim.signal(how)
        time.sleep(seconds)
        for victim in victims:
            if (status := victim.wait()) and how == signal.SIGTERM:
                self._recorder.add(Crash(victim.name, f"exited with {status} after SIGTERM"))
        for first in range(0, len(victims), 2):
            self._cluster.start(victims[first : first + 2])

    def _pause(self, victims: list[Process], seconds: float) -> None:
        victims[0].signal(signal.SIGSTOP)
        time.sleep(seconds)
        victims[0].signal(signal.SIGCONT)

    def _stutter(
        self, stopped: float, running: float, victims: list[Process], seconds: float
    ) -> None:
        print(f"    stopped for {stopped} s, running for {running} s", flush=True)
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            self._pause(victims, stopped)
            time.sleep(running)

    def _chain(self, victims: list[Process], seconds: float) -> None:
        """Each fails about when it takes over from the one before, and none returns in time."""
        until = time.monotonic() + seconds
        with ThreadPoolExecutor(len(victims)) as pool:
            harmed = []
            for victim in victims:
                # A killed node is missed at once, and a silent one after about 2 s.
                harm, missed = self._random.choice([(self._kill, 0), (self._pause, 2)])
                gap = missed + self._random.uniform(0.2, 1.5)
                print(f"    {harm.__name__[1:]} {victim.name}, then {gap:.1f} s", flush=True)
                harmed.append(pool.submit(harm, [victim], until - time.monotonic()))
                time.sleep(gap)
            for each in harmed:
                each.result()

    def _twin(self, victims: list[Process], seconds: float) -> None:
        """A paused node is given up for dead, and wakes to find another at its name and address."""
        (old,) = victims
        relay, (twin, port) = self._cluster.relays[old.name], self._cluster.twins[old.name]
        old.signal(signal.SIGSTOP)
        old_port, relay.to_port = relay.to_port, port
        self._cluster.start([twin])
        old.signal(signal.SIGCONT)
        time.sleep(seconds)
        if not twin.running():
            self._recorder.add(Crash(twin.name, "ended unasked"))
        twin.kill()
        relay.to_port = old_port

    def _fail_data_puts(self, victims: list[Process], seconds: float) -> None:
        """The node's heartbeat and every other record still land."""
        kind = self._random.choice(["SLOW_DOWN", "CUT"])
        folders = self._random.choice([["/rows/"], ["/logs/"], ["/rows/", "/logs/"]])
        print(f"    {kind} in {' and '.join(folders)}", flush=True)
        self._strike(
            victims, seconds, [{"kind": kind, "fraction": 1, "key_part": x} for x in folders]
        )

    def _drain(self, victims: list[Process], seconds: float) -> None:
        victims[0].signal(signal.SIGTERM)
        if status := victims[0].wait():
            self._recorder.add(Crash(victims[0].name, f"exited with {status} after SIGTERM"))
        self._kill(victims, seconds)

    def _cut_peers(self, victims: list[Process], seconds: float) -> None:
        flowing = self._cluster.relays[victims[0].name].there.flowing
        flowing.clear()
        time.sleep(seconds)
        flowing.set()

    def _cut_store(self, victims: list[Process], seconds: float) -> None:
        self._strike(victims, seconds, [{"kind": "CUT", "fraction": 1}])

    def _store_errors(self, victims: list[Process], seconds: float) -> None:
        kinds = {"SLOW_DOWN": 0, "CONFLICT": 0, "LOST_REPLY": 0, "LATE": 3000, "SLOW": 1000}
        faults = [{"kind": k, "fraction": 0.02, "delay_ms": delay} for k, delay in kinds.items()]
        self._strike(victims, seconds, faults)

    def _strike(
        self, victims: list[Process], seconds: float, faults: list[dict[str, object]]
    ) -> None:
        self._cluster.target.store.set_faults(
            [fault | {"access_key": victim.name} for victim in victims for fault in faults]
        )
        time.sleep(seconds)
        self._cluster.target.store.set_faults([])

    def _storm(self, victims: list[Process], seconds: float) -> None:
        """Every node fails again and again, so that heirs and drains are themselves interrupted."""
        until = time.monotonic() + seconds
        draws = [random.Random(self._random.random()) for _ in victims]
        with ThreadPoolExecutor(len(victims)) as pool:
            harassed = pool.map(self._harass, victims, draws, itertools.repeat(until))
            if not self._cluster.minio:
                self._store_errors(victims, seconds)
            list(harassed)

    def _harass(self, victim: Process, draw: random.Random, until: float) -> None:
        harms = [self._pause, self._pause, self._cut_peers, self._kill, self._kill_while_draining]
        while time.monotonic() < until:
            time.sleep(draw.uniform(0, 5))
            draw.choice(harms)([victim], draw.uniform(0.5, 4))

    def _kill_while_draining(self, victims: list[Process], seconds: float) -> None:
        victims[0].signal(signal.SIGTERM)
        time.sleep(seconds)
        self._kill(victims, 0)

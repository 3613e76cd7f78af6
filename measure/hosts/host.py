"""One host's part in a run. The first client host also sets the times and sums up."""

import gzip
import json
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from measure.hosts import summary
from measure.hosts.board import Board
from measure.hosts.plan import Place, Plan
from measure.hosts.processes import (
    Process,
    machine_seconds,
    node_in_role,
    node_metrics,
    node_status,
)

#: Time for every host to read a moment that has been set, before it comes.
NOTICE_S = 3
SAMPLE_S = 2
BENCH_JVM_FLAGS = [
    "-XX:MaxRAMPercentage=70",
    "-Dorg.slf4j.simpleLogger.log.dev.firth.bench.load.Sends=debug",
]
#: The store's usual folders, and each part of an import with its copies. S3 makes a copy on its own
#: network, while between these hosts it would cost several times the put.
TOGETHER = (
    "(.*/)?(joining|leaving|catalog/(namespaces|purges)|imports/pending"
    "|(probes|holdings|letters|imports/parts)/[^/]+|tables/[^/]+/meta"
    "|_import(s|ed)/(?<by>[^/]+/[0-9]+))/"
)


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class Host:
    def __init__(self, plan: Plan, name: str, data: Path, logs: Path) -> None:
        self._plan = plan
        self._name = name
        self._data = data
        self._logs = logs
        self._leads = name == plan.client_hosts[0]
        self._stores = plan.places("stores")
        self._nodes = [place for place in plan.places("nodes") if place.host == name]
        self._listen = name if name.startswith("127.") else "0.0.0.0"
        self._endpoint = self._stores[plan.hosts.index(name) % plan.stores].url
        self._board = Board(self._endpoint)
        self._processes: dict[str, Process] = {}
        self._cores: dict[str, tuple[float, float]] = {}
        self._struck: list[str] = []
        self._figures: dict[str, dict[str, Any]] = {place.name: {} for place in self._nodes}

    def run(self) -> bool:
        """Whether the run passed. Every process that it started has ended when it returns."""
        threading.Thread(target=self._sample, daemon=True).start()
        try:
            return self._run()
        except BaseException as error:
            self._board.abandon(f"{self._name} failed: {error!r}")
            raise
        finally:
            for process in list(self._processes.values()):
                process.kill()

    def _run(self) -> bool:
        plan = self._plan
        self._start_stores()
        start, _ = self._meet("start", plan.hosts)
        self._each_node(lambda place: self._start_node(place, start))
        rest, counts_before = self._meet("rest", plan.hosts)
        self._note("before_rest")
        sleep_until(rest + plan.rest_s)
        counts_after = self._board.counts() if self._leads else None
        self._note("after_rest")
        if plan.workload is not None:
            self._load(plan.workload)
        self._note("at_end")
        for place in self._nodes:
            self._processes[place.name].kill()
        files = {name: process.most_files for name, process in self._processes.items()}
        self._board.post(
            f"figures-{self._name}",
            {"nodes": self._figures, "files": files, "cores": self._cores, "struck": self._struck},
        )
        if self._leads:
            hosts = self._gather("figures", plan.hosts)
            (self._logs / "hosts.json").write_text(json.dumps([hosts, self._board.counts()]))
            lines = summary.of_start(hosts) + summary.of_end(hosts)
            if plan.workload is not None:
                lines += summary.of_load(hosts)
            if plan.rest_s:
                lines += summary.of_rest(hosts, counts_before, counts_after, rest, plan.rest_s)
            print(*lines, sep="\n", flush=True)
        if self._name not in plan.client_hosts + plan.store_hosts:
            return True
        held = "bench" not in self._processes or self._processes["bench"].running.wait() == 0
        if self._leads and plan.workload is not None:
            print(self._processes["bench"].log.read_text(), end="")
        # The store must outlive the check, and the last read of the board.
        self._meet("end", plan.client_hosts + plan.store_hosts)
        return held

    def _meet(self, step: str, hosts: list[str]) -> tuple[float, Any]:
        """Waits for the hosts. Gives the moment that they go on at, and the leader the counts."""
        self._board.post(f"{step}-{self._name}", True)
        if self._leads:
            self._gather(step, hosts)
            self._board.post(step, time.time() + NOTICE_S)
        moment = float(self._board.wait_for(step))
        sleep_until(moment)
        return moment, self._board.counts() if self._leads and step == "rest" else None

    def _gather(self, step: str, hosts: list[str]) -> list[Any]:
        with ThreadPoolExecutor(16) as pool:
            return list(pool.map(self._board.wait_for, [f"{step}-{h}" for h in hosts]))

    def _start(self, name: str, arguments: list[str], jvm_flags: list[str]) -> Process:
        self._processes[name] = Process(name, arguments, self._logs, jvm_flags)
        return self._processes[name]

    def _start_stores(self) -> None:
        peers = ",".join(place.url for place in self._stores)
        own = [(i, place) for i, place in enumerate(self._stores) if place.host == self._name]
        for index, place in own:
            arguments = ["store", f"--dir={self._data / place.name}", f"--host={self._listen}"]
            arguments += [f"--port={place.port}", f"--index={index}", f"--peers={peers}"]
            arguments += [f"--together={TOGETHER}", *self._plan.store_options]
            self._start(place.name, arguments, [])
        for _, place in own:
            self._processes[place.name].wait_until_ready(f"{place.url}/_firth")

    def _start_node(self, place: Place, start: float) -> None:
        endpoint = self._stores[self._plan.places("nodes").index(place) % len(self._stores)].url
        arguments = ["serve", "--store=s3://firth/cluster", f"--endpoint={endpoint}"]
        arguments += [f"--name={place.name}", f"--host={self._listen}", f"--port={place.port}"]
        arguments += [f"--advertise={place.host}", "--run-open-to-anyone", *self._plan.node_options]
        process = self._start(place.name, arguments, self._plan.node_jvm_flags)
        self._figures[place.name]["ready_s"] = process.wait_until_ready(place.url) - start

    def _each_node(self, action: Callable[[Place], None]) -> None:
        # Leaving a `with` block would wait for nodes that never get ready, even when interrupted.
        pool = ThreadPoolExecutor(len(self._nodes) + 1)
        list(pool.map(action, self._nodes))
        pool.shutdown()

    def _note(self, moment: str) -> None:
        def note(place: Place) -> None:
            cpu_s, _ = self._processes[place.name].sample()
            self._figures[place.name][moment] = node_status(place.url) | {"cpu_s": cpu_s}

        self._each_node(note)

    def _load(self, workload: str) -> None:
        """Returns once the nodes are no longer needed, which is before the check has ended."""
        plan = self._plan
        if self._name in plan.client_hosts:
            shard = f"{plan.client_hosts.index(self._name)}/{len(plan.client_hosts)}"
            urls = ",".join(place.url for place in plan.places("nodes")[:32])
            arguments = ["bench", workload, f"--url={urls}", f"--endpoint={self._endpoint}"]
            arguments += [f"--shard={shard}", "--meet=s3://firth/meeting", *plan.bench_options]
            arguments += [f"--report={self._logs / 'report.json'}"]
            bench = self._start("bench", arguments, BENCH_JVM_FLAGS)
            if self._leads:
                # A line of progress starts with the time on bench's clock.
                clock_s = float(self._wait_for_line(bench, "MB acknowledged").split()[0])
                self._board.post("zero", time.time() - clock_s)
        zero = float(self._board.wait_for("zero"))
        (self._logs / "zero").write_text(str(zero))
        pool = ThreadPoolExecutor(len(plan.faults) + 1)
        faults = pool.map(lambda number: self._inflict(number, zero), range(len(plan.faults)))
        self._meter(zero, json.loads(Path(workload).read_text())["seconds"])
        list(faults)
        if self._leads:
            self._wait_for_line(self._processes["bench"], "checking every row of every version")
            self._board.post("loaded", True)
        self._board.wait_for("loaded")

    def _meter(self, zero: float, seconds: float) -> None:
        """Notes each process's cores in the timed part: those it had, and those it waited for."""
        sleep_until(zero)
        before = {name: (each.ran_s, each.starved_s) for name, each in self._processes.items()}
        sleep_until(zero + seconds)
        for name, (ran_s, starved_s) in before.items():
            each = self._processes[name]
            self._cores[name] = (
                (each.ran_s - ran_s) / seconds,
                (each.starved_s - starved_s) / seconds,
            )

    @staticmethod
    def _wait_for_line(bench: Process, ending: str) -> str:
        while True:
            ended = bench.running.poll() is not None
            for line in bench.log.read_text().splitlines():
                if line.endswith(ending):
                    return line
            if ended:
                raise RuntimeError(f"bench has ended; see {bench.log}")
            time.sleep(0.05)

    def _inflict(self, number: int, zero: float) -> None:
        fault = self._plan.faults[number]
        if fault.table is None:
            own = [place for place in self._plan.victims(number) if place.host == self._name]
        else:
            sleep_until(zero + fault.at_s - NOTICE_S)
            own = [
                place
                for place in self._nodes
                if node_in_role(place.url, fault.table, fault.target) == place.name
            ]
        victims = [self._processes[place.name] for place in own]
        sleep_until(zero + fault.at_s)
        for victim in victims:
            victim.running.send_signal(signal.SIGKILL if fault.do == "kill" else signal.SIGSTOP)
            self._struck.append(f"{time.time() - zero:6.1f} s  {fault.do} {victim.name}")
        sleep_until(zero + fault.at_s + fault.for_s)
        for victim in victims:
            if fault.do == "kill":
                victim.running.wait()
                victim.start()
            else:
                victim.running.send_signal(signal.SIGCONT)

    def _sample(self) -> None:
        with gzip.open(self._logs / "samples.jsonl.gz", "wt") as samples:
            while True:
                processes = {}
                for name, process in list(self._processes.items()):
                    process.meter_threads()
                    process.sample()
                    processes[name] = {
                        "ran": process.ran_s,
                        "starved": process.starved_s,
                        "threads_ms": process.threads_ms,
                    }
                sample = {"at": time.time(), "machine": machine_seconds(), "processes": processes}
                sample["metrics"] = {place.name: node_metrics(place.url) for place in self._nodes}
                print(json.dumps(sample), file=samples, flush=True)
                time.sleep(SAMPLE_S)

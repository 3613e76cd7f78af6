"""Records stock clients while a cluster is harmed, and checks the record against every promise.

Exits with 0 if all held, 1 if one broke, and 3 if the run never reached something that it is for.
"""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from audit.checks.verdict import judge
from audit.cluster.cuts import SHAPES, Cuts
from audit.cluster.faults import CELL_KINDS, KINDS, NEED_THE_STAND_IN, Faults
from audit.cluster.local import LocalCluster, started
from audit.cluster.roll import Roll
from audit.cluster.running import reported_faults, watch
from audit.cluster.target import Node, Store, Target
from audit.record import Record, Recorder, Run
from audit.workload import workload


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=1, help="picks rows, faults and victims (1)")
    add("--seconds", type=float, default=240, help="the least time under load (240)")
    add("--dir", type=Path, help="a new folder for the record and logs (a temporary one)")
    add("--grace", type=int, default=20, help="the nodes' --grace in seconds (20)")
    add("--crowd", action="store_true", help="so many more tables that nodes flush less often")
    add("--flood", action="store_true", help="bursts that overload one more table")
    add("--upkeep", action="store_true", help="retention, delete files and partitioned imports too")
    add("--changes", action="store_true", help="table changes, drops without purge and damage too")
    add("--feeds", action="store_true", help="followers, Kafka's groups and its producers too")
    add("--only-feeds", action="store_true", help="those alone, for a machine with few cores")
    add("--judge", type=Path, metavar="DIR", help="only check an earlier run's record")
    add = parser.add_argument_group("a new cluster").add_argument
    add("--nodes", type=int, help="at least 3 (4, or 20 with --cells)")
    kinds = list(dict.fromkeys(KINDS + CELL_KINDS))
    add("--faults", nargs="*", choices=kinds, metavar="KIND", help=" ".join(kinds))
    add("--cells", action="store_true", help="several cells with their own load, and an upgrade")
    cuts = f"in place of the faults, partial cuts of 30 s; all, or some of: {' '.join(SHAPES)}"
    add("--cuts", nargs="*", choices=SHAPES, metavar="SHAPE", help=cuts)
    add("--roll", action="store_true", help="in place of the faults, an upgrade under a light load")
    ports = "takes free ports from FROM up to TO, which must lie below the ephemeral ones"
    add("--ports", type=int, nargs=2, default=[10_000, 16_000], metavar=("FROM", "TO"), help=ports)
    add("--latency", default="50-200", metavar="MS", help="the stand-in store's (50-200)")
    add("--minio", action="store_true", help="on the minio in PATH, not on the stand-in store")
    add = parser.add_argument_group(
        "a running cluster, which you harm yourself",
        "Store keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.",
    ).add_argument
    add("--node", nargs=2, action="append", metavar=("URL", "FLIGHT_URL"), help="for each node")
    add("--endpoint", help="the store's URL")
    add("--kafka", default="", metavar="HOST:PORT,...", help="where Kafka clients connect")
    add("--fault-file", type=Path, help="where you list your faults; read when the load has ended")
    add("--region", default="us-east-1")
    add("--tls-ca")
    add("--token-secret-file", type=Path)
    arguments = parser.parse_args()
    arguments.feeds |= arguments.only_feeds
    if arguments.nodes is None:
        arguments.nodes = 20 if arguments.cells else 4
    keys = {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"}
    if arguments.node and not (arguments.endpoint and keys <= os.environ.keys()):
        parser.error("--node needs --endpoint and the store's keys")
    if arguments.node and arguments.feeds and not arguments.kafka:
        parser.error("--feeds with --node needs --kafka")
    if arguments.nodes < 3:
        parser.error("--nodes must be at least 3, so that one outlives kill-two")
    if arguments.cuts is not None and (arguments.node or arguments.minio or arguments.faults):
        parser.error("--cuts cannot go with --node, --minio or --faults")
    other = arguments.node or arguments.faults or arguments.cuts is not None or arguments.feeds
    loads = arguments.crowd, arguments.flood, arguments.upkeep, arguments.changes
    if arguments.roll and (other or any(loads)):
        parser.error("--roll has its own cluster, load and faults")
    elsewhere = arguments.node, arguments.minio, arguments.cuts is not None, arguments.roll
    if arguments.cells and (any(elsewhere) or any(loads) or arguments.only_feeds):
        parser.error("--cells has its own cluster and load, to which only --feeds can be added")
    if arguments.cuts is not None and arguments.nodes < 4:
        parser.error("--cuts needs at least 4 nodes")
    possible = [kind for kind in KINDS if not (arguments.minio and kind in NEED_THE_STAND_IN)]
    if arguments.nodes < 4:
        possible.remove("third-failure")
    if arguments.faults is None:
        arguments.faults = CELL_KINDS if arguments.cells else possible
    if not set(arguments.faults) <= {*possible, *(CELL_KINDS if arguments.cells else ())}:
        needy = f"{', '.join(NEED_THE_STAND_IN)} need the stand-in store"
        parser.error(f"{needy}, third-failure needs 4 nodes, and a cell's faults need --cells")
    if arguments.dir and (arguments.dir / "record").exists():
        parser.error(f"{arguments.dir} already holds a record")
    return arguments


def _running_cluster(arguments: argparse.Namespace) -> Target:
    keys = os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
    store = Store(arguments.endpoint, arguments.region, *keys)
    secret = arguments.token_secret_file and arguments.token_secret_file.read_text().strip()
    nodes = [Node(*urls) for urls in arguments.node]
    return Target(nodes, store, arguments.tls_ca, secret, arguments.kafka)


def _record(arguments: argparse.Namespace, folder: Path) -> None:
    seed, record = arguments.seed, folder / "record"
    recorder = Recorder(record)
    clock_error = 1.0 if arguments.node else 0.01
    clocks = time.time() - time.monotonic(), clock_error
    modes = arguments.crowd, arguments.flood, arguments.upkeep, arguments.changes
    feeds = arguments.feeds, arguments.only_feeds
    run = Run(seed, arguments.grace, *clocks, *modes, *feeds, arguments.roll, arguments.cells)
    recorder.add(run)
    if arguments.node:
        target = _running_cluster(arguments)
        with workload(target, run, record) as prelude:
            watch(target, recorder, time.monotonic() + arguments.seconds, prelude)
        for fault in reported_faults(arguments.fault_file, run) if arguments.fault_file else []:
            recorder.add(fault)
        return
    cuts = arguments.cuts is not None
    ports = range(*arguments.ports)
    cluster = LocalCluster(folder, arguments.nodes, arguments.grace, arguments.minio, cuts, ports)
    for store in cluster.stores:
        store.set("FIRTH_LATENCY", arguments.latency)
    roll = Roll(cluster, recorder, folder / "previous") if run.roll or run.cells else None
    with started(cluster), workload(cluster.target, run, record) as prelude:
        until = time.monotonic() + arguments.seconds
        if roll and run.cells:
            Faults(cluster, recorder, seed, prelude).around(roll.by_rounds, arguments.faults, until)
        elif roll:
            roll.run()
        elif cuts:
            Cuts(cluster, recorder, seed, prelude).run(arguments.cuts or SHAPES, until)
        else:
            Faults(cluster, recorder, seed, prelude).run(arguments.faults, until)


def main() -> int:
    arguments = _arguments()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = arguments.judge or arguments.dir or Path(tempfile.mkdtemp(prefix="firth-audit-"))
    if not arguments.judge:
        print(f"Seed {arguments.seed}, recording in {folder}", flush=True)
        _record(arguments, folder.resolve())
    verdict = judge(Record.read(folder / "record"))
    print(verdict)
    if verdict.violations:
        print(f"The record and the logs are in {folder}")
        return 1
    if not arguments.judge and not arguments.dir:
        shutil.rmtree(folder)
    return 3 if verdict.never_reached else 0


if __name__ == "__main__":
    sys.exit(main())

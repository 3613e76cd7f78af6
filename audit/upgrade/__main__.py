"""Fills a store with earlier releases, opens it with this code, and checks it.

    python -m audit.upgrade 0.1.0:kill 0.2.0:drain 0.3.0:open-round

It builds those releases from the repository's history, and exits with 1 if a check fails.
"""

import argparse
import shutil
import signal
import tempfile
from pathlib import Path

from audit.upgrade import sample
from audit.upgrade.checks import Checks
from audit.upgrade.cluster import Cluster
from audit.upgrade.releases import CURRENT, EARLIER
from audit.upgrade.story import Ending, Stage, Story


def stage(text: str) -> Stage:
    version, ending = text.split(":")
    if version not in EARLIER:
        raise argparse.ArgumentTypeError(f"The releases are {', '.join(EARLIER)}")
    return Stage(EARLIER[version], Ending(ending))


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m audit.upgrade",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    endings = ", ".join(ending.value for ending in Ending)
    add("stages", type=stage, nargs="*", metavar="RELEASE:ENDING", help=f"endings: {endings}")
    add("--interrupt", action="store_true", help="kills new nodes in the middle of the upgrade")
    add("--save", type=Path, metavar="FILE", help="only fills a small store, and archives it")
    add("--open", type=Path, metavar="FILE", help="checks such an archive, and builds no release")
    add("--ports", type=int, nargs=2, default=[10_000, 16_000], metavar=("FROM", "TO"))
    arguments = parser.parse_args()
    if bool(arguments.stages) == bool(arguments.open):
        parser.error("give either releases or --open")

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="firth-upgrade-"))
    print(f"The store and the logs are in {folder}, and stay there after a failure.", flush=True)
    ports = range(*arguments.ports)
    if arguments.open:
        with Cluster(folder, ports, latency="0", grace_s=4) as cluster:
            cluster.start_store(CURRENT)
            checks = Checks(cluster, sample.restore(cluster, arguments.open))
            cluster.start_nodes(CURRENT, 1)
            checks.run()
    else:
        with Cluster(folder, ports, latency="20-80", grace_s=10) as cluster:
            story = Story(cluster, small=arguments.save is not None)
            story.fill(arguments.stages)
            if arguments.save:
                sample.save(cluster, story.ledger, arguments.save)
            else:
                story.upgrade(arguments.interrupt).run()
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()

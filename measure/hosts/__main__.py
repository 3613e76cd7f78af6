"""Runs this host's part of a benchmark on many hosts. See README.md beside this file."""

import argparse
import os
import signal
import sys
import tempfile
from pathlib import Path

from measure.hosts.host import Host
from measure.hosts.plan import Plan

parser = argparse.ArgumentParser(prog="python3 -m measure.hosts", description=__doc__)
parser.add_argument("plan", type=Path, help="the same file on every host")
parser.add_argument("host", help="this host, as the plan names it")
parser.add_argument("logs", type=Path, help="a new folder for logs and figures")
parser.add_argument("--dir", default="/var/tmp", help="where the store's objects go meanwhile")
arguments = parser.parse_args()
try:
    plan = Plan.read(arguments.plan)
    if arguments.host not in plan.hosts:
        raise ValueError(f"it does not name {arguments.host}")
except (OSError, TypeError, ValueError) as error:
    parser.error(f"{arguments.plan}: {error}")
if not os.environ.get("FIRTH_STORE_SECRET"):
    parser.error("set FIRTH_STORE_SECRET, to the same on every host")
if arguments.logs.exists():
    parser.error(f"{arguments.logs} exists")

arguments.logs.mkdir(parents=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
with tempfile.TemporaryDirectory(prefix="firth-hosts-", dir=arguments.dir) as data:
    passed = Host(plan, arguments.host, Path(data), arguments.logs).run()
sys.exit(0 if passed else 1)

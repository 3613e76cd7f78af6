"""Runs the manual's examples, a page at a time and from the top."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from dev_cluster import ROOT, DevCluster, clean_environment
from spark import java_home, spark_session

# Each page, with the table that it writes to and the rows that this must end with.
PAGES = {
    "quick-start.md": ("fleet.events", 3),
    "writing.md": ("depot.trips", 8),
    "connect-a-robot.md": ("depot.poses", 2),
    "run-a-gateway.md": ("depot.readings", 100),
    "nightly-import.md": ("nightly.trips", 5),
    "follow.md": ("depot.alerts", 1),
    "reading.md": ("depot.batteries", 3),
}


def run_example(cluster: DevCluster, language: str, code: str, folder: Path) -> None:
    java = [f"{java_home()}/bin/java", "-cp", f"{ROOT}/.tools/lib/*"]
    command = {"sh": ["bash", "-e"], "python": [sys.executable], "java": java}[language]
    script = folder / f"example.{language}"
    script.write_text(code)
    environment = {
        **clean_environment(),
        **cluster.environment(),
        "PATH": f"{ROOT / 'bin'}{os.pathsep}{os.environ['PATH']}",
        "PYTHONPATH": str(ROOT / "python"),
    }
    subprocess.run([*command, script], cwd=folder, env=environment, check=True, timeout=120)


@pytest.mark.parametrize("page", PAGES)
def test_examples_run(cluster: DevCluster, page: str, tmp_path: Path) -> None:
    text = (ROOT / "docs" / page).read_text()

    for language, code in re.findall(r"^```(sh|python|java|sql)\n(.*?)^```", text, re.M | re.S):
        if language == "sql":
            with spark_session(cluster) as spark:
                assert spark.sql(code).collect()
        else:
            run_example(cluster, language, code, tmp_path)

    table, rows = PAGES[page]
    assert cluster.read(table, rows).num_rows == rows

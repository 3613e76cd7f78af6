"""Runs the manual's examples, a page at a time and from the top, and checks its links."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from dev_cluster import ROOT, DevCluster, clean_environment, dev_cluster, eventually
from spark import java_home, spark_session

# Each page, with the table that it writes to and the rows that this must end with.
PAGES = {
    "quick-start.md": ("fleet.events", 3),
    "writing.md": ("depot.trips", 8),
    "connect-a-robot.md": ("depot.poses", 2),
    "run-a-gateway.md": ("depot.readings", 100),
    "nightly-import.md": ("nightly.trips", 5),
    "views-and-renames.md": ("labels.current", 2),
    "follow.md": ("depot.alerts", 1),
    "reading.md": ("depot.batteries", 3),
    "layout.md": ("depot.telemetry", 2),
    "senders.md": ("depot.logs", 2),
}


def examples(page: str, language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```", (ROOT / page).read_text(), re.M | re.S)


def run_example(cluster: DevCluster, language: str, code: str, folder: Path) -> str:
    """Returns what the example prints."""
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
    return subprocess.check_output(
        [*command, script], cwd=folder, env=environment, text=True, timeout=300
    )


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


def test_the_readme_reads_back_what_it_wrote(cluster: DevCluster, tmp_path: Path) -> None:
    _build_and_test, write, read = examples("README.md", "sh")

    run_example(cluster, "sh", write.replace("bin/firth", "firth"), tmp_path)
    cluster.read("fleet.speeds", 1)

    printed = run_example(cluster, "sh", read.replace("bin/firth", "firth"), tmp_path)
    assert printed == read.partition("# ")[2]


def test_the_steps_of_an_upgrade_list_every_node(cluster: DevCluster, tmp_path: Path) -> None:
    steps = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/upgrade.md").read_text(), re.S)

    rounds, finish = (run_example(cluster, "sh", step, tmp_path) for step in steps)

    assert rounds.splitlines() == sorted(node.name for node in cluster.nodes)
    assert all(node.name in finish for node in cluster.nodes)
    assert finish.count("the highest that its nodes have") == 2


def test_the_erasure_example_leaves_only_the_other_robot(tmp_path: Path) -> None:
    with dev_cluster(tmp_path, 1, {"FIRTH_GRACE": "5s"}) as cluster:
        for code in examples("docs/erase.md", "sh"):
            run_example(cluster, "sh", code, tmp_path)

        def is_erased() -> bool | None:
            return cluster.read("depot.visits", 1)["robot_id"].to_pylist() == ["robot-18"] or None

        eventually(is_erased, "the erased row to leave the table", limit_s=240)


def prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.M | re.S)


def anchors(page: Path) -> set[str]:
    """The anchors that GitHub makes of a page's headings."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_has_a_target() -> None:
    broken = []
    patterns = ["*.md", "docs/*.md", "modules/*/README.md", "tests/README.md"]
    for page in (page for pattern in patterns for page in ROOT.glob(pattern)):
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")

    assert not broken, "\n".join(broken)

"""The command takes its arguments as they were typed, whatever the locale."""

import os
import subprocess
from pathlib import Path

import pytest

from dev_cluster import FIRTH, DevCluster, clean_environment

LATIN_1 = os.fsdecode(b"k\xf6ln")


def run(
    cluster: DevCluster, settings: dict[str, str], *arguments: str
) -> subprocess.CompletedProcess[str]:
    bare = {k: v for k, v in clean_environment().items() if not k.startswith(("LANG", "LC_"))}
    environment = bare | cluster.environment() | settings
    return subprocess.run(
        [FIRTH, *arguments], env=environment, capture_output=True, encoding="utf-8", timeout=120
    )


def test_text_means_the_same_without_a_locale(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    file = tmp_path / "höfe.csv"
    file.write_text("k,depot\na,Köln\nb,\ufffd\n", "utf-8")
    cluster.firth("table", "create", table, "k string, depot string", "--key=k")
    shell = {"LANG": "C.UTF-8"}
    assert run(cluster, shell, "write", table, str(file), "--writer=köln").returncode == 0
    assert run(cluster, {"FIRTH_WRITER": "köln"}, "write", table, str(file)).returncode == 0
    cluster.read(table, 2)

    for locale in {}, {"LC_ALL": "C"}, {"LANG": "xx_XX.UTF-8"}, shell | {"LC_TIME": "xx_XX"}:
        found = run(cluster, locale, "scan", table, "--where", "depot=Köln", "--json")
        assert found.stdout.count("Köln") == 1, (locale, found.stderr)
    typed = run(cluster, shell, "scan", table, "--where", "depot=\ufffd", "--count")
    assert typed.stdout.strip() == "1"


@pytest.mark.parametrize(
    ("settings", "arguments"), [({}, ["--writer", LATIN_1]), ({"FIRTH_WRITER": LATIN_1}, [])]
)
def test_bytes_that_are_no_text_are_refused(
    cluster: DevCluster, settings: dict[str, str], arguments: list[str]
) -> None:
    done = run(cluster, {"LANG": "C.UTF-8"} | settings, "write", "test.none", "a.csv", *arguments)
    assert done.returncode == 2
    assert "is not text in UTF-8" in done.stderr

"""The heap that the launcher gives a node."""

import re
import subprocess

import pytest

from dev_cluster import FIRTH, clean_environment


@pytest.mark.parametrize("memory", ["768m", "1200m", "2g", "3999M", "4g", "16g"])
def test_a_large_write_wastes_at_most_a_hundredth_of_the_heap(memory: str) -> None:
    printed = subprocess.check_output(
        [FIRTH, "serve", "--memory", memory, "--help"],
        env=clean_environment() | {"FIRTH_JAVA_OPTS": "-XX:+PrintFlagsFinal"},
        text=True,
    )

    flags = {name: int(value) for name, value in re.findall(r"(\w+) += (\d+) ", printed)}
    assert flags["G1HeapRegionSize"] <= flags["MaxHeapSize"] / 100

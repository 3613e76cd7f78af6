"""The Java client is for Java 17, so its users may have no later JDK to build it with."""

import os
import subprocess
from pathlib import Path

import pytest

from spark import supported_java


@pytest.mark.skipif(not supported_java(), reason="It needs JDK 17 or 21")
def test_the_build_starts_on_an_older_jdk() -> None:
    root = Path(__file__).parents[1]
    older = os.environ | {"JAVA_HOME": str(supported_java())}

    maven = subprocess.run([root / "mvnw", "-v"], cwd=root, env=older, capture_output=True)

    assert maven.returncode == 0, maven.stderr

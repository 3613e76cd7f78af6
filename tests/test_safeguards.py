"""bin/remove-safeguards is too slow for CI, so this notices when the code moves away from it."""

import runpy
import tomllib
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
SAFEGUARDS = tomllib.loads((ROOT / "modules/sim/safeguards.toml").read_text())["safeguard"]
patched = runpy.run_path(str(ROOT / "bin/remove-safeguards"))["patched"]


@pytest.mark.parametrize("safeguard", SAFEGUARDS, ids=[each["name"] for each in SAFEGUARDS])
def test_a_pattern_matches_one_place(safeguard: dict[str, str]) -> None:
    assert safeguard["put"] in patched(safeguard)


@pytest.mark.parametrize("test", [each["test"] for each in SAFEGUARDS if "test" in each])
def test_a_named_test_exists(test: str) -> None:
    owner, method = test.partition("(")[0].split("#")
    folder = ROOT / "modules" / owner.split(".")[0] / "src/test/java/dev/firth"
    assert f"void {method}(" in (folder / f"{owner.replace('.', '/')}.java").read_text()


def test_a_pattern_that_matches_nothing_is_an_error() -> None:
    with pytest.raises(ValueError, match="matches 0 places"):
        patched(SAFEGUARDS[0] | {"find": "noSuchCode()"})

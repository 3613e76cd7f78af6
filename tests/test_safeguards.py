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


def test_a_pattern_that_matches_nothing_is_an_error() -> None:
    with pytest.raises(ValueError, match="matches 0 places"):
        patched(SAFEGUARDS[0] | {"find": "noSuchCode()"})

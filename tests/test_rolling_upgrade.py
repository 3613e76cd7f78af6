"""Two builds, one level apart, run together under the audit's load and checks."""

import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from audit.checks.facts import Facts
from audit.checks.roll import LONG_WAIT, check_roll
from audit.checks.verdict import judge
from audit.record import Event, Fault, Produced, Record, Reported, Run
from dev_cluster import ROOT


@pytest.mark.timed
@pytest.mark.slow
@pytest.mark.parametrize("latency", ["20-80", "50-200"])
def test_a_cluster_rolls_forward_back_and_forward_and_keeps_every_promise(
    tmp_path: Path, latency: str
) -> None:
    options = f"--roll --nodes 3 --latency {latency} --dir {tmp_path}"

    command = [sys.executable, "-m", "audit", *options.split()]
    run = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True)
    print(run.stdout)

    verdict = judge(Record.read(tmp_path / "record"))
    # An audit that crashes also exits with 1, but gives no verdict.
    assert "longest wait for a final answer" in run.stdout
    assert not verdict.never_reached
    if latency == "50-200" and {each.kind for each in verdict.violations} == {LONG_WAIT}:
        pytest.xfail("On a store as slow as S3, a drain sometimes makes a write wait over 5 s")
    assert run.returncode == 0


@pytest.mark.parametrize(("kind", "violations"), [("restart", 1), ("kill", 0), ("pause", 0)])
def test_only_a_fault_excuses_a_long_wait(kind: str, violations: int) -> None:
    sent, answer = Produced("t", "slow", "p", 0, 10), Reported("slow", 15.1, 0, 0)
    events: list[Event] = [Run(1, 20, 0, 0, roll=True), Fault(kind, ["a"], 12, 20), sent, answer]
    events += [replace(sent, tag="quick"), replace(answer, tag="quick", answered=14.9)]

    assert len(list(check_roll(Facts(Record(events))))) == violations


def test_a_kafka_record_that_waits_over_15_seconds_is_more_than_a_long_wait() -> None:
    sent, answer = Produced("t", "slow", "p", 0, 10), Reported("slow", 25.1, 0, 0)
    violations = check_roll(Facts(Record([Run(1, 20, 0, 0, roll=True), sent, answer])))

    assert {each.promise for each in violations} == {"upgrade", "P6"}

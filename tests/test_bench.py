"""`firth bench` on real processes: the short fault workload, and a run of two shards."""

import json
import os
import signal
import subprocess
import uuid
from pathlib import Path

import pytest

from dev_cluster import FIRTH, ROOT, DevCluster, clean_environment, eventually

SHORT = ROOT / "workloads" / "faults" / "short.json"


@pytest.mark.timed
@pytest.mark.slow
def test_every_promise_holds_under_faults(tmp_path: Path) -> None:
    report_file = tmp_path / "report.json"
    options = ["--warm-up", "10", "--report", str(report_file), "--logs", str(tmp_path / "logs")]
    done = subprocess.run(
        [FIRTH, "bench", str(SHORT), "--quick-store", *options],
        env=clean_environment(),
        capture_output=True,
        text=True,
        timeout=400,
    )
    assert done.returncode == 0, done.stdout + done.stderr

    report = json.loads(report_file.read_text())
    assert report["promises_held"]
    assert len(report["faults"]) == len(json.loads(SHORT.read_text())["faults"])
    assert report["imports"][0]["version"] > 0
    assert all(group["rows_checked"] > 0 for group in report["groups"].values())
    # The first fault kills an owner, whose buckets then move, behind the clients' backs.
    assert report["busiest_tables"][0]["owners_at_start"] == 3
    assert report["moves"] > 0
    assert 0 < report["robot_forwarded_share"] < 1


@pytest.mark.timed
def test_a_cluster_that_is_to_be_cut_starts_behind_its_relays(tmp_path: Path) -> None:
    cut = {"at_s": 0, "do": "cut-peers", "for_s": 0.2}
    workload = {**json.loads(SHORT.read_text()), "seconds": 2, "faults": [cut], "imports": []}
    workload_file = tmp_path / "workload.json"
    workload_file.write_text(json.dumps(workload))
    command = [FIRTH, "bench", str(workload_file), "--quick-store", "--warm-up", "2", "--json"]

    done = subprocess.run(
        command, env=clean_environment(), capture_output=True, text=True, timeout=200
    )

    assert done.returncode == 0, done.stdout + done.stderr
    assert len(json.loads(done.stdout)["faults"]) == 1


@pytest.mark.timed
def test_shards_that_meet_on_the_store_give_one_verdict(
    cluster: DevCluster, tmp_path: Path
) -> None:
    workload = {**json.loads(SHORT.read_text()), "seconds": 3, "faults": []}
    workload_file = tmp_path / "workload.json"
    workload_file.write_text(json.dumps(workload))
    place = f"s3://{cluster.store['bucket']}/bench/{uuid.uuid4()}"
    common = ["bench", "--url", cluster.url, "--endpoint", cluster.store["endpoint"]]
    common += ["--meet", place]

    with subprocess.Popen(
        [FIRTH, *common, "--shard", "1/2"], env={**clean_environment(), **cluster.environment()}
    ) as other:
        try:
            first = ["--shard", "0/2", str(workload_file), "--warm-up", "0", "--json"]
            report = json.loads(cluster.firth(*common, *first).stdout)
            assert other.wait(60) == 0
        finally:
            other.kill()

    assert report["promises_held"]
    assert report["rows_checked"] > 0
    assert report["node_cores"] is None


def test_an_interrupted_run_leaves_nothing_behind(tmp_path: Path) -> None:
    with subprocess.Popen(
        [FIRTH, "bench", str(SHORT), "--dir", str(tmp_path)], env=clean_environment()
    ) as run:
        try:
            found = eventually(lambda: next(tmp_path.glob("*/cluster.json"), None), "a cluster")
            started = DevCluster(found.parent)
        finally:
            run.send_signal(signal.SIGTERM)

    pids = [node.pid for node in started.nodes] + started.store["pids"]
    assert not any(Path(f"/proc/{pid}").exists() for pid in pids)
    assert not list(tmp_path.iterdir())


def cgroups_of(bench_pid: int) -> list[Path]:
    return list(Path("/sys/fs/cgroup").rglob(f"firth-{bench_pid}-node-*"))


def may_make_cgroups() -> bool:
    places = ["/sys/fs/cgroup/cpu/tasks", "/sys/fs/cgroup/cgroup.subtree_control"]
    return any(os.access(place, os.W_OK) for place in places)


@pytest.mark.skipif(
    not may_make_cgroups() or len(os.sched_getaffinity(0)) < 3, reason="needs cgroups and 3 cores"
)
def test_nodes_get_fixed_shares_of_cores_of_their_own(tmp_path: Path) -> None:
    command = [FIRTH, "bench", str(SHORT), "--node-cores", "0.6", "--dir", str(tmp_path)]
    with subprocess.Popen(command, env=clean_environment()) as run:
        try:
            found = eventually(
                lambda: next(tmp_path.glob("*/cluster.json"), None), "a cluster", limit_s=120
            )
            started = DevCluster(found.parent)
            node = started.nodes[1].pid
            node_cores = os.sched_getaffinity(node)
            store_cores = os.sched_getaffinity(started.store["pids"][0])
            quotas = [
                file.read_text().split()[0]
                for group in cgroups_of(run.pid)
                for file in (group / "cpu.max", group / "cpu.cfs_quota_us")
                if file.exists() and str(node) in (group / "cgroup.procs").read_text().split()
            ]
        finally:
            run.send_signal(signal.SIGTERM)

    assert quotas == ["12000"]
    assert len(node_cores) == 2
    assert not node_cores & store_cores
    assert not cgroups_of(run.pid)


@pytest.mark.skipif(not Path("/proc/self/cgroup").exists(), reason="needs Linux")
def test_shares_that_do_not_fit_are_refused() -> None:
    done = subprocess.run(
        [FIRTH, "bench", str(SHORT), "--node-cores", "5000"],
        env=clean_environment(),
        capture_output=True,
        text=True,
        timeout=60,
    )
    assert done.returncode != 0
    assert "3 nodes of 5000.0 cores need 15000 cores" in done.stderr

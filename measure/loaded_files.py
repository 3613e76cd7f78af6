"""Measures a table's record of loaded files as it grows. See docs/performance.md.

python -m measure.loaded_files by-date | by-robot [MILLIONS]

Each night names a million files, in five plans. Their parts have no rows, so only the record is
timed. Names that start with the robot overlap those of every earlier night: the worst case.
"""

import sys
import tempfile
import time
from pathlib import Path

from dev_cluster import DevCluster, dev_cluster

TABLE = "figures.logs"
PLANS = 5
FILES = 200_000
FORMS = {
    "by-date": "s3://lake/logs/{night:04}/{plan}/robot-{robot:05}/{n}.parquet",
    "by-robot": "s3://lake/logs/robot-{robot:05}/{night:04}/{plan}/{n}.parquet",
}


def commit(cluster: DevCluster, name: str, files: list[str]) -> tuple[int, float]:
    """The status of the commit, and how long it took."""
    path = f"/api/imports/{name}"
    plan = {"table": TABLE, "parts": 1, "inputs": [files], "new_files": True}
    status, answer = cluster.request("PUT", path, plan)
    assert status == 200, answer
    report = {
        "attempt": cluster.request("POST", f"{path}/parts/0/attempts")[1]["attempt"],
        "uncounted": True,
    }
    assert cluster.request("PUT", f"{path}/parts/0", report | {"files": []})[0] == 200
    began = time.monotonic()
    return cluster.request("POST", f"{path}/commit")[0], time.monotonic() - began


def main(form: str, nights: int) -> None:
    def names(night: int, plan: int) -> list[str]:
        return [
            FORMS[form].format(night=night, plan=plan, robot=i // 5, n=i % 5) for i in range(FILES)
        ]

    with (
        tempfile.TemporaryDirectory() as scratch,
        dev_cluster(Path(scratch), nodes=1, latency="50-200") as cluster,
    ):
        cluster.firth("table", "create", TABLE, "n long")
        for night in range(nights):
            runs = [commit(cluster, f"n{night}-{p}", names(night, p)) for p in range(PLANS)]
            assert {status for status, _ in runs} == {200}
            print(f"night {night + 1}:", " ".join(f"{s:.1f}" for _, s in runs), "s", flush=True)
        assert commit(cluster, "overlap", [*names(nights, 0)[1:], names(0, 0)[0]])[0] == 409


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]) if sys.argv[2:] else 10)

"""Plans whose inputs are too long for one request."""

from pathlib import Path

import pyarrow as pa

import firth
from dev_cluster import DevCluster


def test_python_plans_more_than_a_request_holds(cluster: DevCluster, table: str) -> None:
    inputs = [{"uri": f"/logs/{n}", "note": "x" * (3 << 20)} for n in range(12)]
    with firth.Client(cluster.url) as client:
        night = client.bulk_import(table)
        night.plan(table, inputs, pa.schema([("n", pa.int64())]))
        inputs[11] = {"uri": "/logs/mended"}
        night.amend(inputs)
        for part, given in enumerate(inputs):
            attempt = night.attempt(part)
            assert attempt.input["uri"] == given["uri"]
            assert night.write(attempt, pa.table({"n": [part]}), cluster.filesystem())
        assert night.commit().rows == 12

        assert client.new_files(table, ["/logs/0", "/logs/11", "/logs/mended"]) == ["/logs/11"]


def test_the_command_plans_and_resumes_in_pages(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    folder = tmp_path.joinpath(*["x" * 200] * 4)
    folder.mkdir(parents=True)
    for n in range(5000):
        (folder / f"{n:04}.csv").write_text(f"n\n{n}\n")
    plan = "import", "plan", table, str(folder), f"--id={table}", "--parts=10"
    cluster.firth(*plan)

    (folder / "4999.csv").write_text("n\n1\n")
    assert "1 input(s) of missing parts have changed" in cluster.firth(*plan).stderr

    last = cluster.request("GET", f"/api/imports/{table}/inputs?page=1")[1]
    assert (last["pages"], last["inputs"][-1][-1]["file"]["size"]) == (2, 4)
    cluster.firth("import", "abort", table)

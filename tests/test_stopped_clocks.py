"""A hypervisor stops a node with all its clocks, so that nothing on it shows the pause."""

import contextlib
import json
import shutil
import struct
import subprocess
import sys
import time
from http.client import HTTPConnection
from pathlib import Path

import pytest

from dev_cluster import ROOT, dev_cluster, eventually

SETTINGS = {"FIRTH_TOKEN_SECRET": "a secret that is long enough for a test"}
WRITES = "/api/tables/test.t/writes"
STOPPED_S = 11  # A revocation holds within 10 s.


@pytest.mark.skipif(sys.platform != "linux" or not shutil.which("cc"), reason="needs Linux and cc")
@pytest.mark.timed
def test_a_woken_node_passes_on_no_write_under_a_revoked_token(tmp_path: Path) -> None:
    library, shift, secret = tmp_path / "clock.so", tmp_path / "shift", tmp_path / "secret"
    source = ROOT / "tests" / "shifted_clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-DSTOPS", "-o", library, source], check=True)
    shift.write_bytes(struct.pack("q", 0))
    secret.write_text(SETTINGS["FIRTH_TOKEN_SECRET"])
    clocks = {"LD_PRELOAD": str(library), "CLOCK_SHIFT_FILE": str(shift)}

    with (
        dev_cluster(tmp_path, 2, SETTINGS) as cluster,
        shift.open("r+b", buffering=0) as lost_seconds,
        contextlib.ExitStack() as stack,
    ):

        def mint(subject: str) -> str:
            grant = ["--scope", "admin", "--tables", "*", "--subject", subject]
            return cluster.firth("token", f"--token-secret-file={secret}", *grant).stdout.strip()

        def headers(token: str, write_id: str) -> dict[str, str]:
            return {"Authorization": f"Bearer {token}", "Idempotency-Key": write_id}

        admin, thief = mint("ana"), mint("thief")
        columns = ["n long", "--key", "n", "--buckets", "1"]
        cluster.firth("table", "create", "test.t", *columns, "--token", admin)
        # Its drain leaves the bucket to the other node, so it can only pass writes on.
        stack.enter_context(cluster.restarted(cluster.nodes[1], {**SETTINGS, **clocks}))
        assert cluster.request("POST", WRITES, [{"n": 0}], headers(admin, "first"))[0] == 200
        woken = cluster.nodes[1]
        waiting = HTTPConnection(woken.http.removeprefix("http://"))
        stack.callback(waiting.close)

        def send(token: str, write_id: str) -> None:
            json_type = {"Content-Type": "application/json"}
            waiting.request(
                "POST", WRITES, json.dumps([{"n": 1}]), {**headers(token, write_id), **json_type}
            )

        def status() -> int:
            with waiting.getresponse() as answer:
                answer.read()
                return answer.status

        send(thief, "before")
        assert status() == 200
        with woken.paused():
            revocation = "/api/access/revocations/subject/thief"
            assert cluster.request("PUT", revocation, {}, headers(admin, "revoke"))[0] == 200
            time.sleep(STOPPED_S)
            lost_seconds.write(struct.pack("q", -STOPPED_S))
            send(thief, "after")
        assert status() in (401, 503)

        def is_new() -> bool | None:
            code, receipt = cluster.request("POST", WRITES, [{"n": 2}], headers(admin, "after"), 1)
            assert code in (200, 503), receipt
            return code == 200 or None

        # Other rows would be refused under an ID that the thief's write had used.
        eventually(is_new, "the node to pass writes on again")

"""Store credentials that the AWS chain has to fetch, here from a fake of AWS's services."""

import hashlib
import json
import subprocess
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

from dev_cluster import FIRTH, DevCluster, clean_environment

EXPIRY = "2100-01-01T00:00:00Z"


@pytest.fixture
def aws(cluster: DevCluster) -> Iterator[str]:
    """The URL of an STS and a sign-on portal that give out the store's keys."""
    key, secret = cluster.store["access_key"], cluster.store["secret_key"]

    class Services(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.answer(
                f"""<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult>
                <Credentials><AccessKeyId>{key}</AccessKeyId>
                <SecretAccessKey>{secret}</SecretAccessKey><SessionToken>a/b+c=</SessionToken>
                <Expiration>{EXPIRY}</Expiration></Credentials>
                </AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"""
            )

        def do_GET(self) -> None:
            keys = {"accessKeyId": key, "secretAccessKey": secret, "sessionToken": "a/b+c="}
            self.answer(json.dumps({"roleCredentials": {**keys, "expiration": 4 * 10**12}}))

        def answer(self, body: str) -> None:
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body.encode())

    with HTTPServer(("127.0.0.1", 0), Services) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def service_account(home: Path) -> dict[str, str]:
    (home / "token").write_text("token")
    return {
        "AWS_WEB_IDENTITY_TOKEN_FILE": str(home / "token"),
        "AWS_ROLE_ARN": "arn:aws:iam::111122223333:role/firth",
    }


def single_sign_on(home: Path, url: str) -> dict[str, str]:
    cache = home / ".aws" / "sso" / "cache"
    cache.mkdir(parents=True)
    token = {"accessToken": "token", "expiresAt": EXPIRY}
    (cache / f"{hashlib.sha1(b'work').hexdigest()}.json").write_text(json.dumps(token))
    (home / ".aws" / "config").write_text(
        "[profile work]\nsso_session = work\nsso_account_id = 111122223333\nsso_role_name = firth\n"
        f"[sso-session work]\nsso_region = us-east-1\nsso_start_url = {url}\n"
    )
    return {"AWS_PROFILE": "work"}


@pytest.mark.parametrize("signed_on", [False, True])
def test_an_import_fetches_its_keys(
    cluster: DevCluster, table: str, tmp_path: Path, aws: str, signed_on: bool
) -> None:
    (tmp_path / "rows.csv").write_text("n\n1\n")
    environment = {
        **clean_environment(),
        **(single_sign_on(tmp_path, aws) if signed_on else service_account(tmp_path)),
        "HOME": str(tmp_path),
        "AWS_ENDPOINT_URL": aws,
        "AWS_REGION": cluster.store["region"],
        "FIRTH_ENDPOINT": cluster.store["endpoint"],
        "FIRTH_URL": cluster.url,
    }

    command = [FIRTH, "import", table, str(tmp_path / "rows.csv")]
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)

    assert done.returncode == 0, done.stderr
    assert cluster.read(table, 0)["n"].to_pylist() == [1]

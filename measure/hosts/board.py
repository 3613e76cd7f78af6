"""The few times and figures that hosts leave for each other, as objects on the store."""

import json
import os
import subprocess
import time
from typing import Any

#: Long enough for the check of a large run, which is the longest step.
PATIENCE_S = 1800


class Board:
    def __init__(self, endpoint: str) -> None:
        self._endpoint = endpoint

    def post(self, name: str, value: Any) -> None:
        self._until_answered(f"firth/hosts/{name}", json.dumps(value))

    def wait_for(self, name: str) -> Any:
        return json.loads(self._until_answered(f"firth/hosts/{name}"))

    def counts(self) -> Any:
        return json.loads(self._until_answered("_firth/counts"))

    def _until_answered(self, path: str, body: str | None = None) -> str:
        deadline = time.monotonic() + PATIENCE_S
        while (answer := self._request(path, body)) is None:
            if failure := self._request("firth/hosts/failed", None):
                raise RuntimeError(json.loads(failure))
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self._endpoint}/{path} gave no answer in {PATIENCE_S} s")
            time.sleep(0.5)
        return answer

    def abandon(self, reason: str) -> None:
        """Ends every host's wait, if the store can still be reached."""
        if self._request("firth/hosts/failed", None) is None:
            self._request("firth/hosts/failed", json.dumps(reason))

    def _request(self, path: str, body: str | None) -> str | None:
        # The secret goes in on standard input, where other users cannot see it.
        config = {"user": f"hosts:{os.environ['FIRTH_STORE_SECRET']}"}
        if body is not None:
            config |= {"request": "PUT", "data-raw": body}
        command = ["curl", "-sf", "-m", "10", "-K", "-", "--aws-sigv4", "aws:amz:us-east-1:s3"]
        done = subprocess.run(
            [*command, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", f"{self._endpoint}/{path}"],
            input="".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items()),
            capture_output=True,
            text=True,
        )
        return done.stdout if done.returncode == 0 else None

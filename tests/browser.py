"""Headless Chromium, through the few WebDriver calls that the tests need."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import urllib.request
from collections.abc import Iterator
from typing import Any

FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=1340,1200",
]


def call(method: str, url: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(urllib.request.Request(url, data, method=method)) as answer:
        return json.load(answer)["value"]


class Browser:
    def __init__(self, session: str) -> None:
        self.session = session

    def open(self, url: str) -> None:
        call("POST", f"{self.session}/url", {"url": url})

    def texts(self, selector: str) -> list[str]:
        """The text of each match that is on show."""
        script = """return [...document.querySelectorAll(arguments[0])]
            .filter((node) => node.checkVisibility()).map((node) => node.innerText)"""
        return list(self.run(script, selector))

    def run(self, script: str, *arguments: object) -> Any:
        return call("POST", f"{self.session}/execute/sync", {"script": script, "args": arguments})

    def resize(self, width: int, height: int) -> None:
        size = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        command = {"cmd": "Emulation.setDeviceMetricsOverride", "params": size}
        call("POST", f"{self.session}/goog/cdp/execute", command)

    def enter(self, selector: str, text: str) -> None:
        """Types the text into an empty field, and presses Enter."""
        found = call(
            "POST", f"{self.session}/element", {"using": "css selector", "value": selector}
        )
        field = f"{self.session}/element/{next(iter(found.values()))}"
        call("POST", f"{field}/clear", {})
        call("POST", f"{field}/value", {"text": text + "\n"})


@contextlib.contextmanager
def browser() -> Iterator[Browser]:
    flags = FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else [])
    options = {"binary": shutil.which("chromium"), "args": flags}
    wanted = {"goog:chromeOptions": options, "acceptInsecureCerts": True}
    with subprocess.Popen(
        ["chromedriver", "--port=0"], stdout=subprocess.PIPE, text=True
    ) as driver:
        try:
            started = (
                re.search(r"successfully on port (\d+)", line) for line in driver.stdout or []
            )
            sessions = f"http://127.0.0.1:{next(filter(None, started))[1]}/session"
            opened = call("POST", sessions, {"capabilities": {"alwaysMatch": wanted}})
            session = f"{sessions}/{opened['sessionId']}"
            try:
                yield Browser(session)
            finally:
                call("DELETE", session)
        finally:
            driver.terminate()

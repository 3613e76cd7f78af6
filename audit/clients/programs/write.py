"""Writes with the Python client. own_clients.py describes the input and the output."""

import base64
import json
import sys
import threading
from concurrent.futures import Future
from dataclasses import asdict
from functools import partial
from typing import Any

import firth

_open: dict[int, Future[firth.Receipt]] = {}
_lock = threading.Lock()


def _write(writer: firth.Writer, call: dict[str, Any]) -> Future[firth.Receipt]:
    rows = [row | {"frame": base64.b64decode(row["frame"])} for row in call["rows"]]
    try:
        return writer.write(rows, id=call["id"])
    except firth.FirthError as refusal:
        failed: Future[firth.Receipt] = Future()
        failed.set_exception(refusal)
        return failed


def _report(call: int, future: Future[firth.Receipt]) -> None:
    try:
        answer = asdict(future.result())
    except firth.FirthError as error:
        answer = {"error": {"code": error.code, "retry": error.retry, "message": str(error)}}
    with _lock:
        del _open[call]
        passed = [other for other, its in _open.items() if other < call and not its.done()]
        print(json.dumps(answer | {"call": call, "passed": passed}), flush=True)


def main(table: str, *urls: str) -> None:
    writer = firth.Client(urls).writer(table)
    print("ready", flush=True)
    for call in map(json.loads, sys.stdin):
        future = _write(writer, call)
        with _lock:
            _open[call["call"]] = future
        future.add_done_callback(partial(_report, call["call"]))


if __name__ == "__main__":
    main(*sys.argv[1:])

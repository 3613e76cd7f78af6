"""Each way into a table, as a function from a write to its outcome. All stay open between calls."""

import contextlib
import json
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Literal, TypeAlias

import pyarrow as pa
from pyarrow import flight

import firth
from dev_cluster import ROOT, DevCluster, Node
from spark import java_home

Rows: TypeAlias = list[dict[str, Any]]
Outcome: TypeAlias = tuple[Literal["written", "duplicate", "refused"], str]
Way: TypeAlias = Callable[[str, Rows], Outcome]

JAVA = """
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.firth.client.*;
import java.io.*;
import java.util.*;

class Main {
  public static void main(String[] args) throws Exception {
    ObjectMapper json = new ObjectMapper();
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
    try (FirthClient firth = FirthClient.connect(args[0])) {
      TableWriter table = firth.table(args[1]);
      for (String id; (id = in.readLine()) != null; ) {
        List<?> rows = json.readValue(in.readLine(), List.class);
        try {
          RowsBuilder builder = new RowsBuilder(table.layout());
          rows.forEach(builder::add);
          WriteResult result = table.write(id, builder.build()).join();
          System.out.println(result.duplicateRows() == rows.size() ? "duplicate " : "written ");
        } catch (RuntimeException e) {
          System.out.println("refused " + e.getMessage());
        }
      }
    }
  }
}
"""


@contextlib.contextmanager
def ways_in(cluster: DevCluster, table: str, directory: Path) -> Iterator[dict[str, Way]]:
    with contextlib.ExitStack() as stack:
        ways = {"java": stack.enter_context(_java(cluster.url, table, directory))}
        for n, node in enumerate(cluster.nodes):
            ways[f"json-{n}"] = _http(node, table, arrow=False)
            ways[f"arrow-flight-{n}"] = stack.enter_context(_flight(node, table))
        ways["arrow-http"] = _http(cluster.nodes[-1], table, arrow=True)
        for name in ("dicts", "arrow-python"):
            ways[name] = stack.enter_context(_python(cluster.url, table, arrow=name != "dicts"))
        yield ways


def _until_final(send: Callable[[], Any]) -> Outcome:
    deadline = time.monotonic() + 60
    while "error" in (answer := send()) and answer["error"]["retry"]:
        assert time.monotonic() < deadline, answer
        time.sleep(0.05)
    if "error" in answer:
        return "refused", answer["error"]["message"]
    return "duplicate" if all(part["duplicate"] for part in answer["parts"]) else "written", ""


def _http(node: Node, table: str, arrow: bool) -> Way:
    def write(write_id: str, rows: Rows) -> Outcome:
        kind, body = "application/json", json.dumps(rows).encode()
        if arrow:
            batch, sink = pa.RecordBatch.from_pylist(rows), pa.BufferOutputStream()
            with pa.ipc.new_stream(sink, batch.schema) as stream:
                stream.write_batch(batch)
            kind, body = "application/vnd.apache.arrow.stream", sink.getvalue().to_pybytes()
        headers = {"Idempotency-Key": write_id, "Content-Type": kind}
        request = urllib.request.Request(f"{node.http}/api/tables/{table}/writes", body, headers)

        def send() -> Any:
            try:
                with urllib.request.urlopen(request, timeout=60) as answer:
                    return json.load(answer)
            except urllib.error.HTTPError as refusal:
                with refusal:
                    return json.load(refusal)

        return _until_final(send)

    return write


@contextlib.contextmanager
def _flight(node: Node, table: str) -> Iterator[Way]:
    """Keeps a stream for each Arrow schema. Each has a dictionary, which it sends only once."""
    path = flight.FlightDescriptor.for_path(*table.split("."))
    streams: dict[pa.Schema, Any] = {}
    with flight.connect(node.flight) as client, contextlib.ExitStack() as stack:

        def write(write_id: str, rows: Rows) -> Outcome:
            batch = pa.RecordBatch.from_pylist(rows)
            place = batch.schema.get_field_index("way")
            batch = batch.set_column(place, "way", batch["way"].dictionary_encode())
            if batch.schema not in streams:
                streams[batch.schema] = client.do_put(path, batch.schema)
                stack.enter_context(streams[batch.schema][0])
            writer, results = streams[batch.schema]

            def send() -> Any:
                writer.write_with_metadata(batch, write_id.encode())
                return json.loads(results.read().to_pybytes())

            return _until_final(send)

        yield write


@contextlib.contextmanager
def _python(url: str, table: str, arrow: bool) -> Iterator[Way]:
    with firth.Client(url) as client:
        writer = client.writer(table)

        def write(write_id: str, rows: Rows) -> Outcome:
            try:
                sent = writer.write(pa.Table.from_pylist(rows) if arrow else rows, id=write_id)
                writer.flush()
            except firth.FirthError as error:
                return "refused", str(error)
            return "duplicate" if sent.result().duplicate_rows == len(rows) else "written", ""

        yield write


@contextlib.contextmanager
def _java(url: str, table: str, directory: Path) -> Iterator[Way]:
    (directory / "Main.java").write_text(JAVA)
    command = [f"{java_home()}/bin/java", "-XX:TieredStopAtLevel=1", "-cp", f"{ROOT}/.tools/lib/*"]
    command += [str(directory / "Main.java"), url, table]
    pipe, quiet = subprocess.PIPE, subprocess.DEVNULL
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=quiet, text=True) as java:

        def write(write_id: str, rows: Rows) -> Outcome:
            assert java.stdout
            print(write_id, json.dumps(rows), sep="\n", file=java.stdin, flush=True)
            outcome: Any = tuple(java.stdout.readline().rstrip("\n").split(" ", 1))
            return outcome[0], outcome[1]

        yield write

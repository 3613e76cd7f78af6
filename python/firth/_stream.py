import contextlib
import json
import queue
import ssl
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pyarrow as pa
from pyarrow import flight

from firth._errors import FirthError, invalid, unavailable
from firth._table import Table

# pyarrow cannot cancel a DoPut. Pings are what ends one whose node has stopped answering.
_CHANNEL_OPTIONS = [
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 10_000),
    ("grpc.http2.ping_timeout_ms", 10_000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.enable_http_proxy", 0),
]


class Stream:
    """One DoPut call, with a thread for each direction so that its user never blocks.

    `deliver` gets each batch's result in order, and then a FirthError when the call ends.
    """

    def __init__(
        self,
        table: Table,
        urls: tuple[str, str],
        schema: pa.Schema,
        deliver: Callable[["Stream", Any], None],
    ) -> None:
        self.url, self._flight_url = urls
        self.schema = schema
        self._table = table
        self._deliver = deliver
        self._batches: queue.SimpleQueue[tuple[str, pa.RecordBatch] | None] = queue.SimpleQueue()
        self._closed = False
        self._sender = threading.Thread(target=self._run, name="firth-send", daemon=True)
        self._sender.start()

    def send(self, write_id: str, batch: pa.RecordBatch) -> None:
        self._batches.put((write_id, batch))

    def close(self) -> None:
        """Sends nothing more."""
        self._closed = True
        self._batches.put(None)

    def join(self, timeout_s: float) -> None:
        self._sender.join(timeout_s)

    def _run(self) -> None:
        try:
            self._put()
            failure = unavailable(f"{self._flight_url} ended the stream")
        except FirthError as error:
            failure = error
        except (pa.ArrowException, flight.FlightError, OSError) as error:
            failure = self._explain(error)
        self._deliver(self, failure)

    def _put(self) -> None:
        cluster = self._table.cluster
        headers = [(k.encode(), v.encode()) for k, v in cluster.authorization().items()]
        trusted = (cluster.trusted or _system_certificates()) if cluster.tls else None
        with flight.FlightClient(
            self._flight_url, tls_root_certs=trusted, generic_options=_CHANNEL_OPTIONS
        ) as client:
            path = flight.FlightDescriptor.for_path(*self._table.name.rsplit(".", 1))
            writer, results = client.do_put(
                path, self.schema, flight.FlightCallOptions(headers=headers)
            )
            reader = threading.Thread(
                target=self._read, args=(results,), name="firth-read", daemon=True
            )
            reader.start()
            try:
                while (item := self._batches.get()) and not self._closed:
                    writer.write_with_metadata(item[1], item[0].encode())
                writer.done_writing()
            finally:
                reader.join()
                # This raises the status with which the node ended the call.
                writer.close()

    def _read(self, results: flight.FlightMetadataReader) -> None:
        with contextlib.suppress(pa.ArrowException, flight.FlightError, OSError):
            while (result := results.read()) is not None:
                self._deliver(self, json.loads(result.to_pybytes()))
        self.close()

    def _explain(self, error: Exception) -> FirthError:
        message = str(error).split(". gRPC client debug context")[0].split("with message: ")[-1]
        if isinstance(error, flight.FlightUnauthorizedError):
            return FirthError("forbidden", message)
        if isinstance(error, pa.ArrowInvalid):
            return invalid(message)
        return unavailable(f"{self._flight_url}: {message}")


def _system_certificates() -> bytes | None:
    """What the HTTP calls trust, since gRPC has a list of its own."""
    bundle = ssl.get_default_verify_paths().cafile
    return Path(bundle).read_bytes() if bundle else None

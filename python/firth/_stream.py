import contextlib
import selectors
import socket
import ssl
import threading
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from firth import _messages
from firth._errors import FirthError, unavailable
from firth._latest import LatestWrites
from firth._nodes import NETWORK_ERRORS
from firth._table import Table

_PROTOCOL = "firth-arrow/1"
_READ_BYTES = 64 << 10
_GATHERED_BYTES = 64 << 10
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


class Stream:
    """One connection to a node, on a thread of its own so that its user never blocks.

    It goes to the wanted node, or to another that answers sooner. `deliver` gets an empty message
    when it opens, the JSON of each of the node's messages, and a FirthError when it ends.
    It sends nothing until `latest` has been checked, since a repeat could hide a loss.
    """

    def __init__(
        self,
        table: Table,
        wanted: str | None,
        form: _messages.Form,
        deliver: Callable[["Stream", Any], None],
        latest: LatestWrites | None = None,
    ) -> None:
        self.wanted = wanted
        self.url: str | None = None
        self.round_trip_s = 0.0
        self._form = form
        self._table = table
        self._deliver = deliver
        self._latest = latest
        # A batch is encoded only when the socket has taken all before it.
        self._queued: deque[Iterable[bytes | memoryview]] = deque()
        self._pieces = deque([memoryview(_messages.opening(table.name, table.uuid, form))])
        self._closed = False
        self._is_rung = False
        self._bell, self._ringer = socket.socketpair()
        self._ringer.setblocking(False)
        self._thread = threading.Thread(target=self._run, name="firth-stream", daemon=True)
        self._thread.start()

    def send(self, write_id: str, rows: _messages.Batch, form: _messages.Form) -> None:
        if form != self._form:
            self._form = form
            self._queued.append([_messages.new_schema(self._table.uuid, form)])
        self._queued.append(_messages.write(write_id, rows, self._table.cluster.compress))
        self._ring()

    def ask(self, fields: Mapping[str, int]) -> None:
        self._queued.append([_messages.ask(fields)])
        self._ring()

    def close(self) -> None:
        self._closed = True
        self._ring()
        self._ringer.close()

    def join(self, timeout_s: float) -> None:
        self._thread.join(timeout_s)

    def _ring(self) -> None:
        if not self._is_rung:
            self._is_rung = True
            # If the bell is gone, the thread has ended.
            with contextlib.suppress(OSError):
                self._ringer.send(b".")

    def _run(self) -> None:
        try:
            with self._bell:
                cluster = self._table.cluster
                self.url, connection, self.round_trip_s = cluster.upgrade(self.wanted, _PROTOCOL)
                with connection:
                    if self._latest:
                        self._latest.check_in(cluster.nodes.run, self._table)
                    self._serve(connection)
        except FirthError as error:
            self._deliver(self, error)
        except NETWORK_ERRORS as error:
            self._deliver(self, unavailable(f"Cannot reach {self.url}: {error}"))
        except BaseException as error:
            # Such as from the caller's token function. Trying again would not help.
            self._deliver(self, FirthError("unavailable", f"The client failed: {error!r}"))

    def _serve(self, connection: socket.socket) -> None:
        self._deliver(self, {})
        connection.setblocking(False)
        received = bytearray()
        with selectors.DefaultSelector() as selector:
            selector.register(self._bell, selectors.EVENT_READ)
            selector.register(connection, selectors.EVENT_READ)
            while not self._closed:
                self._read(connection, received)
                self._write(connection)
                blocked = selectors.EVENT_WRITE if self._pieces else 0
                selector.modify(connection, selectors.EVENT_READ | blocked)
                if any(key.fileobj is self._bell for key, _ in selector.select()):
                    self._bell.recv(_READ_BYTES)
                    self._is_rung = False

    def _read(self, connection: socket.socket, received: bytearray) -> None:
        with contextlib.suppress(*_WOULD_BLOCK):
            while more := connection.recv(_READ_BYTES):
                received += more
                for answer in _messages.take_answers(received):
                    self._deliver(self, answer)
            raise ConnectionError("it closed the connection")

    def _write(self, connection: socket.socket) -> None:
        """Sends only a little, so that answers are read in between however fast the link is."""
        with contextlib.suppress(*_WOULD_BLOCK):
            while self._pieces:
                piece = self._pieces[0]
                self._pieces[0] = piece[connection.send(piece) if piece else 0 :]
                if not self._pieces[0]:
                    self._pieces.popleft()
        if not self._pieces and self._queued:
            self._take_queued()

    def _take_queued(self) -> None:
        """Joins small writes, since a system call costs more than copying them."""
        pieces: list[bytes | memoryview] = []
        size = 0
        while self._queued and size < _GATHERED_BYTES:
            for piece in self._queued.popleft():
                pieces.append(piece)
                size += len(piece)
        if size < 2 * _GATHERED_BYTES:
            pieces = [b"".join(pieces)]
        self._pieces.extend(map(memoryview, pieces))

"""A TCP relay on loopback that can hold its traffic back."""

import socket
import threading
from contextlib import suppress


class Gate:
    """While `flowing` is clear nothing passes. What was sent arrives once it is set again."""

    def __init__(self, holds_closes: bool) -> None:
        self.flowing = threading.Event()
        self.flowing.set()
        self.held = 0
        """How many times it has held something back."""
        self._holds_closes = holds_closes

    def pump(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                self.held += not self.flowing.is_set()
                self.flowing.wait()
                sink.sendall(data)
        if self._holds_closes:
            self.flowing.wait()
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Relay:
    """Requests pass through the gate `there`, and answers through `back`."""

    def __init__(self, address: tuple[str, int], to_port: int, there: Gate, back: Gate) -> None:
        self.there = there
        self._back = back
        self.to_port = to_port
        self._listener = socket.create_server(address)
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                caller, _ = self._listener.accept()
                threading.Thread(target=self._serve, args=[caller], daemon=True).start()

    def _serve(self, caller: socket.socket) -> None:
        with suppress(OSError), caller, socket.socket() as node:
            node.connect(("127.0.0.1", self.to_port))
            back = threading.Thread(target=self._back.pump, args=[node, caller], daemon=True)
            back.start()
            self.there.pump(caller, node)
            back.join()

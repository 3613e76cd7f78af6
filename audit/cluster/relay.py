"""A TCP relay on loopback that can hold its traffic back."""

import socket
import threading
from contextlib import suppress


class Relay:
    """While `flowing` is clear nothing passes. What was sent arrives once it is set again."""

    def __init__(self, port: int, to_port: int) -> None:
        self.flowing = threading.Event()
        self.flowing.set()
        self._to_port = to_port
        self._listener = socket.create_server(("127.0.0.1", port))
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
            node.connect(("127.0.0.1", self._to_port))
            back = threading.Thread(target=self._pump, args=[node, caller], daemon=True)
            back.start()
            self._pump(caller, node)
            back.join()

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                self.flowing.wait()
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

"""A store and some nodes on this machine, with TLS and tokens."""

import json
import os
import secrets
import signal
import socket
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from urllib.request import Request, urlopen

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from audit.clients.http import Http
from audit.cluster.relay import Relay
from audit.cluster.target import Node, Store, Target

ROOT = Path(__file__).resolve().parents[2]
FIRTH = str(ROOT / "bin" / "firth")
_SETTINGS = "FIRTH_", "AWS_", "MINIO_"


def environment(settings: dict[str, str]) -> dict[str, str]:
    """For a child process, which no setting of the user's may lead to another cluster or store."""
    inherited = {k: v for k, v in os.environ.items() if not k.startswith(_SETTINGS)}
    return inherited | settings | {"AWS_EC2_METADATA_DISABLED": "true"}


class Process:
    """A command that can be started again with the same arguments."""

    def __init__(
        self, name: str, command: list[str], env: dict[str, str], ready_url: str, logs: Path
    ) -> None:
        self.name = name
        self.ready_url = ready_url
        self._command = command
        self._env = environment(env)
        self._log = logs / f"{name}.log"
        self._child: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with self._log.open("ab") as log:
            self._child = subprocess.Popen(
                self._command, env=self._env, stdout=log, stderr=log, start_new_session=True
            )

    def running(self) -> bool:
        return self._child is not None and self._child.poll() is None

    def signal(self, number: signal.Signals) -> None:
        if self._child is not None and self.running():
            os.killpg(self._child.pid, number)

    def wait(self) -> int:
        assert self._child is not None
        return self._child.wait(60)

    def kill(self) -> None:
        if self.running():
            self.signal(signal.SIGKILL)
            self.wait()


class LocalCluster:
    """Nodes reach each other through `relays`, and clients reach them directly."""

    def __init__(self, folder: Path, nodes: int, grace: int, minio: bool) -> None:
        self.minio = minio
        logs = folder / "logs"
        logs.mkdir()
        certificate, key = _make_certificate(folder)
        store_port, *ports = _free_ports(1 + 3 * nodes)
        store = Store(f"http://127.0.0.1:{store_port}", "us-east-1", "audit", secrets.token_hex(16))
        token_secret = secrets.token_hex(32)
        self.target = Target([], store, certificate, token_secret)
        self.store = (_minio if minio else _stand_in)(store, store_port, folder / "store", logs)
        self.nodes: list[Process] = []
        self.relays: dict[str, Relay] = {}
        for index in range(nodes):
            name, (http, flight, relay) = f"node-{index}", ports[3 * index : 3 * index + 3]
            node = Node(f"https://127.0.0.1:{http}", f"grpc+tls://127.0.0.1:{flight}")
            arguments = (
                f"serve --store s3://firth/audit --endpoint {store.endpoint} --name {name}"
                f" --region {store.region} --port {http} --flight-port {flight}"
                f" --advertise 127.0.0.1:{relay} --memory 1g --grace {grace}s"
            )
            env = {
                "AWS_ACCESS_KEY_ID": store.access_key if minio else name,
                "AWS_SECRET_ACCESS_KEY": store.secret_key,
                "FIRTH_TOKEN_SECRET": token_secret,
                "FIRTH_TLS_CERT": certificate,
                "FIRTH_TLS_KEY": key,
                "FIRTH_TLS_CA": certificate,
            }
            self.target.nodes.append(node)
            self.relays[name] = Relay(relay, http)
            command = [FIRTH, *arguments.split()]
            self.nodes.append(Process(name, command, env, node.url + "/ready", logs))

    def start(self, processes: Sequence[Process]) -> None:
        for process in processes:
            process.start()
        self.await_ready(processes)

    def await_ready(self, processes: Sequence[Process]) -> None:
        http, deadline = Http(self.target), time.monotonic() + 300
        for process in processes:
            while http.call("GET", process.ready_url).status != 200:
                if not process.running() or time.monotonic() > deadline:
                    raise RuntimeError(f"{process.name} did not become ready; see its log")
                time.sleep(0.1)

    def set_store_faults(self, faults: list[dict[str, object]]) -> None:
        store, body = self.target.store, json.dumps({"faults": faults}).encode()
        request = AWSRequest("POST", store.endpoint + "/_firth/faults", data=body)
        keys = Credentials(store.access_key, store.secret_key)
        S3SigV4Auth(keys, "s3", store.region).add_auth(request)
        urlopen(Request(request.url, body, dict(request.headers)), timeout=30).close()


@contextmanager
def local_cluster(folder: Path, nodes: int, grace: int, minio: bool) -> Iterator[LocalCluster]:
    """Leaves the logs and the store's data in `folder`."""
    cluster = LocalCluster(folder, nodes, grace, minio)
    with ExitStack() as stack:
        for process in [cluster.store, *cluster.nodes]:
            stack.callback(process.kill)
        for relay in cluster.relays.values():
            stack.callback(relay.close)
        cluster.start([cluster.store])
        if minio:
            cluster.target.store.filesystem(allow_bucket_creation=True).create_dir("firth")
        cluster.start(cluster.nodes)
        yield cluster


def _stand_in(store: Store, port: int, data: Path, logs: Path) -> Process:
    command = [FIRTH, "store", f"--dir={data}", f"--port={port}"]
    env = {"FIRTH_STORE_SECRET": store.secret_key}
    return Process("store", command, env, store.endpoint + "/_firth/ready", logs)


def _minio(store: Store, port: int, data: Path, logs: Path) -> Process:
    command = ["minio", "server", str(data), f"--address=127.0.0.1:{port}", f"--certs-dir={logs}"]
    env = {
        "MINIO_ROOT_USER": store.access_key,
        "MINIO_ROOT_PASSWORD": store.secret_key,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_CALLHOME_ENABLE": "off",
    }
    return Process("store", command, env, store.endpoint + "/minio/health/cluster", logs)


def _make_certificate(folder: Path) -> tuple[str, str]:
    certificate, key = str(folder / "node.pem"), str(folder / "node.key")
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
        " -subj /CN=audit -addext subjectAltName=IP:127.0.0.1"
    )
    files = ["-out", certificate, "-keyout", key]
    subprocess.run([*command.split(), *files], check=True, capture_output=True)
    return certificate, key


def _free_ports(count: int) -> list[int]:
    """Below the ephemeral range, where no outgoing connection takes a killed node's port.

    As `firth dev` does, this holds the UDP port of each number as a lock until the process ends.
    """
    ports: list[int] = []
    while len(ports) < count:
        port = 10_000 + secrets.randbelow(6_000)
        with (
            suppress(OSError),
            socket.socket(type=socket.SOCK_DGRAM) as lock,
            socket.socket() as probe,
        ):
            lock.bind(("127.0.0.1", port))
            probe.bind(("127.0.0.1", port))
            lock.detach()
            ports.append(port)
    return ports

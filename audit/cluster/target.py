"""How clients reach a cluster."""

import base64
import hmac
import json
import time
from dataclasses import dataclass
from typing import Any
from urllib.request import Request, urlopen

import boto3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from pyarrow import fs


@dataclass(frozen=True)
class Node:
    url: str
    flight_url: str


@dataclass(frozen=True)
class Store:
    endpoint: str
    region: str
    access_key: str
    secret_key: str

    def filesystem(self, **options: object) -> Any:
        return fs.S3FileSystem(
            endpoint_override=self.endpoint,
            region=self.region,
            access_key=self.access_key,
            secret_key=self.secret_key,
            **options,
        )

    def client(self) -> Any:
        session = boto3.Session(self.access_key, self.secret_key, region_name=self.region)
        return session.client("s3", endpoint_url=self.endpoint)

    def set_faults(self, faults: list[dict[str, object]]) -> None:
        """Only the stand-in store takes these."""
        body = json.dumps({"faults": faults}).encode()
        request = AWSRequest("POST", self.endpoint + "/_firth/faults", data=body)
        keys = Credentials(self.access_key, self.secret_key)
        S3SigV4Auth(keys, "s3", self.region).add_auth(request)
        urlopen(Request(request.url, body, dict(request.headers)), timeout=30).close()

    def iceberg_properties(self) -> dict[str, str]:
        return {
            "s3.endpoint": self.endpoint,
            "s3.region": self.region,
            "s3.access-key-id": self.access_key,
            "s3.secret-access-key": self.secret_key,
        }


@dataclass(frozen=True)
class Target:
    nodes: list[Node]
    store: Store
    tls_ca: str | None
    token_secret: str | None
    kafka: str = ""
    """Kafka's `bootstrap.servers`."""

    def token(self, scope: str = "admin", **claims: object) -> str | None:
        """A JWT made as docs/security.md says, or None if the cluster takes none."""
        if self.token_secret is None:
            return None
        usual = {"aud": "firth", "exp": int(time.time()) + 86_400, "scope": scope, "tables": ["*"]}
        pieces = [{"alg": "HS256", "typ": "JWT"}, usual | claims]
        signed = b".".join(_base64(json.dumps(piece).encode()) for piece in pieces)
        signature = hmac.digest(self.token_secret.encode(), signed, "sha256")
        return (signed + b"." + _base64(signature)).decode()


def _base64(data: bytes) -> bytes:
    return base64.urlsafe_b64encode(data).rstrip(b"=")

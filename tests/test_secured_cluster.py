"""Stock clients against real processes that use TLS and tokens."""

import json
import re
import runpy
import shutil
import ssl
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pyarrow as pa
import pytest
from confluent_kafka import Producer
from pyarrow import flight
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import ForbiddenError
from pyiceberg.types import StringType

import firth
from browser import browser
from dev_cluster import ROOT, DevCluster, dev_cluster, eventually

SECRET = "only these tests know this secret of theirs"
SCHEMA = pa.schema([pa.field("robot", pa.string(), nullable=False)])


@dataclass
class Secured:
    cluster: DevCluster
    folder: Path

    @property
    def certificate(self) -> str:
        return str(self.folder / "node.pem")

    def token(self, scope: str, *options: str) -> str:
        secret = ["--token-secret-file", str(self.folder / "secret")]
        minted = self.cluster.firth("token", *secret, "--scope", scope, "--tables", "*", *options)
        return minted.stdout.strip()

    def catalog(self, scope: str) -> RestCatalog:
        keys = {
            "s3.access-key-id": self.cluster.store["access_key"],
            "s3.secret-access-key": self.cluster.store["secret_key"],
            "s3.endpoint": self.cluster.store["endpoint"],
            "ssl": {"cabundle": self.certificate},
        }
        uri = f"{self.cluster.url}/iceberg"
        return RestCatalog("firth", uri=uri, token=self.token(scope), **keys)


@pytest.fixture(scope="module")
def secured(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Secured]:
    folder = tmp_path_factory.mktemp("secured")
    (folder / "secret").write_text(SECRET + "\n")
    make_certificate = """openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes
        -subj /CN=firth -addext subjectAltName=IP:127.0.0.1 -keyout node.key -out node.pem"""
    subprocess.run(make_certificate.split(), cwd=folder, check=True, capture_output=True)
    settings = {
        "FIRTH_TLS_CERT": str(folder / "node.pem"),
        "FIRTH_TLS_KEY": str(folder / "node.key"),
        "FIRTH_TLS_CA": str(folder / "node.pem"),
        "FIRTH_TOKEN_SECRET_FILE": str(folder / "secret"),
    }
    with (
        dev_cluster(folder, nodes=2, environment=settings) as cluster,
        pytest.MonkeyPatch.context() as patch,
    ):
        # Either would override the certificate that PyIceberg is given.
        patch.delenv("REQUESTS_CA_BUNDLE", raising=False)
        patch.delenv("CURL_CA_BUNDLE", raising=False)
        yield Secured(cluster, folder)


def test_a_robot_writes_and_a_reader_reads_and_no_secret_shows(secured: Secured) -> None:
    admin, reader = secured.catalog("admin"), secured.catalog("read")
    admin.create_namespace("fleet")
    admin.create_table("fleet.events", SCHEMA, properties={"firth.bucket-key": "robot"})
    token = secured.token("write", "--key", "r1")
    options = flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {token}".encode())])

    for n, node in enumerate(secured.cluster.nodes):
        trusted = Path(secured.certificate).read_bytes()
        with flight.connect(node.flight, tls_root_certs=trusted) as client:
            path = flight.FlightDescriptor.for_path("fleet", "events")
            writer, results = client.do_put(path, SCHEMA, options)
            for robot in ["r2", "r1"]:
                batch = pa.record_batch([[robot]], schema=SCHEMA)
                writer.write_with_metadata(batch, pa.py_buffer(f"r1:{n}".encode()))
            assert json.loads(results.read().to_pybytes())["error"]["code"] == "forbidden"
            assert json.loads(results.read().to_pybytes())["parts"][0]["offset"] == n
            writer.close()

    def robots() -> list[str]:
        return list(reader.load_table("fleet.events").scan().to_arrow()["robot"].to_pylist())

    eventually(lambda: robots() == ["r1", "r1"] or None, "both rows")
    with pytest.raises(ForbiddenError):
        reader.drop_table("fleet.events")
    status = ["status", "--tls-ca", secured.certificate, "--token"]
    assert "fleet.events" in secured.cluster.firth(*status, secured.token("read")).stdout
    assert "lacks the scope" in secured.cluster.firth(*status, token, check=False).stderr

    table = reader.load_table("fleet.events")
    shown = [log.read_text() for log in secured.folder.glob("logs/*.log")]
    shown += [str(table.config), table.metadata.model_dump_json()]
    for secret in [SECRET, token, secured.cluster.store["secret_key"]]:
        assert not any(secret in text for text in shown)


def test_a_change_is_logged_before_it_is_made_and_with_its_outcome(secured: Secured) -> None:
    headers = {"Authorization": "Bearer " + secured.token("admin", "--subject", "audited")}
    trust = ssl.create_default_context(cafile=secured.certificate)

    def send(method: str, path: str, body: object = None) -> int:
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        request = Request(secured.cluster.nodes[0].http + path, data, headers, method=method)
        try:
            answer = urlopen(request, timeout=60, context=trust)
        except HTTPError as refusal:
            answer = refusal
        with answer:
            return int(answer.status)

    space = "/iceberg/v1/namespaces/audit"
    column = {"id": 1, "name": "robot", "type": "string", "required": False}
    table = {"name": "t", "schema": {"type": "struct", "fields": [column]}}
    commit = b'{"requirements": [], "updates": [{"action": "set-properties", "updates": %s}]}'
    statuses = [
        send("POST", "/iceberg/v1/namespaces", {"namespace": ["audit"]}),
        send("POST", f"{space}/properties", {"updates": {"a": "b"}}),
        send("POST", f"{space}/tables", {**table, "stage-create": True}),
        send("POST", f"{space}/tables", {**table, "stage-create": "True"}),
        send("POST", f"{space}/tables/t", commit % b'{"a": "\xe9"}'),
        send("POST", f"{space}/tables/t", commit % b'{"a": "b"}' + b" x"),
        send("POST", f"{space}/tables/t", commit % b'{"a": "b"}'),
        send("PUT", "/api/tables/audit.t/erasures/e", {"where": ["nothing=1"]}),
        send("DELETE", "/api/access/revocations/key/nobody"),
        send("DELETE", f"{space}/tables/t/consumers/job"),
        send("DELETE", space),
        send("DELETE", f"{space}/tables/t?purgeRequested=true"),
    ]

    assert statuses == [200, 200, 200, 200, 400, 400, 200, 400, 200, 204, 409, 204]
    logs = "".join(log.read_text() for log in secured.folder.glob("**/logs/node-*.log"))
    lines = [json.loads(line) for line in re.findall('AuditLog - (.*"audited".*)', logs)]
    assert [line["outcome"] for line in lines[::2]] == ["begun"] * 9
    assert [[*line.values()][:-2] for line in lines[1::2]] == [
        ["create namespace", "audit", "done"],
        ["update namespace", "audit", "done"],
        ["create table", "audit.t", "done"],
        ["update table", "audit.t", ["set-properties"], "done"],
        ["erase", "audit.t", ["e"], "refused"],
        ["undo revocation", "key nobody", "done"],
        ["end lease", "audit.t", ["job"], "done"],
        ["drop namespace", "audit", "refused"],
        ["drop table", "audit.t", ["purge"], "done"],
    ]


def test_a_loads_token_is_good_for_its_table_alone(secured: Secured) -> None:
    secured.catalog("admin").create_namespace("loads")
    for table in ("loads.t", "loads.t2"):
        secured.catalog("admin").create_table(table, SCHEMA)
    trust = ssl.create_default_context(cafile=secured.certificate)
    url = f"{secured.cluster.url}/iceberg/v1/namespaces/loads/tables/t"
    change = {"requirements": [], "updates": [{"action": "set-properties", "updates": {"a": "b"}}]}

    def send(token: str, query: str, body: object = None, prefer: str = "") -> tuple[int, Any]:
        headers = {
            "Authorization": f"Bearer {token}",
            "X-Client-Version": "Apache Iceberg 1.12.0",
            "Prefer": prefer,
        }
        request = Request(url + query, json.dumps(body).encode() if body else None, headers)
        try:
            answer = urlopen(request, timeout=60, context=trust)
        except HTTPError as refusal:
            answer = refusal
        with answer:
            return int(answer.status), json.loads(answer.read()).get("config")

    admin, reader = (secured.token(scope, "--subject", scope) for scope in ("admin", "read"))
    loaded = send(admin, "?snapshots=all")[1]["token"]
    prefix, _, rest = loaded.rpartition("~")
    prefix += "~"

    assert admin.rpartition(".")[2] not in loaded
    assert send(admin, "2")[0] == 200
    assert [send(token, "2")[0] for token in (loaded, rest)] == [403, 403]
    assert send(admin, "?snapshots=all")[1]["token"] != loaded
    assert send(admin, "?snapshots=all", prefer="no-load-token") == (200, {})
    assert send(reader, "?snapshots=all") == (200, {})
    assert send(loaded, "", change)[0] == 200
    assert send(prefix + reader, "", change)[0] == 403
    assert send(prefix + "nothing", "")[0] == 401

    revoker = ["--tls-ca", secured.certificate, "--token", secured.token("admin")]
    secured.cluster.firth("revoke", "token", admin, *revoker)
    eventually(lambda: send(loaded, "")[0] == 401 or None, "the revocation")


def test_followers_need_the_scope_read(secured: Secured) -> None:
    reader, writer = secured.token("read"), secured.token("write")
    token = secured.token("admin")
    client = firth.Client(secured.cluster.url, token=lambda: token, tls_ca=secured.certificate)
    client.create_table("depot.alerts", SCHEMA, key="robot")
    token = reader
    follower = client.follow("depot.alerts")
    token = writer
    with client.writer("depot.alerts") as alerts:
        alerts.write({"robot": "r1"})

    with pytest.raises(firth.FirthError, match="lacks the scope"):
        follower.poll(0)
    token = reader
    assert next(follower)["robot"] == "r1"
    tail = ["tail", "depot.alerts", "--from=earliest", "--limit=1", "--tls-ca", secured.certificate]
    assert "r1" in secured.cluster.firth(*tail, "--token", reader).stdout


@pytest.mark.skipif(not shutil.which("chromedriver"), reason="needs chromium and chromedriver")
def test_the_status_page_asks_for_a_token(secured: Secured) -> None:
    with browser() as page:
        page.open(secured.cluster.url)
        eventually(lambda: page.texts("#login") or None, "the question")
        page.enter("#token", f"\u201c{secured.token('read')}\u201d")
        eventually(lambda: "quotes" in str(page.texts("#problem")) or None, "the first refusal")
        assert page.texts("#login")
        page.open(secured.cluster.url)
        eventually(lambda: page.texts("#login") or None, "the question after a reload")
        assert page.texts("#problem") == []
        page.enter("#token", "nonsense")
        eventually(lambda: "JWT" in str(page.texts("#problem")) or None, "the refusal")
        assert page.texts("#nodes") == []

        page.enter("#token", secured.token("read"))

        assert eventually(lambda: page.texts("#nodes .name") or None, "nodes") == [
            "node-0",
            "node-1",
        ]


def test_the_python_client_uses_tls_and_its_token(secured: Secured) -> None:
    def client(token: str) -> firth.Client:
        return firth.Client(secured.cluster.url, token=token, tls_ca=secured.certificate)

    client(secured.token("admin")).create_table("depot.events", SCHEMA, key="robot")
    robot = client(secured.token("write", "--key", "r1")).writer("depot.events", name="r1")
    reader = client(secured.token("read")).writer("depot.events")

    robot.wait_visible(robot.write({"robot": "r1"}))

    for writer in (robot, reader):
        writer.write({"robot": "r2"})
        with pytest.raises(firth.FirthError) as refusal:
            writer.close()
        assert refusal.value.code == "forbidden"
    with pytest.raises(firth.FirthError, match="CERTIFICATE_VERIFY_FAILED"):
        firth.Client(secured.cluster.url).writer("depot.events")


def test_a_write_that_is_given_up_behind_a_rate_limit_names_it(secured: Secured) -> None:
    url, admin = secured.cluster.url, secured.token("admin")
    firth.Client(url, token=admin, tls_ca=secured.certificate).create_table(
        "depot.limited", SCHEMA, key="robot"
    )
    secured.cluster.firth(
        "limit", "key", "slow", "1B/s", "--token", admin, "--tls-ca", secured.certificate
    )
    token = secured.token("write", "--key", "slow")
    robot = firth.Client(url, token=token, tls_ca=secured.certificate, give_up_after_s=10)
    writer = robot.writer("depot.limited", name="slow")

    # A node learns of the limit within seconds, and the first write after that uses it up.
    failure = eventually(lambda: writer.write([{"robot": "slow"}] * 99).exception(), "a failure")

    assert "'slow' is limited to 1 bytes a second" in str(failure)
    with pytest.raises(firth.FirthError):
        robot.close()


def test_a_token_that_can_only_write_sends_files(secured: Secured, tmp_path: Path) -> None:
    url, log = secured.cluster.url, tmp_path / "log.csv"
    with firth.Client(url, token=secured.token("admin"), tls_ca=secured.certificate) as admin:
        admin.create_table("depot.logs", SCHEMA, key="robot")
    access = "--tls-ca", secured.certificate, "--token", secured.token("write")
    command = "write", "depot.logs", str(log), *access

    log.write_text("robot\nr1\n")
    assert "Wrote 1 row(s)" in secured.cluster.firth(*command).stdout
    log.write_text("robot\nr1\nr2\n")
    assert "--again" in secured.cluster.firth(*command, check=False).stderr


def test_files_add_columns_only_for_an_admin(secured: Secured, tmp_path: Path) -> None:
    def run(scope: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        access = "--tls-ca", secured.certificate, "--token", secured.token(scope)
        return secured.cluster.firth(*arguments, *access, check=False)

    run("admin", "table", "create", "depot.nights", "n long", "--set=firth.unknown-fields=add")
    (tmp_path / "a.csv").write_text("n,km\n1,2.5\n")
    job = "import", "depot.nights", str(tmp_path), "--new-files"

    refusal = run("import,read", *job).stderr
    assert "'km' as double, which cannot be added" in refusal
    assert "admin" in refusal
    assert run("admin", *job).returncode == 0


def test_librdkafka_logs_in_by_either_mechanism(secured: Secured) -> None:
    admin = secured.catalog("admin")
    admin.create_namespace("topics")
    admin.create_table("topics.events", SCHEMA, properties={"firth.bucket-key": "robot"})
    token = secured.token("read")
    over_tls = {
        "bootstrap.servers": secured.cluster.nodes[0].kafka,
        "security.protocol": "SASL_SSL",
        "ssl.ca.location": secured.certificate,
        "enable.metrics.push": False,
    }
    logins: list[dict[str, Any]] = [
        {"sasl.mechanism": "PLAIN", "sasl.username": "token", "sasl.password": token},
        {"sasl.mechanism": "OAUTHBEARER", "oauth_cb": lambda _: (token, time.time() + 600)},
    ]
    for login in logins:
        assert "topics.events" in Producer(over_tls | login).list_topics(timeout=60).topics


def test_a_follower_fails_only_if_its_next_token_is_refused_too(secured: Secured) -> None:
    valid, refused = secured.token("admin"), list[str]()
    with firth.Client(
        secured.cluster.url,
        token=lambda: refused.pop() if refused else valid,
        tls_ca=secured.certificate,
    ) as client:
        client.create_table("fleet.renewed", SCHEMA, key="robot")
        follower = client.follow("fleet.renewed")

        refused += ["outdated"]
        assert not follower.poll(1)
        refused += ["outdated"] * 2
        with pytest.raises(firth.FirthError) as raised:
            follower.poll(1)
        assert raised.value.code == "unauthenticated"


def test_the_spark_example_trusts_the_clusters_authority(
    secured: Secured, monkeypatch: pytest.MonkeyPatch
) -> None:
    call = runpy.run_path(str(ROOT / "examples" / "spark_import.py"))["call"]
    url = f"{secured.cluster.url}/api/imports"
    monkeypatch.setenv("FIRTH_TOKEN", secured.token("admin"))
    monkeypatch.delenv("FIRTH_TLS_CA", raising=False)
    with pytest.raises(OSError, match="CERTIFICATE_VERIFY_FAILED"):
        call("GET", url, tries=1)

    monkeypatch.setenv("FIRTH_TLS_CA", secured.certificate)

    assert "imports" in call("GET", url, tries=1)


def test_a_token_for_imports_loads_the_first_values_of_an_empty_field(
    secured: Secured, tmp_path: Path
) -> None:
    access = "--tls-ca", secured.certificate, "--token", secured.token("read,import")
    nights = [
        '"fault": null, "pose": {"x": 1, "y": null}, "stops": [], "gps": {}',
        '"fault": "motor", "pose": {"y": 0.5}, "stops": [{"at": 1}], "gps": {"a": 1, "b": null}',
        '"gps": {"b": 2}',
    ]
    for night, fields in enumerate(nights):
        (tmp_path / f"{night}.json").write_text(f'{{"n": {night}, {fields}}}\n')
        secured.cluster.firth("import", "nightly.faults", str(tmp_path), "--new-files", *access)
    rows = secured.catalog("admin").load_table("nightly.faults").scan().to_arrow().sort_by("n")
    assert rows["fault"].to_pylist() == [None, "motor", None]
    assert rows["gps"].to_pylist()[2] == {"a": None, "b": 2}
    for change in "--add=other long", "--drop=fault", "--set=owner=me":
        done = secured.cluster.firth(
            "table", "alter", "nightly.faults", change, *access, check=False
        )
        assert "admin" in done.stderr


def test_a_token_for_writes_sends_rows_that_end_in_a_delimiter(
    secured: Secured, tmp_path: Path
) -> None:
    access = "--tls-ca", secured.certificate, "--token"
    create = "table", "create", "logs.counts", "robot string, n long", "--key=robot"
    secured.cluster.firth(*create, *access, secured.token("admin"))
    (file := tmp_path / "counts.csv").write_text("r1,3,\n")
    write = "write", "logs.counts", str(file), "--no-header"
    secured.cluster.firth(*write, *access, secured.token("write"))


def test_a_token_for_writes_keeps_the_order_of_cells_after_an_engine_has_added_a_column(
    secured: Secured, tmp_path: Path
) -> None:
    def run(scope: str, *command: str) -> subprocess.CompletedProcess[str]:
        access = "--tls-ca", secured.certificate, "--token", secured.token(scope)
        return secured.cluster.firth(*command, *access, check=False)

    (first := tmp_path / "first.csv").write_text("robot,fault,depot\nr1,,north\n")
    run("admin", "import", "logs.depots", str(first), "--key=robot").check_returncode()
    table = secured.catalog("admin").load_table("logs.depots")
    table.update_schema().add_column("fault", StringType()).commit()
    (second := tmp_path / "second.csv").write_text("r2,motor,south\n")

    def depots() -> list[str] | None:
        found = sorted(table.refresh().scan().to_arrow()["depot"].to_pylist())
        return found if len(found) == 2 else None

    # A refusal is right too, and is what a token that also reads gets.
    if not run("write", "write", "logs.depots", str(second), "--no-header").returncode:
        assert eventually(depots, "both rows") == ["north", "south"]

"""A client whose first address is dead, while another node of the cluster is well."""

import subprocess
from pathlib import Path
from urllib.parse import urlsplit

from dev_cluster import FIRTH, DevCluster, clean_environment


def test_a_java_client_tries_each_address_of_a_name(cluster: DevCluster, tmp_path: Path) -> None:
    def status(*addresses: str) -> subprocess.CompletedProcess[str]:
        hosts = tmp_path / "hosts"
        hosts.write_text("".join(f"{address} localhost\n" for address in addresses))
        environment = clean_environment() | {
            "FIRTH_URL": f"http://localhost:{urlsplit(cluster.url).port}",
            "FIRTH_JAVA_OPTS": f"-Djdk.net.hosts.file={hosts}",
        }
        return subprocess.run(
            [FIRTH, "status"], env=environment, capture_output=True, text=True, timeout=120
        )

    status("127.0.0.1", "127.0.0.2").check_returncode()
    dead_first = status("127.0.0.2", "127.0.0.1")
    assert dead_first.returncode == 0, dead_first.stderr

"""Inputs in a store other than the cluster's."""

import subprocess
from pathlib import Path

from dev_cluster import FIRTH, DevCluster, clean_environment, dev_cluster


def test_inputs_in_another_store(cluster: DevCluster, tmp_path: Path) -> None:
    """Both stores have a bucket of the same name, and each has a secret of its own."""
    with dev_cluster(tmp_path, 1) as other:
        with other.filesystem().open_output_stream("firth/elsewhere/a.csv") as file:
            file.write(b"n,name\n1,one\n2,two\n")
        command = ["import", "elsewhere.history", "s3://firth/elsewhere/"]
        command += ["--input-endpoint", other.store["endpoint"], "--input-region", "far-1"]

        refused = cluster.firth(*command, check=False)
        assert refused.returncode != 0
        assert "--input-profile" in refused.stderr

        keys = tmp_path / "credentials"
        secret = other.store["secret_key"]
        keys.write_text(f"[far]\naws_access_key_id=reader\naws_secret_access_key={secret}\n")
        environment = clean_environment() | cluster.environment()
        environment["AWS_SHARED_CREDENTIALS_FILE"] = str(keys)
        subprocess.run([FIRTH, *command, "--input-profile", "far"], env=environment, check=True)

    assert sorted(cluster.read("elsewhere.history", 2)["name"].to_pylist()) == ["one", "two"]

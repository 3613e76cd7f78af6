"""A store and its ledger in one archive, which a test can open without the release's code."""

import io
import tarfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.upgrade.cluster import Cluster
from audit.upgrade.ledger import Ledger

_LEDGER = "ledger.json"


def save(cluster: Cluster, ledger: Ledger, file: Path) -> None:
    keys = cluster.keys()
    with ThreadPoolExecutor(8) as pool, tarfile.open(file, "w:xz") as archive:
        objects = zip(keys, pool.map(cluster.get, keys), strict=True)
        for name, data in [(_LEDGER, ledger.to_json().encode()), *objects]:
            entry = tarfile.TarInfo(name)
            entry.size = len(data)
            archive.addfile(entry, io.BytesIO(data))


def restore(cluster: Cluster, file: Path) -> Ledger:
    with tarfile.open(file) as archive:
        objects = {x.name: data.read() for x in archive if (data := archive.extractfile(x))}
    ledger = Ledger.from_json(objects.pop(_LEDGER))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(cluster.put, objects, objects.values()))
    return ledger

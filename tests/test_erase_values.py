"""An erasure changes no value of the rows that stay, whoever wrote their file and however."""

from pathlib import Path
from typing import Any

import pyarrow as pa

import firth
from dev_cluster import DevCluster, eventually
from file_forms import FORMS, ROWS, add_file, create, parquet, rows, texts


def test_every_value_that_stays_is_the_same(
    cluster: DevCluster, table: str, tmp_path: Path
) -> None:
    create(cluster, table)
    sources = [rows(number) for number in range(2 + 2 * len(FORMS))]
    streamed, appended, *others = sources
    for number, form in enumerate(FORMS):
        (tmp_path / f"{number}.parquet").write_bytes(parquet(others.pop(), *form))
    cluster.firth("import", table, str(tmp_path), "--append")
    live = cluster.catalog().load_table(table)
    with live.transaction() as change:
        mapping = live.schema().name_mapping.model_dump_json()
        change.set_properties({"schema.name-mapping.default": mapping})
    live.append(appended)
    for form in FORMS:
        add_file(live, parquet(others.pop(), *form))
    with firth.Client(cluster.url) as client:
        client.writer(table).write(streamed).result()

    where = ["--where=at>=2024-01-01T00:00:40Z", "--where=at<2024-01-01T00:01:45Z"]
    cluster.firth("erase", table, "--id=e", "--detach", *where)

    def rewritten() -> Any:
        status = cluster.request("GET", f"/api/tables/{table}/erasures/e")[1]
        return status if status["state"] == "expiring" or status.get("obstacles") else None

    assert not eventually(rewritten, "the erasure's copies", 180).get("obstacles")
    before = pa.concat_tables(sources)
    after = cluster.catalog().load_table(table).scan(selected_fields=tuple(before.column_names))
    assert texts(after.to_arrow()) == {
        n: row for n, row in texts(before).items() if not 40 <= n % ROWS < 105
    }
    assert after.count() == len(sources) * (ROWS - 65)

"""A node decodes the pages of reported files: it takes all that are sound, and no others."""

import io
import random
from pathlib import Path
from typing import Any

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow.fs import FileSelector

import firth
from bulk import Bulk, parquet
from dev_cluster import DevCluster

NUMBERS = range(3000)
ROWS = pa.table(
    {
        "n": [None if n % 7 == 0 else n * n for n in NUMBERS],
        "s": [f"robot-{n % 300}" for n in NUMBERS],
        "none": pa.nulls(len(NUMBERS), pa.string()),
        "deep": [[[n] * (n % 3)] * (n % 4) for n in NUMBERS],
        "by": pa.array([{"k": n / 2} for n in NUMBERS], pa.map_(pa.string(), pa.float64())),
    }
)


def test_sound_files_of_every_form_are_taken(cluster: DevCluster, table: str) -> None:
    small: dict[str, Any] = {"data_page_size": 200, "write_batch_size": 50, "row_group_size": 700}
    files = [
        parquet(ROWS, compression=codec, data_page_version=version, store_schema=False, **small)
        for codec in ("none", "snappy", "gzip", "zstd", "lz4")
        for version in ("1.0", "2.0")
    ]
    for strings in "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY":
        encodings = {"n": "DELTA_BINARY_PACKED", "s": strings, "none": strings}
        files.append(parquet(ROWS, use_dictionary=False, column_encoding=encodings, **small))
    by_polars = io.BytesIO()
    pl.DataFrame(ROWS.drop_columns("by")).write_parquet(by_polars)
    bulk = Bulk(cluster, table, 1, ROWS.schema)

    bulk.work(0, *files, by_polars.getvalue())

    assert bulk.commit()["rows"] == len(ROWS) * (len(files) + 1)


def test_a_long_chunk_is_checked_to_its_end(cluster: DevCluster, table: str) -> None:
    """Its dictionary and its rows reach across the node's reads."""
    draw = random.Random(1)
    rows = pa.table({"v": [[draw.randbytes(1000) for _ in range(3)] for _ in range(6000)]})
    sound = parquet(rows, write_page_checksum=True, write_batch_size=100)
    chunk = pq.read_metadata(pa.BufferReader(sound)).row_group(0).column(0)
    damaged = bytearray(sound)
    damaged[chunk.total_compressed_size - 100] ^= 1
    bulk = Bulk(cluster, table, 1, rows.schema)

    assert "does not match its checksum" in bulk.refusal(bulk.upload(0, bytes(damaged)))
    bulk.work(0, sound)


def test_a_chunk_is_no_longer_than_its_footer_says(cluster: DevCluster, table: str) -> None:
    rows = pa.table({"n": range(100)})
    sound = parquet(rows, compression="none", use_dictionary=False)
    length = pq.read_metadata(pa.BufferReader(sound)).row_group(0).column(0).total_compressed_size

    def sizes(compressed: int) -> bytes:
        """The footer's two lengths of a chunk, in Thrift's compact form."""
        return b"".join(
            bytes([0x16, 2 * n & 0x7F | 0x80, 2 * n >> 7]) for n in (length, compressed)
        )

    assert sound.count(sizes(length)) == 1
    bulk = Bulk(cluster, table, 1, rows.schema)
    report = bulk.upload(0, sound.replace(sizes(length), sizes(length - 8)))

    assert "column 'n' is corrupt" in bulk.refusal(report)


def test_a_worker_is_told_that_a_shorter_part_has_won(cluster: DevCluster, table: str) -> None:
    rows = pa.table({"n": [1, 2, 3]})
    with firth.Client(cluster.url) as client:
        job = client.bulk_import(table)
        job.plan(table, 1, rows.schema)
        first = job.attempt(0)
        assert job.write(first, rows.slice(0, 2), cluster.filesystem())

        assert not job.write(first, rows.slice(0, 2), cluster.filesystem(), expected_rows=2)
        with pytest.raises(firth.FirthError, match="the report that won it has 2"):
            job.write(0, rows, cluster.filesystem(), expected_rows=3)


def test_text_that_is_not_utf8_is_refused(cluster: DevCluster, table: str, tmp_path: Path) -> None:
    rows = pa.table({"city": ["Zürich, in Switzerland", None, "Malmo"]})
    sound = parquet(rows, compression="none", write_statistics=False)
    latin = sound.replace(b"Malmo", "Malmö".encode("latin-1"))
    (tmp_path / "a.parquet").write_bytes(latin)

    assert "not UTF-8" in cluster.firth("import", table, str(tmp_path), check=False).stderr
    bulk = Bulk(cluster, f"{table}_own", 1, rows.schema)
    assert "not UTF-8" in bulk.refusal(bulk.upload(0, latin))
    bulk.work(0, sound)


@pytest.mark.parametrize("key", [pa.string(), pa.int64()])
def test_a_map_with_a_key_twice_is_refused(
    cluster: DevCluster, table: str, tmp_path: Path, key: pa.DataType
) -> None:
    a, b = pa.array([1, 2]).cast(key).to_pylist()
    maps = [[[(a, 1), (b, 1)], None, [], [(a, 2)]], [[(a, 1)]], [[(b, 1), (a, 2), (b, 3)]]]
    rows = pa.table({"v": pa.array(maps, pa.list_(pa.map_(key, pa.int32())))})
    (tmp_path / "a.parquet").write_bytes(parquet(rows))

    assert "same key twice" in cluster.firth("import", table, str(tmp_path), check=False).stderr
    bulk = Bulk(cluster, f"{table}_own", 1, rows.schema)
    assert "same key twice" in bulk.refusal(bulk.upload(0, parquet(rows)))
    bulk.work(0, parquet(rows.slice(0, 2)))


def test_a_required_member_of_a_null_struct_is_null_in_a_workers_file(
    cluster: DevCluster, table: str
) -> None:
    box = pa.struct([pa.field("width", pa.int64(), nullable=False)])
    rows = pa.table({"box": pa.array([{"width": 1}, None], box)})
    optional = pa.schema({"box": pa.struct({"width": pa.int64()})})
    bulk = Bulk(cluster, table, 1, optional)
    assert "Write it as optional" in bulk.refusal(bulk.upload(0, parquet(rows)))
    bulk.work(0, parquet(rows.cast(optional)))
    bulk.commit()

    assert cluster.catalog().load_table(table).scan("box.width is null").to_arrow().num_rows == 1


def test_a_worker_cannot_vouch_for_a_file_that_firth_did_not_write(
    cluster: DevCluster, table: str
) -> None:
    rows = pa.table({"n": [1000, 1500, 2000], "x": [1.0, float("nan"), 2.0]})
    sound = parquet(rows.select(["n"]), compression="none", use_dictionary=False)
    false = sound.replace((1500).to_bytes(8, "little"), (9000).to_bytes(8, "little"))
    bulk = Bulk(cluster, table, 1, rows.schema)

    for file, fault in [
        (false, "false least or greatest"),
        (false.replace(b"parquet-cpp-arrow", b"some-other-writer"), "false least or greatest"),
        (parquet(rows, write_statistics=True), "NaN"),
    ]:
        assert fault in bulk.refusal(bulk.upload(0, file) | {"check_pages": False})


def test_the_pages_that_the_client_has_just_written_need_no_check(
    cluster: DevCluster, table: str
) -> None:
    rows = pa.table({"n": range(100)})
    bulk = Bulk(cluster, table, 2, rows.schema)
    with firth.Client(cluster.url) as client:
        job = client.bulk_import(bulk.status["id"])
        attempt = job.attempt(1)
        job.write(attempt, rows, bulk.store)
    (file,) = bulk.store.get_file_info(FileSelector(attempt.location.removeprefix("s3://")))
    written = bulk.store.open_input_file(file.path).read()
    report = bulk.upload(0, written[:4] + bytes(8) + written[12:])

    assert "has a page that is corrupt" in bulk.refusal(report)
    assert bulk.must("PUT", "/parts/0", report | {"check_pages": False})["accepted"]

"""What measure/commands.py compares with. Each imports only what it needs, as its start counts."""

import os
import sys
from pathlib import Path


def write(folder: Path, table: str, is_csv: bool) -> None:
    sys.path.append(str(Path(__file__).parents[1] / "python"))
    import pyarrow.csv
    import pyarrow.parquet as pq

    import firth

    types = pyarrow.csv.ConvertOptions(column_types=pq.read_schema(f"{folder}.schema"))
    with firth.Client() as client:
        writer = client.writer(table)
        for file in folder.iterdir():
            if is_csv:
                rows = pyarrow.csv.read_csv(file, convert_options=types)
            else:
                rows = pq.ParquetFile(file).read()
            for batch in rows.to_batches(5000):
                writer.write(batch)


def upload(folder: Path, bucket: str, is_copied: bool) -> None:
    """Checks every value. Then it sends the file as it is, or a new one for each partition."""
    import pyarrow.compute as pc
    import pyarrow.parquet as pq
    from pyarrow.fs import S3FileSystem

    store = S3FileSystem(
        access_key=os.environ["AWS_ACCESS_KEY_ID"],
        secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
        region=os.environ["AWS_REGION"],
        endpoint_override=os.environ["FIRTH_ENDPOINT"],
    )
    for file in folder.iterdir():
        rows, target = pq.ParquetFile(file).read(use_threads=False), f"{bucket}/other/{file.name}"
        rows.validate(full=True)
        if is_copied:
            with store.open_output_stream(target) as out:
                out.write(file.read_bytes())
            continue
        for half in pc.unique(rows["half"]):
            part = rows.filter(pc.equal(rows["half"], half))
            pq.write_table(part, f"{target}-{half}", filesystem=store, compression="zstd")


def scan(table: str, is_json: bool) -> None:
    import polars as pl
    from pyiceberg.catalog.rest import RestCatalog

    store = {
        "s3.access-key-id": os.environ["AWS_ACCESS_KEY_ID"],
        "s3.secret-access-key": os.environ["AWS_SECRET_ACCESS_KEY"],
        "s3.endpoint": os.environ["FIRTH_ENDPOINT"],
        "s3.region": os.environ["AWS_REGION"],
    }
    catalog = RestCatalog("firth", uri=os.environ["FIRTH_URL"] + "/iceberg", **store)
    rows = pl.scan_iceberg(catalog.load_table(table), storage_options=store)
    if is_json:
        rows.collect().write_ndjson(os.devnull)
    else:
        print(rows.filter(pl.col("third") == 1).select(pl.len()).collect())


def main(what: str, folder: str, table: str, bucket: str) -> None:
    verb, _, kind = what.partition("-")
    if verb == "write":
        write(Path(folder), table, is_csv=kind == "csv")
    elif verb == "import":
        upload(Path(folder), bucket, is_copied=kind == "copied")
    else:
        scan(table, is_json=kind == "json")


if __name__ == "__main__":
    main(*sys.argv[1:])

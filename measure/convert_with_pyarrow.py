"""What measure/imports.py measures a worker against: typed rows, to zstd Parquet, on a store.

It imports only what it needs, since its start is counted too.

python measure/convert_with_pyarrow.py FOLDER SCHEMA_FILE BUCKET/PREFIX
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.json
import pyarrow.parquet as pq
from pyarrow.fs import S3FileSystem


def main(folder: str, schema_file: str, target: str) -> None:
    pa.set_cpu_count(1)
    schema = pq.read_schema(schema_file)
    store = S3FileSystem(
        access_key=os.environ["AWS_ACCESS_KEY_ID"],
        secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
        region=os.environ["AWS_REGION"],
        endpoint_override=os.environ["FIRTH_ENDPOINT"],
    )

    def convert(file: Path) -> None:
        if ".csv" in file.suffixes:
            types = pyarrow.csv.ConvertOptions(column_types=schema, strings_can_be_null=True)
            quoted = pyarrow.csv.ParseOptions(newlines_in_values="text" in schema.names)
            rows = pyarrow.csv.read_csv(file, parse_options=quoted, convert_options=types)
        else:
            explicit = pyarrow.json.ParseOptions(explicit_schema=schema)
            rows = pyarrow.json.read_json(file, parse_options=explicit)
        pq.write_table(rows, f"{target}/{file.name}.parquet", filesystem=store, compression="zstd")

    # Small files would otherwise spend their time waiting for the store.
    files = list(Path(folder).iterdir())
    with ThreadPoolExecutor(32 if len(files) > 100 else 1) as threads:
        list(threads.map(convert, files))


if __name__ == "__main__":
    main(*sys.argv[1:])

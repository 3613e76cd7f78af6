# Trusting a footer

**Problem.** Workers use any Parquet writer, rows may not pass through a node, and one bad file can spoil a table for every reader.

Nodes parse the Thrift footer with `parquet-format-structures` alone, and match the schema themselves. Iceberg's own footer code
needs Hadoop's classes, and is lenient where we want a refusal: it ignores unknown columns.

The rule became "accept what every reader reads alike". What shaped it:

- **Required columns.** Stock writers mark everything optional, so refusing optional columns would refuse nearly every file. Null counts prove
  a top-level column. For a nested field they also count null parents, so the histogram of definition levels is used where there is one.
  A test expected a file written with `write_statistics=False` to be refused. It was accepted, rightly: pyarrow still writes the histogram.
- **Arrow's stored schema.** A test imported a dictionary-encoded string column beside plain ones. The Parquet types were equal, and PyIceberg 0.11
  then failed on the whole table, because pyarrow restores the type from `ARROW:schema`. Trying other types showed that it also rejects zones
  other than UTC, durations, list views and decimals that are not 128 bits wide. Those are refused. Dictionaries are refused only in streaming
  tables, where the mix is certain; refusing them everywhere would turn away every pandas categorical, though such a table reads well.
- **Milliseconds.** These are refused as a precaution: we believe that Iceberg's Java reader compares their row-group statistics with
  microsecond literals, and so would skip matching rows. That is not confirmed by a run. `firth import` converts them.
- **INT96**, Spark's default, has no usable bounds but reads right in Spark and PyIceberg, so it was accepted. That was wrong for far dates: see [parquet-in-every-engine.md](parquet-in-every-engine.md).
- **`bucket` partitions** cannot be proved from bounds. Reading the column on the node was the alternative. The worker states the value, and
  only the two ends are checked.

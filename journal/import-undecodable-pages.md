# An import copied pages that could not be decoded

**Found by** reading; [the first study of Parquet](parquet-in-every-engine.md) had left it open. A damaged page without a checksum was copied, and engines then failed on the table.

**Fix.** `firth import` decodes every chunk that it copies, with the reader that Iceberg's Java library uses. Checking only that pages decompress would have been cheaper, and would have missed uncompressed ones.

**Test.** `test_the_import_command_copies_no_page_that_cannot_be_decoded`. **Cost.** 1.4 GB of Parquet went at 88 MB per CPU second, against 393 (one run each with its start, on a busy machine). So 25 TB in eight hours take about 10 cores, and not 2.

**What stays open.** Damage that decodes to other values cannot be seen without a checksum.

A node still takes such a file from a worker of one's own, and one whose footer understates a chunk's length. To know, it would have to read every imported byte, 25 TB a night, on the links that carry the streams. That was not tried.
`test_a_node_takes_no_page_that_cannot_be_decoded` is expected to fail.

A node also takes the bounds of floats that stock writers give, which leave NaN out, as Parquet tells them to. PyIceberg's `is nan` then finds nothing, and no manifest can prevent that.
Refusing such bounds would refuse pyarrow's and Spark's default output. The Python client and the Spark example now write none. `test_pyiceberg_finds_the_nan_in_a_reported_file` is expected to fail.

# An import copied pages that could not be decoded

**Found by** reading; [the first study of Parquet](../decisions/parquet-in-every-engine.md) had left it open. A damaged page without a checksum was copied, and engines then failed on the table.

**Fix.** `firth import` decodes every chunk that it copies, with the reader that Iceberg's Java library uses. Checking only that pages decompress would have been cheaper, and would have missed uncompressed ones.

**Test.** `test_the_import_command_copies_no_page_that_cannot_be_decoded`. **Cost.** 1.4 GB of Parquet went at 88 MB per CPU second, against 393 (one run each with its start, on a busy machine). So 25 TB in eight hours take about 10 cores, and not 2.

**What stays open.** Damage that decodes to other values cannot be seen without a checksum.

For files that workers of one's own report, see [the node's check of pages](import-reported-pages.md).

# A node refused the importer's own row groups

**Found by** the test of the import fixes. It came with [the check of stated partitions](import-stated-partition.md).

**How it showed.** `firth import --partition-by 'bucket(1,s)'` of one long string column was told to write smaller row groups.

**Cause.** A node read the column's chunk whole, and so limited it to 128 MB. The importer closes a row group just past that.

**Fix.** The node reads 16 MB of whole pages at a time, and keeps the dictionary. Only a page is limited now. Smaller row groups in the importer would have left other workers refused, and a higher limit would have risked a small node's heap.
Each read must also have the ETag of the footer's.

**Test.** `test_import_large_chunks.py`. **Cost.** A round trip for each 16 MB, in turn.

# A stated partition was believed

**Found by** the test of what Firth assumes of Parquet, in 0.2.0. The test of the clients found that Firth's own worker could state a wrong one.

**How it showed.** A file of two days was committed as one, and a filter found none of the second day's rows. And when `bucket(4)` was replaced by `bucket(16)` of the same name under a running `firth import`, filters missed three quarters of the later rows.

**Cause.** A stated value was compared at most with a file's least and greatest value, and not at all if nulls were uncounted or there were no bounds.

**Fix.** Comparing with the bounds more often would have left the middle of every file, and all UUIDs. So wherever the footer does not prove the partition, the node reads that one column and checks every row.
Files that Firth encoded are not exempt, since their worker may have had another spec.

**Test.** `test_a_stated_partition_is_checked_against_every_row`, for seven types.

**Cost.** The partition's column of such an import passes through nodes, as background work, 32 MB at a time. It may have 128 MB in a row group. The time that this adds to a report was not measured.

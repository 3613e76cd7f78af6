# Spark missed and deleted rows by a range of UUIDs

**Found by** the test of what Firth assumes of Iceberg, in 0.2.0. **How it showed.** `trip < 'a000...'` found no rows of two, and `DELETE WHERE trip < '1000...'` dropped `c000...` and `d000...`.

**Cause.** Iceberg's Java library orders UUIDs as signed numbers. Firth gave bounds where a file's values agreed in their signs, but the filter's value may have the other, even against a file of one value.

**Fix.** Firth writes no bounds of UUIDs, and a node refuses a reported file that has any. The same library also skips row groups by their dictionaries, so nodes and the Python client write UUIDs plain,
and `firth import` gives a copied chunk a footer that allows for plain pages. A reported file with such a dictionary is still taken, since the Python client of 0.2.0 writes them. It can make Spark miss rows in a range.

**Tests.** `test_spark_finds_ranges_of_uuids_and_the_ends_of_fixed_bytes`, for all three writers, and `test_a_node_takes_no_bounds_of_uuids`.

**Cost.** No file is skipped by a UUID, and repeated UUIDs are compressed by zstd alone. The `firth import` of 0.2.0 is refused for some files with UUIDs.

## Tables that a release wrote

Mending the manifests would stop the wrong deletes, but not the missed rows, whose cause is in the files. So the changelog gives a rewrite by Spark, with statistics and dictionaries turned off for UUID columns.
It was tried on tables that 0.2.0 wrote, with UUIDs, a `fixed(20)` and a file without null counts. Before it, two ranges found 100 of 200 rows and 0 of 100. After it, every filter, delete, `min` and `max` was right.

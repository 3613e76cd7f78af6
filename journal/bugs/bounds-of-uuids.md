# Spark missed and deleted rows by a range of UUIDs

**Found by** the test of what Firth assumes of Iceberg, in 0.2.0. **How it showed.** `trip < 'a000...'` found no rows of two, and `DELETE WHERE trip < '1000...'` dropped `c000...` and `d000...`.

**Cause.** Iceberg's Java library orders UUIDs as signed numbers. Firth gave bounds where a file's values agreed in their signs, but the filter's value may have the other, even against a file of one value.

**Fix.** Firth writes no bounds of UUIDs, and a node refuses a reported file that has any. The same library also skips row groups by their dictionaries, so nodes and the Python client write UUIDs plain,
and `firth import` gives a copied chunk a footer that allows for plain pages. A reported file with such a dictionary is still taken, since the Python client of 0.2.0 writes them. It can make Spark miss rows in a range.

**Tests.** `test_spark_finds_ranges_of_uuids_and_the_ends_of_fixed_bytes`, for all three writers, and `test_a_node_takes_no_bounds_of_uuids`.

**Cost.** No file is skipped by a UUID, and repeated UUIDs are compressed by zstd alone. The `firth import` of 0.2.0 is refused for some files with UUIDs.

## Tables that a release wrote

The test of the imports showed that after an upgrade a `DELETE` that matched no row still dropped two. So Firth now looks once through the manifests of each table of an earlier release, before its first load or an engine's first snapshot,
and commits a `replace` without the bounds that mislead: these, cut ones of a `fixed`, and those without a null count. It does so again whenever [older entries may return](old-bounds-return.md). Merges of manifests leave them out too. `MendedBoundsTest` shows it.

**Cost.** The first load waits for a read of all manifests, and gets 503 after 15 s until that is done. A first try also made it wait for a commit when there was nothing to mend, which `EarlierStoresTest` caught.

**Left.** Older versions and tags keep their bounds. An import that was open during the upgrade was [mended later](open-import-kept-old-bounds.md). A Java delete that was between its plan and its commit across the whole upgrade gets 409, but its retry removes the same files by name.

That stops the wrong deletes, but not the missed rows, whose cause is in the files. Firth's own compaction could rewrite them, but not terabytes while a load waits. So the changelog still gives a rewrite by Spark, with statistics and dictionaries turned off for UUID columns.
It was tried on tables that 0.2.0 wrote, with UUIDs, a `fixed(20)` and a file without null counts. Before it, two ranges found 100 of 200 rows and 0 of 100. After it, every filter, delete, `min` and `max` was right.

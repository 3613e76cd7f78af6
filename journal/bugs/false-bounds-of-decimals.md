# An import kept false bounds, and a delete removed 51,000 other rows

**Found by** the test of other systems' bug reports and file formats, on 0.4.0. Polars 1.44, with default settings, gave 606.80 as the least of some decimals whose least was -10.00.
After the import a filter found 0 of 1,000 negative rows, and a delete of `amount >= 500.00` dropped the whole file.

**Cause:** the footer's bounds went into the new footer and the manifest. Only old Arrow's decimals were distrusted, by the writer's name.

**Fix:** [statistics come from the pages](../decisions/statistics-from-pages.md), which has the options and the cost. The case for old Arrow is gone.
A node refuses a worker's bounds if a value lies outside them. Bounds of integers, decimals and times must also be exact, since Spark answers `min()` and `max()` from them.
The first fix demanded that of floats too. The test of the fix found that it refused pyarrow's file of only infinities, whose least bound is the greatest finite number. Floats' bounds do not reach the manifest, so they may now be loose.

The same mistake was in three more places:

- Bounds chose a file's partition before a page was read. The importer now judges the finished file again, and splits it row by row if it spans partitions.
- The footer's list of encodings was believed. If it hides plain pages, Iceberg's reader filters by the dictionary alone.
- The manual told workers to write no dictionary of UUIDs, but a node took one. Spark skips rows by it, so it is now refused. Three existing tests had reported such files, and now follow the manual. A fourth, which was expected to fail, now passes.

**Tables that were already imported** keep their false statistics until the files are imported again or rewritten.

**Tests:** `FalseStatisticsTest` tells four lies about each of 18 forms of column, with 24 seeds. Parquet's own writer gives the true statistics. On 0.4.0, 21 of its first 23 cases fail.

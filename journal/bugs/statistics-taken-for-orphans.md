# Spark's search for orphans deleted statistics that were in use

**Found by** reading, and shown with Spark 4.1 on real nodes. With `snapshot-loading-mode=refs`, `compute_table_stats`, an insert and a search for orphans deleted the statistics file, which the table still named.

**Cause.** A load with `snapshots=refs` left out the statistics of the snapshots that it left out, as Iceberg's own server does. The library fetches those snapshots later, but nothing else.

**Fix.** Such a load leaves out only snapshots. Its ETag has a new suffix, so no engine keeps an answer of an earlier release.

**Test.** `StatisticsFilesTest`. **Cost.** The answer has an entry for each retained statistics file.

**A wrong guess.** An expiry in that mode deletes none of them, as the library loads everything again before it cleans up.

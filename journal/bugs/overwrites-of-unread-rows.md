# Overwrites removed rows that they had not read, and a cached TRUNCATE left rows

**Found by** the test of tables on 0.6.0, and by reading the terms of the guarantees, two of which were wrong results under default settings.

| How it showed | Cause | Now |
|---|---|---|
| An overwrite that stated `firth.read-snapshot` removed later rows | The later of that and the application's scan was taken, and then the later of that and the grace period | The stated snapshot alone |
| `INSERT OVERWRITE t SELECT * FROM t__latest` lost a new robot | Reports on the latest rows were thrown away | They count for the source. The snapshot's ID carries the source's number, since that version may be replaced before its report comes. |
| An overwrite removed PyIceberg's append | Only Firth's own versions counted, and only in tables with streams or imports | Every version counts, in every table, but for the application's own |
| An empty frame that was read earlier passed for `TRUNCATE` | Deletes were not held to the oldest scan | They are, once the application has read rows |
| So did one whose application was forgotten among 32, or had reports off | | 256 are kept, and one entry stands for the rest. The catalog's settings turn reports on for `admin`. |
| With Spark's cache, `TRUNCATE` after `DESCRIBE` left rows | It took effect at the cached load | See below |
| By reading: an overwrite through a load that was cached for over a grace period | The load was raised to the grace period | Spark's loads count at any age |

## Deletes that look like empty overwrites

[They send the same commit](overwrites-that-look-like-deletes.md). To hold all of them to the oldest scan would refuse an ordinary `DELETE ... WHERE robot = 'x'` after any query, whenever it happened to match whole files.

But there is positive evidence that we had used only to excuse a scan. Unless its condition names only partitions, a `DELETE` or `TRUNCATE` first scans for whole files through its own load, and no overwrite does. Such a delete now takes effect at its commit, as in any catalog. That is right with the cache too, and needs no rebase, so it has no limit of 50,000 files. A query through that load, or a commit, ends the evidence. We feared that `count(*)`, which Spark takes from the manifests, would look like that scan. On Spark 4.1.2 it does not.

That leaves deletes of partitions, with no scan, by an application that has read nothing. Rows that came after the commit's own refresh are surely later than the statement, and stay. The doubt is about rows between the load and that refresh.

| Option for those rows | Verdict, from reasoning |
|---|---|
| Refuse | The only one that is always right. But a busy table has a version every 1.8 s, the library keeps the token through its retries, and so a plain `TRUNCATE` would often fail. |
| Remove them | Right for any `TRUNCATE`. But reports are sent once and unawaited, so one lost report would let an empty overwrite lose rows, which it did not in 0.6.0. |
| Hold flushes after each load by an admin | Every query by Spark would delay the table's rows |
| **Leave them if they came in the last 10 s, and otherwise refuse** | Chosen. Any `TRUNCATE` leaves the acknowledged rows of up to 10 s that are not visible yet. |

**What remains.** With the cache on, such a statement can still succeed and leave rows that became visible in the 10 s before it. `aTruncationOfPartitionsThroughACachedLoadLeavesNoRowOfTheLastSeconds` is expected to fail. A scan whose report is lost, or is made through a catalog without `admin`, is still unknown. Without a token, a `DELETE` of fresh rows after a query is still refused, and the limit of 50,000 files stays for deletes of partitions.

**Cost.** After a query, a delete of partitions is refused if it would remove newer rows. So is a `TRUNCATE` of a table whose schema has the ID 0, where the scan for whole files looks like a query. Tables that only engines write are now guarded too. A stated snapshot that has been thinned out allows no removal. Past 256 applications in two grace periods, every application is held to the oldest scan of those that lost their entries.

**Tests.** Fourteen cases in `EngineOverwritesTest` fail without the fix. On real Spark, `test_sparks_empty_overwrite_and_truncation_remove_the_right_rows_or_none` has the stale empty frame and the cached `TRUNCATE`, and `test_sparks_ordinary_statements_work_on_a_partitioned_table` has a plain `TRUNCATE`, a delete of a partition, and a query, insert and overwrite by one application.

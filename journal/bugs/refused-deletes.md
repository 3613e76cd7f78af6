# The guard on empty overwrites refused ordinary deletes

**Found** by the test of tables and imports. Spark ran `DELETE FROM t WHERE firmware = 7` while matching rows streamed in, on a store that took 50 to 200 ms. All 10 tries were refused with "Run it again". Release 0.4.0 committed all 10.

**Cause.** To save the rows that an [empty overwrite](insert-overwrite.md) removes, a `delete` was refused if it removed files newer than its application's last scan. We had assumed that a real delete would pass on its second try.
But Spark scans to see whether whole files match. Each try reported a new scan, and a new version arrived before its commit.

## What Spark sends

We recorded the requests of Spark 4.1.2 with Iceberg 1.12.0, on a table partitioned by `k`.

| Statement | Scan report |
|---|---|
| `DELETE ... WHERE f = 7` | All columns, and the filter on `f` with its value masked |
| `DELETE ... WHERE k = 1`, or `TRUNCATE` | None |
| `INSERT OVERWRITE ... SELECT * ... WHERE f = 7 AND id % 2 = 0`, with an empty result | All columns, the same filter, and `not-null` terms |
| That `SELECT` alone | The same as the overwrite's |

All four commits had the operation `delete`, the same requirements and the same summary. None names its filter.
The `not-null` terms come from Spark's optimizer, and a query without a filter has none, so their absence does not prove a delete. And a query followed by `TRUNCATE` sends the same report and commit as the empty overwrite. No rule on these can pass one and refuse the other.

**Fix.** A `delete` on top of a version is no longer checked. The record of the last scan, the change that forgot it and the second look after 2 s are gone. An empty `CREATE OR REPLACE TABLE ... AS` has no parent, so it is judged like any other replacement.

**Cost.** An overwrite with an empty result again loses the rows that arrive while it runs, as in 0.4.0. It is a known issue.

## Beside the application's own appends

Any commit of an application used up its statement's scan and ended its pause of compaction, since an append might be a `MERGE` that only inserted. So an `INSERT` in another thread could fail a running `DELETE`.
Here the requests do differ. Such a `MERGE` has `spark.merge-into.num-target-rows-inserted` in its summary, in both modes of writing, and an `INSERT` does not. An append without that field now leaves the scan and the pause alone.

**Cost.** As far as we know, those counts are new in Spark 4.1. We ran no older one. Without them, such a `MERGE` pauses compaction for up to an hour, and its scan can vouch for a later overwrite by the same application. That was a known issue too.
Iceberg's source has since confirmed that only its modules for Spark 4.1 and later write the counts. So any append whose `engine-version` is older now uses up a scan. There, a `DELETE` beside its own application's appends is refused again, which loses no row. `anOlderSparksMergeThatOnlyInsertedDoesNotVouchForIt` and `anyAppendOfAnOlderSparkEndsItsHold` failed before that change.

**Tests.** In `EngineOverwritesTest`, these failed before the fix: `aDeleteOfWholeFilesCommitsThoughMatchingRowsArriveAfterEachScan`, `anEarlierQueryDoesNotStopATruncation` and `aStatementCommitsThoughItsApplicationAppendsMeanwhile`. Each of the two losses has a test there that is expected to fail.

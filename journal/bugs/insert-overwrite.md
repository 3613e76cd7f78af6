# Spark's INSERT OVERWRITE removed the rows that arrived while it ran

**Found by** the test of upkeep and engines, on 0.4.0. `INSERT OVERWRITE t SELECT * FROM t WHERE ...` succeeded beside a stream, and 173 of 238 acknowledged rows were gone. `overwritePartitions()` lost 171 of 215.

**Cause.** Iceberg's Java library loads the table again when it commits, and applies the overwrite's filter to that version. The commit is therefore never stale.
It does not say which version the statement read, and a static overwrite's snapshot has the same summary as that of a copy-on-write `UPDATE`.

## Fix

An overwrite by Spark, or a dynamic one by any engine, may remove a file of streamed or imported rows only with proof that the file is older than the statement. There are two proofs:

- The same application has reported a scan of `_file` since, as `DELETE`, `UPDATE` and `MERGE` do. That report already swapped the head to pause compaction, and now leaves the application's ID and the table's version there.
- The file is older than the grace period, which limits every statement.

Otherwise the commit gets 409. The engine's own retries give a slow report time to arrive.

| Option | Verdict |
|---|---|
| Keep the arriving rows | Needs the exact version that was read. A wrong guess doubles rows. |
| Take that version from the application's last scan report | Loses rows if a report is lost or another query runs meanwhile, and costs a put for each query |
| Date the statement by its first data file | Misses the rows that arrive between the scan and that file |
| Refuse every overwrite | Also refuses backfills of old partitions, which are safe |
| **Refuse without proof** | Chosen. A lost report costs a refusal, and no rows. |

**Cost.** A backfill of a partition that changed within the grace period is refused, even if nothing arrived while it ran. So is a copy-on-write statement with Spark's reports switched off.
Each checked commit reads its manifest list and the manifests with removed files once more.

**Tests:** `EngineOverwritesTest`, and `test_sparks_statements_keep_arriving_rows_or_are_refused`.

## What the first form of the fix missed

The test of files and overwrites got past it in two ways, each in 2 of 2 runs.

- Any scan of `_file` by the same application vouched for its overwrite, even `SELECT _file, count(*)` or a `DELETE` that had finished. A scan now counts only if it also reads `_offset`, as a copy of rows must, and only until its application commits a change of rows. Of two such statements that one application runs at once, the second is therefore refused.
- A file whose offsets were all null was taken for an engine's own, but imports of CSV write those too. It must now also lie in the engines' folder.

## Still open

A commit names its application, but not its statement. So a statement that begins during an overwrite of the same application, and has not committed, still vouches for it. So does a query of both `_file` and `_offset`. That test is marked as expected to fail.

An overwrite whose result is empty is committed as a `delete`, exactly as `TRUNCATE` and a `DELETE` of whole partitions are. Those two send no report and must work, so all three remove the matching rows up to their commit.
For the last two that equals running the statement at the moment of its commit. For the empty overwrite it is a loss, and its test is marked as expected to fail.
A program that calls the library's `overwriteByRowFilter` itself is not checked either, since its snapshot looks like one that names its files.

# Spark's INSERT OVERWRITE removed the rows that arrived while it ran

**Found by** the test of upkeep and engines, on 0.4.0. `INSERT OVERWRITE t SELECT * FROM t WHERE ...` succeeded beside a stream, and 173 of 238 acknowledged rows were gone. `overwritePartitions()` lost 171 of 215.

**Cause.** Iceberg's Java library loads the table again when it commits, and applies the overwrite's filter to that version. The commit is therefore never stale.
It does not say which version the statement read, and a static overwrite's snapshot has the same summary as that of a copy-on-write `UPDATE`.

## The first fix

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

## One rule for every engine and table

The first fix left four ways to lose rows: an empty result, a program's own `overwriteByRowFilter`, a table without streams, and another statement of the same application. Reading it again gave a fifth, `CREATE OR REPLACE TABLE t AS SELECT ... FROM t` beside an import.
It had asked which engine sent a commit. The rule is now about the commit alone: **it may remove Firth's files only if they were in the version that its statement read** (`UnseenRows`).

The head keeps, for each application, the versions that its reported scans name. A lower bound on what a statement read is the latest of: the version of a grace period ago, the application's oldest scan, its uncommitted copy-on-write scans, and a snapshot that the commit states.
The oldest scan is new. It lets a job clean a table just after an import, which the first fix's proofs would have refused for an hour.

An empty overwrite is committed as a `delete`, exactly as `TRUNCATE` is. We tried to tell them apart, since only a statement which has read the table can have missed rows, and that one has reported a scan.

| Option for a `delete` | Verdict |
|---|---|
| Demand proof, as of an overwrite | `TRUNCATE` and a `DELETE` of a partition report no scan, so a wrong import could not be deleted for an hour |
| Go by the application's oldest scan | The same, for anyone who had looked at the table before that import |
| Go by its last scan, and forget that scan with the refusal | Built, and [removed again](refused-deletes.md). A query, new rows and then `TRUNCATE` fails once. An empty overwrite scans again, and is judged again. |

Reports are sent in the background, so a commit first waits for those that its node has received.

**Cost.** A query by an `admin` application swaps the head, at most once for each version. A program that names fresh files in an overwrite must state its snapshot. So must a backfill that reads nothing, within a grace period of an import into its partitions.

**Engines' own files were exempt,** until the test of the operator's tools had PyIceberg copy an import's rows while the overwrite ran. Now any file counts that is newer than the version read, if Firth has committed since that version. The guess by folder and null offsets is gone.

The same test had a `MERGE` that only inserted vouch for a later overwrite, so [its append](refused-deletes.md#beside-the-applications-own-appends) now uses up a scan too. It also found the second of one application's two statements refused, so each scan now counts by itself.

It also found old partitions refused after an expiry, since only retained versions told how old a file is. A root now keeps the numbers and times of up to six versions that it replaces (`VersionTimes`).

**A wrong guess.** The Spark test expected every overwrite beside a stream to be refused. One that saw no new version while it ran now rightly commits, so the test waits for rows between the read and the write.

**Tests:** `EngineOverwritesTest`, `OverwritesOfImportsTest`, and `test_sparks_statements_remove_only_the_imported_rows_that_they_read`.

## What no catalog can tell

Neither a report nor a commit names its statement. We read Iceberg's `SparkWrite` and `SnapshotProducer` for any field that differs, and these pairs send the same requests:

| Right | Loses rows |
|---|---|
| A query, new rows, and a `DELETE` that touches every file commits | An overwrite scans, new rows, a `DELETE` scans, and the overwrite commits first |
| The same | A frame is read and cached, new rows, a `DELETE` is explained or fails or `SELECT *, _file` runs, and the frame overwrites the table |
| A query, new rows, and `TRUNCATE` | An empty overwrite scans, new rows, and the overwrite commits |

`overwritePartitions()` marks its commit, so no `DELETE` vouches for that one. Otherwise, to refuse the right column is to refuse the left, which is plain use. Two ways to get more evidence fail, by reasoning:

- A version in `write.data.path`, which the statement's files would echo. Spark takes it from a table object that its statements share and refresh, so the other statement moves it too. An empty result has no files.
- A decoy file, which a filter removes and a list of names does not. The library skips files of no rows, so the decoy would need false counts.

`aStatementThatItsApplicationIsStillRunningDoesNotVouchForIt` and `anOverwriteThatWritesNothingRemovesNoRowThatArrivedWhileItRan` are marked as expected to fail.

# Overwrites still removed unread rows: their own application's, after an EXPLAIN, and in Trino's queue

**Found by** the check of [the last fix to overwrites](overwrites-of-unread-rows.md), with Spark 4.1.2, Trino 476 and PyIceberg on a store of 50 to 200 ms. Each overwrite below succeeded and removed a committed row. Each was refused once its trigger was left out.

| How it showed | In 0.6.0 | Cause | Now |
|---|---|---|---|
| With Spark's cache: a query, `EXPLAIN DELETE` or a `rewrite_data_files` with nothing to do, a streamed row, and an overwrite by the query's empty result | Refused, so the last fix caused it | Both search for whole files and commit nothing, so their search vouched for the next statement | A load that has served a query removes only what it saw |
| The application's sink, or its other thread's `INSERT`, committed during an `INSERT OVERWRITE` | Lost | All of an application's versions passed as known to it | Only those before the commit's load, or made through it |
| An overwrite stated `firth.read-snapshot`, and its application had inserted since | Lost | The same | Every version counts |
| Trino's `INSERT` committed while its `CREATE OR REPLACE` was queued | Not guarded | All of Trino's statements passed as one application | Its versions count from the end of the second in which the statement came |
| Another engine's rows came during that wait, and Trino's clock was ahead | Known, for imports | The query's ID was trusted | The snapshot's date shows the clock's error |

## Which of an application's versions it knows

With the cache on, a query, an insert and an overwrite all go through one load, and must pass. So to count every version after the load would not do. To list each load that has committed in the head would need an entry for every application that only writes. Instead a snapshot's summary gets its load's ID, as `firth.load`. That also tells two Java programs apart. A version that a node of 0.6.0 committed has no ID, and counts.

## Trino's clock

The snapshot is dated just before it is sent, so its lead over the node's clock is the error, less the time on the way. Three things were not obvious:

- Trino repeats a commit after a conflict, with the same date, so each retry would show less of the error. The refusal is now a 400.
- A first run stepped Trino's clock while it ran, and showed nothing. Its query IDs go by the clock at its start plus a monotonic one.
- A table that Trino created kept its date in the future, unlike a later commit. The corrected time would then have refused `CREATE` followed by `CREATE OR REPLACE`. Such dates are now set back too.

We considered using Trino's scan reports, which need no clock. They name no statement, so any query of an old version would refuse a replacement, and a restore from `FOR VERSION AS OF` would never pass.

**Cost.** With the cache on, a `TRUNCATE` after a query through the same load is refused if rows have come since, as in 0.6.0. If Trino's clock has been stepped ahead since its start, or is far behind, a replacement that closely follows its own `INSERT` is refused.

**Tests.** Five cases in `EngineOverwritesTest`, four in `OverwritesOfImportsTest` and `OutsideCommitTest.anEnginesFastClockDoesNotDateItsNewTableInTheFuture` fail without the fixes.

## What remains

Each had a test that was expected to fail. [The next entry](overwrites-that-cannot-be-told-apart.md) mends the delayed commit, and shows why the rest stays.

| Case | Why | Test |
|---|---|---|
| Trino's clock is ahead, and rows come in the first moments of its wait | The error is underestimated by the commit's time on the way. It is not seen at all if the clock was set right after Trino's start. | `norIfItsCommitIsAlsoDelayed` |
| An empty frame from an earlier load, after a search for whole files through a new cached one | A query and then an uncached `TRUNCATE` send the same | `aSearchForWholeFilesDoesNotVouchForAFrameOfAnEarlierLoad` |
| A frame from an earlier load, whose scan's report was lost | See below | `anOverwriteIsHeldToAnEarlierLoadWhoseScanWasNeverReported` |
| A wrong refusal, new since 0.6.0: under a table's first schema, an application's second `DELETE` of whole files fails if another engine added them | The first one's search looks like `SELECT * WHERE`. The error advised a condition that does not help there, and now says so. | `anApplicationsSecondDeleteRemovesANewFileUnderTheFirstSchema` |

Three more refusals are new since 0.6.0 in tables that only engines write, and stay because the other choice can lose rows. Without a `token`, Spark's `UPDATE` or `DELETE` after a query fails on another engine's newer files. With the cache it does so after an `INSERT` has refreshed the table. And Trino's replacement fails within a second of another engine's commit, as one of five did.

**A lost report.** A load is the only other trace of a query. The catalog's settings could give each client a header that names it, and a node could record each load before it answers. A relay showed what that would see: `DESCRIBE` and a frame's `schema` send one load and nothing else, just as a query does whose report is lost. A query also makes one load that it never scans. So every load would have to count as a read, and each client's first would wait for a swap of the head. That would close the loss, and refuse an overwrite after any look at a busy table. It was not built. The same relay reproduced the loss by answering one report with 502.

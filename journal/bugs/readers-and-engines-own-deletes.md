# What else shortens the grace period, or deletes files that Firth needs

These were all known from earlier entries. One is fixed, and this says why the others are not.

## Fixed: a step ahead of the store's clock

A node that first saw an object after such a step took the step for age, and deleted files under running queries. Now a node's own time of day must agree, until it has itself watched the object for the whole age. To wait that long always would keep nodes that restart often from collecting anything.

**Cost.** If a node's clock is behind the store's, it deletes later by that much, and by at most a grace period. If both clocks step ahead together, nothing can tell.

**Test.** `StoreClockTest.aStepAheadBeforeANodesFirstReadingAgesNothing`, which was expected to fail.

## Tried: an expiry that also removes schemas

[It spares no parent](expiry-fails-readers.md), so the library deletes a manifest list that a reader may have. We spared the parent and kept its schema, in tables with several names. The reader then passed, but `itCanRemoveUnusedSchemasBesideTheGuard` failed: the engine was told that a schema had gone which stayed until its next expiry. That is a false success in place of a loud failure which a new load mends, so we took it out. To give the parent another schema does not work either, as the library then takes it for expired and deletes its list.

`EnginesNamesTest.soDoesOneThatAlsoRemovesSchemas` is expected to fail.

## No fix in a node

| Case | Why |
|---|---|
| Spark's `DROP TABLE ... PURGE` without `rest-catalog-purge` | [It sends a plain drop](overwrites-that-look-like-deletes.md), and deletes the files with its own keys. The setting is Spark's and not the library's, so the catalog's overrides do not reach it. |
| A search for orphans by a list of files deletes an open import's files, an old import's bad rows, or the latest rows' files | The engine deletes whatever is old, under the table's location and in no version, and tells the catalog nothing. An import's files [must lie there](import-commit-during-orphan-search.md) for some readers, and no version may name them yet. Its commit is refused, and the latest rows are made again, so only work is lost. Bad rows have lain elsewhere since 0.5.0. We made no new attempt. |
| A stream from a time in thinned history | [Two attempts failed](stream-from-a-thinned-time.md), and the time never reaches Firth. We found nothing new to try. |
| A copied `_offset` below the table's ends, or in a file without bounds | [The same rows](latest-state-by-offset.md) come from PyIceberg's `overwrite` and from putting deleted rows back, which must work. To refuse files without bounds would refuse every `INSERT` into a table whose metrics leave the column out. |
| PyIceberg's stale commit is made despite its `assert-ref-snapshot-id` | This could be refused, but [its retry can then lose to flushes too](retry-of-an-append-lost.md). It passes only Firth's own appends and compactions, so the table is as if it had come first. A published branch was the exception, and [is fixed](last-number-taken-for-main.md). |

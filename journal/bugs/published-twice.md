# Thinning forgot that a staged write had been published

**Found by** the test of the engines, on 0.2.0, in two forms. A repeated `publish_changes` added its rows again. And Iceberg 1.9.2's expiry took the staged snapshot for abandoned, and deleted a file of the current version.

**Cause.** Iceberg knows both by fields in the summary of the publishing version, and only each writer's latest version was retained. The guard branch was left out while all synthetic snapshots were appends on the main branch.

**Fix.**
- Each staged write counts as a writer of its own, and a publishing version is retained for at least as long as its source.
- When an engine expires the publishing version, the source goes with it. `HistoryModelTest` found that case.
- The guard is added as soon as a table has a synthetic snapshot and any snapshot off its main branch. That also covers what 0.2.0 has thinned. Adding it to every thinned table would have spread [another fault](expiry-fails-readers.md).

A write whose publishing version 0.2.0 has already thinned can be published again until its staged snapshot expires.

**Test:** `EnginesNamesTest.aWriteIsNotPublishedTwiceHoweverManyFollowIt`.

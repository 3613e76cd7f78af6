# Leads on upkeep, engines and erasure

These were left untried by the tests of upkeep, of retention and of the operator's tools, or by our own records.

| Lead | Result |
|---|---|
| The manifests of a stale PyIceberg commit, which Firth applies itself, are never collected | True. No version names them, so they stayed for ever. A note to the collector now follows the commit, for one more put. A node that dies between the two still leaves them. `EngineDeletesTest.theManifestsOfAStaleDeleteAreCollected` |
| Two concurrent deletes share one pause of compaction | Each application now has its own (`compactionWaitsForTheLastOfTwoApplications`). Two of one application still share one. Counting their scans would pause compaction for an hour after every failed statement. |
| A rollback races an erasure | Not reproduced, at either of the erasure's manifests. `ErasureFaultsTest.aRollbackWhileItWritesAManifestLosesNoDeleteAndLeavesNoRow` |
| An erasure meets a damaged earlier version | No row stays. With the manifest list lost, it ends. With the list corrupt, it waits in `deleting` until that is deleted, and names no obstacle. `ErasureTest.aDamagedEarlierVersionLeavesNoRowBehind` |
| An overwrite that read before an erasure brings the rows back | By reading: it would remove the erasure's copies, so [it is refused](../bugs/insert-overwrite.md), in tables without streams too. If the erasure only dropped whole files, its rows count as added by an engine. |
| Spark's `ALTER TABLE` fails with "Table metadata refresh is required" | By reading: Iceberg's library throws that before it sends anything, if a version came between its load and its commit. Nothing is changed, and a catalog cannot prevent it. |
| A node's process was gone after a pause | Not reproduced, and not tried again here. No log was kept, and it did not recur in the next run of that load, with five pauses. |
| A stream that fails and restarts 32 times loses its place | By reading: true if each try polls a new version. That is the lease's stated size, the stream fails loudly, and a reported position is not pushed out. |
| Leases are not in the audit log | Ending one is now logged. Polls and positions come with every batch, and any reader could flood the log with them. |

## Not fixed

- **Every erasure waits while any table cannot commit.** Tables share log segments, so the erased rows are in objects that the stuck table still needs. Ending sooner would be untrue. It takes a way to rewrite a segment, which the fencing of logs by puts that replace nothing rules out.
- **An erasure starves beside a busy engine** only if reading what the engine added during each pass takes over 8 s. Holding the engine for longer would fail its commits. Not tried.
- **Spark's `DROP TABLE ... PURGE`** deletes files with Spark's own keys, by [a setting that a catalog cannot send](leads-on-engines.md).
- **Workers can write over files imported up to 0.2.0,** with keys that the operator gave them. Only a copy of every such file would end that. Not tried.
- **A lost lease is not named.** Nothing vouches for a lease, and a second object would race with its deletion. Its consumer fails, and misses no row. Not tried.
- **An import's input paths stay after an erasure.** They are in the plan's pages, which the plan pins by checksum. A rerun of the job compares its files with them, and a rollback rebuilds the record of loaded files from them, so deleting them would stop nightly jobs or double their rows. Both need hashes of the files for each import first. Not tried.

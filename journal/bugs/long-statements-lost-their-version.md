# A DELETE of over six minutes failed on a streaming table

**Found by** reading, when [deletes beside streams](../decisions/deletes-beside-streams.md) were built. A test with Iceberg's library then showed "Cannot determine history".

**Cause.** At its commit, a statement walks back to the version that it read. Thinning had joined that version with its neighbours.

**Fix.** The statement's scan report names that version, so it now goes into a lease like a consumer's. All statements of a table share one lease of 16 versions. The head's list of applications would not do, as it has the versions of copy-on-write statements only.

**Cost:** a read and a put for each such report, and up to 32 more retained versions.

**Test:** `EngineDeletesTest.aStatementThatOutlastsTheRecentVersionsCanStillBeValidated`, which fails without the fix.

## Still open: two deletes in one application

The first commit ends the pause of compaction for both. We could keep the pause while the application has an unused scan. But a statement that failed, or was only explained, leaves such a scan too, so each retry of a failed statement would stop compaction for an hour. That is worse than the refusal, and we did not build it.

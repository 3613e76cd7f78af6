# A table that was restored within its grace period was purged while in use

**Found by** the test of the operator's tools, on 0.2.0. A backup was copied back over the store after a purging drop. When the grace ended, all the table's files were deleted, with rows acknowledged since.

**Cause.** Once a purge had a due time, the collector never looked at the head again.

**Fix.** It reads the head before every step, and deletes only if [the head names this purge](../decisions/deleters-on-the-heads-word.md).

**Test:** `DeletersTest.aTableThatIsRestoredWithinItsGracePeriodIsNotPurged`.

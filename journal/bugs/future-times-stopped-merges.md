# Files with future times were no longer merged

**Found by** the check of the changes to upkeep, which asked why a test's bound on files had risen from 100 to 120. On a real node, a table whose retention column is `expires_at`, with times up to a year ahead, kept 40 files of 40 flushes. Without retention it kept one.

**Cause.** [The fix for quiet tables](compaction-put-off-retention.md) merges files only within a window of time, and counted on about nine windows. But the future has any number of them, and so has the past before the cutoff. One robot with a wrong clock left up to seven files for each window, without end.

**Fix.** Files whose times all lie ahead share one group. So do those whose bounds are both wrong, which are still merged only in the window in which they were written.

| Case of `RetentionTest.compactionKeepsNoRowOfAQuietTableMuchBeyondItsAge` | Files before | After |
|---|---|---|
| Only good times | 29 | 29 |
| A future row in each flush | 73 | 30 |
| A future and an ancient row in each flush | 101 | 54 |

Windows that widen with the distance ahead would also bound the files. But rows would then outlive their age by an eighth of that distance, so I did not build them. One group is safe only because [retention now splits such files](future-rows-kept-others.md).

**Test:** `RetentionTest.filesAreMergedHoweverTheirFutureTimesAreScattered`. Both cases left 40 files before.

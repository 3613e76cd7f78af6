# Retention dropped rescued rows minutes after they were acknowledged

**Found by** the test of retention and history, on 0.4.0. A table had a required time, daily partitions, `bad-rows=rescue` and 90 days of retention. All three rows whose time did not fit were gone after the next pass.

**Cause.** A rescue fills a required column with zero. The rows lay alone in the partition of 1 January 1970, and retention took that for their age.

**Fix.** If a file may have a rescued row, and its times reach down to zero, it is no older than its object on the store. This also covers a rescued row that shares a file with late rows.
Treating the zero as a null would keep such files for ever. In an unpartitioned table with one faulty sender, that is every file.

The first form of the fix looked for `_bad_reason` in the current schema. The test of files and overwrites renamed or dropped that column, and lost the row again. All of the table's schemas are now searched.

**Cost:** one list for each such file. A compaction or a restore starts its age again.

**Test:** `RetentionTest.aRescuedRowWithoutATimeIsAsOldAsItsFile`.

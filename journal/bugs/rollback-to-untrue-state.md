# A rollback by time gave a table that had never existed

**Found by** the test of the engines, on 0.2.0. A job replaced a table's one row again and again. After `rollback_to_timestamp` the table had two generations at once.

**Cause.** A join put all of a gap's appends first, and its deletes in a second snapshot. The first had a real version's time, and Spark chooses among all ancestors.

**Fix.** [Joins stop at a version that takes rows away](../decisions/true-snapshots.md). One that 0.2.0 made is refused as the target of a rollback, a branch or a tag. It can still be read by its ID until it ages out.

**Tests:** `HistoryModelTest`, and `HistoryRootsTest.nothingIsBuiltOnAJoinOfTheSecondReleaseThatLacksItsDeletes`.
